package com.lucerna.exchange.webapi.call;

/** The period in which a signed call is accepted, and in which its commands may be submitted. */
public record ReceiveWindow(long timestampMs, long windowMs) {
    /** Under the 10 s for which the engine remembers a closed client order id, so a replayed call is a duplicate. */
    private static final long MAX_WINDOW_MS = 5_000;

    private static final long MAX_CLOCK_LEAD_MS = 1_000;

    public static ReceiveWindow fromParameters(Parameters parameters) {
        long windowMs = Math.clamp(parameters.getLong("recvWindow", MAX_WINDOW_MS), 0, MAX_WINDOW_MS);
        return new ReceiveWindow(parameters.getLong("timestamp"), windowMs);
    }

    public void checkTime(long nowMs) {
        if (timestampMs < nowMs - windowMs || timestampMs > nowMs + MAX_CLOCK_LEAD_MS) {
            throw new ApiException(
                    ApiException.BAD_TIMESTAMP,
                    "timestamp=" + timestampMs + " is outside recvWindow=" + windowMs + " of serverTime=" + nowMs);
        }
    }
}
