package com.lucerna.exchange.webapi.call;

/** The period in which a signed call is accepted, and in which its commands may be submitted. */
public record ReceiveWindow(long timestampMs, long windowMs) {
    /** Under the 10 s for which the engine remembers a closed client order id, so a replayed call is a duplicate. */
    private static final long MAX_WINDOW_MS = 5_000;

    private static final long MAX_CLOCK_LEAD_MS = 1_000;
    private static final long COMMAND_LIFETIME_MS = 5_000;
    private static final long MAX_RESEND_AGE_MS = 60_000;
    private static final long SECOND_MS = 1_000;

    /** Above the usual time from a signature to its execution, and below the timeouts after which clients resend. */
    private static final long MAX_TRANSIT_MS = 250;

    public static ReceiveWindow fromParameters(Parameters parameters) {
        long windowMs = Math.clamp(parameters.getLong("recvWindow", MAX_WINDOW_MS), 0, MAX_WINDOW_MS);
        return new ReceiveWindow(parameters.getLong("timestamp"), windowMs);
    }

    public void checkTime(long nowMs) {
        if (!containsTime(nowMs)) {
            throw createTimeError(nowMs);
        }
    }

    /** As {@link #checkTime}, but also accepts a late call, which may only get the outcome of its earlier attempts. */
    public void checkResendTime(long nowMs) {
        if (timestampMs < nowMs - MAX_RESEND_AGE_MS || timestampMs > nowMs + MAX_CLOCK_LEAD_MS) {
            throw createTimeError(nowMs);
        }
    }

    public boolean containsTime(long nowMs) {
        return timestampMs >= nowMs - windowMs && timestampMs <= nowMs + MAX_CLOCK_LEAD_MS;
    }

    /** Returns whether a command of this call can have executed at {@code logTimeMs}. */
    public boolean allowsExecutionAt(long logTimeMs) {
        return logTimeMs >= timestampMs - MAX_CLOCK_LEAD_MS
                && logTimeMs <= timestampMs + windowMs + COMMAND_LIFETIME_MS;
    }

    /** Returns the time until which an equal call counts as a new one, because a client can sign two with one timestamp. */
    public long computeRepeatDeadlineMs() {
        return timestampMs + (timestampMs % SECOND_MS == 0 ? SECOND_MS : 0) + MAX_TRANSIT_MS;
    }

    public ApiException createTimeError(long nowMs) {
        return new ApiException(
                ApiException.BAD_TIMESTAMP,
                "timestamp=" + timestampMs + " is outside recvWindow=" + windowMs + " of serverTime=" + nowMs);
    }
}
