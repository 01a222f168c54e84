package com.lucerna.exchange.liveness;

/**
 * Derives the timeouts for one sender of heartbeats from the measured round trip and from the intervals between contacts.
 * A silence counts only once it has ended, so the failure in progress never lengthens its own detection.
 */
public final class FailureDetector {
    private static final int ROUND_TRIPS_PER_BASE_TIMEOUT = 5;
    private static final int HEARTBEATS_PER_CONFIGURED_TIMEOUT = 10;
    private static final int MAX_CONFIGURED_TIMEOUTS = 16;
    private static final double TIMEOUT_PER_SILENCE = 1.5;
    private static final double BACKOFF_FACTOR = 4.0 / 3;

    /** The time constant of the raised timeout's decay, in configured timeouts. Only punctual intervals count toward it. */
    private static final int DECAY_TIMEOUTS = 10;

    /** A late contact prevents the halved timeout for this multiple of its silence: 7 to 25 s at 100 ms. */
    private static final int HOLD_TIME_PER_SILENCE = 500;

    private static final int INITIAL_HOLD_TIMEOUTS = 50;

    private final long configuredNs;
    private long roundTripNs;
    private double raisedNs;
    private long lastContactNs;
    private long holdEndNs;

    /** {@code configuredNs} is the timeout on a network without delay. */
    public FailureDetector(long configuredNs, long nowNs) {
        this.configuredNs = configuredNs;
        lastContactNs = nowNs;
        holdEndNs = nowNs + INITIAL_HOLD_TIMEOUTS * configuredNs;
    }

    /** Returns the timeout that the distance alone requires. */
    public static long computeBaseTimeoutNs(long configuredNs, long roundTripNs) {
        return Math.clamp(
                ROUND_TRIPS_PER_BASE_TIMEOUT * roundTripNs, configuredNs, MAX_CONFIGURED_TIMEOUTS * configuredNs);
    }

    public long getHeartbeatIntervalNs() {
        return configuredNs / HEARTBEATS_PER_CONFIGURED_TIMEOUT;
    }

    public void setRoundTripNs(long newRoundTripNs) {
        roundTripNs = newRoundTripNs;
    }

    public long getBaseTimeoutNs() {
        return computeBaseTimeoutNs(configuredNs, roundTripNs);
    }

    /** Returns the timeout that recent delays alone require. It decays to 0 while contacts are punctual. */
    public long getRaisedTimeoutNs() {
        return (long) raisedNs;
    }

    /** Returns the timeout for an exchange of several messages, such as an election. */
    public long getTimeoutNs() {
        return Math.max(getBaseTimeoutNs(), getRaisedTimeoutNs());
    }

    /** Returns the silence after which the sender counts as failed. Two round trips cover a retransmission. */
    public long getSilenceTimeoutNs() {
        long minimumNs = lastContactNs - holdEndNs > 0 ? configuredNs / 2 : configuredNs;
        return Math.max(Math.max(minimumNs, 2 * roundTripNs), getRaisedTimeoutNs());
    }

    /** Ignores a {@code contactNs} that precedes the last contact. */
    public void recordContact(long contactNs) {
        long silenceNs = Math.min(contactNs - lastContactNs, getTimeoutNs());
        if (silenceNs <= 0) {
            return;
        }
        lastContactNs = contactNs;
        if (silenceNs <= configuredNs / 7) {
            raisedNs -= raisedNs * silenceNs / (DECAY_TIMEOUTS * configuredNs);
        } else {
            raiseTimeout(TIMEOUT_PER_SILENCE * silenceNs);
            holdEndNs = Math.max(holdEndNs, contactNs + HOLD_TIME_PER_SILENCE * Math.min(silenceNs, configuredNs / 2));
        }
    }

    /** Records a contact after a silence that says nothing about the sender's punctuality. */
    public void restartSilence(long nowNs) {
        lastContactNs = nowNs;
    }

    /**
     * Backs off after a change of leader or an election without a winner. A new leader gets all the gateways' resends at once,
     * on code that is not yet compiled, so it is allowed at least twice the configured timeout.
     */
    public void recordFailure(long nowNs) {
        raiseTimeout(Math.max(2.0 * configuredNs, BACKOFF_FACTOR * raisedNs));
        holdEndNs = Math.max(holdEndNs, nowNs + HOLD_TIME_PER_SILENCE * (configuredNs / 2));
    }

    private void raiseTimeout(double timeoutNs) {
        raisedNs = Math.clamp(timeoutNs, raisedNs, (double) (MAX_CONFIGURED_TIMEOUTS * configuredNs));
    }
}
