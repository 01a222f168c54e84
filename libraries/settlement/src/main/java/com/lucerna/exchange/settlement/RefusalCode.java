package com.lucerna.exchange.settlement;

/** Why the registry refused a request. The names are part of the HTTP API. */
public enum RefusalCode {
    INVALID_REQUEST(400),
    NOT_FOUND(404),
    REQUEST_TOO_LARGE(413),
    UNAUTHORIZED(403),
    FAUCET_DISABLED(403),
    REQUEST_ID_REUSED(409),
    INSUFFICIENT_FUNDS(409),
    SUPPLY_LIMIT(409),
    WRONG_EXCHANGE(403),
    WRONG_CLUSTER(403),
    NO_MAJORITY(403),
    CONFLICTING_CHECKPOINT(409),
    INCONSISTENT_CHECKPOINT(409),
    UNKNOWN_CHECKPOINT(404),
    INVALID_PROOF(400),
    ANNOUNCEMENT_PENDING(409),
    STALE_ANNOUNCEMENT(409),
    NOT_APPROVED(403),
    UNKNOWN_ANNOUNCEMENT(404),
    HANDOFF_CONFIRMED(409);

    private final int httpStatus;

    RefusalCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }
}
