package com.lucerna.exchange.consensus;

/**
 * The election timeout of one node. It doubles while delays keep approaching it, as on starved CPUs, and halves once
 * they have ended. A delay counts only when it is over and only if it repeats, so an isolated failover runs on the
 * configured timeout, or on half of it if no heartbeat has been late for a while.
 */
final class ElectionTimeout {
    private static final int MAX_FACTOR = 16;
    private static final int DELAYS_PER_DOUBLING = 3;
    private static final int TAKEOVER_TIMEOUTS = 3;
    /** The time within which those delays must occur, in present timeouts. */
    private static final int DELAY_WINDOW_TIMEOUTS = 20;
    /** The time without a delay after which the timeout halves, in configured timeouts. */
    private static final int HALVING_INTERVAL_TIMEOUTS = 50;

    /** After a late heartbeat the halved timeout is unused for this multiple of its silence: 7 to 25 s by default. */
    private static final int PUNCTUAL_TIME_PER_SILENCE = 500;

    /** The time, in configured timeouts, after which punctual heartbeats show that the delays have ended altogether. */
    private static final int RESET_INTERVAL_TIMEOUTS = 10;

    private final long configuredNs;
    private long timeoutNs;
    private long lastSilenceNs;
    private int delayCount;
    private long firstDelayNs;
    private long takeoverEndNs;
    private long halvingDeadlineNs;
    private long punctualFromNs;
    private long lastLatenessNs;

    ElectionTimeout(long configuredNs) {
        this.configuredNs = configuredNs;
        timeoutNs = configuredNs;
        punctualFromNs = HALVING_INTERVAL_TIMEOUTS * configuredNs;
    }

    long getDurationNs() {
        return timeoutNs;
    }

    /** A new leader is briefly given longer, because all the gateways' resends reach it at once, on code not yet compiled. */
    void recordLeaderChange(long nowNs) {
        takeoverEndNs = nowNs + TAKEOVER_TIMEOUTS * configuredNs;
    }

    /** Returns the silence after which a follower gives up its leader. */
    long getLeaderTimeoutNs(long nowNs) {
        if (nowNs < takeoverEndNs) {
            return Math.max(timeoutNs, 2 * configuredNs);
        }
        boolean isPunctual = timeoutNs == configuredNs && nowNs > punctualFromNs;
        return isPunctual ? configuredNs / 2 : timeoutNs;
    }

    /** Takes the time since the last contact with the leader or, on the leader, with a majority. */
    void sampleSilence(long nowNs, long silenceNs) {
        if (silenceNs < lastSilenceNs && lastSilenceNs > timeoutNs / 2) {
            recordDelay(nowNs);
        }
        if (silenceNs < lastSilenceNs && lastSilenceNs > configuredNs / 7) {
            punctualFromNs = Math.max(
                    punctualFromNs, nowNs + PUNCTUAL_TIME_PER_SILENCE * Math.min(lastSilenceNs, configuredNs / 2));
        }
        boolean hasContact = silenceNs < lastSilenceNs;
        lastSilenceNs = silenceNs;
        if (silenceNs > configuredNs / 7) {
            lastLatenessNs = nowNs;
        } else if (hasContact && nowNs - lastLatenessNs > RESET_INTERVAL_TIMEOUTS * configuredNs) {
            timeoutNs = configuredNs;
        }
        if (silenceNs > timeoutNs / 4) {
            // It would be a delay under the halved timeout.
            postponeHalving(nowNs);
        } else if (timeoutNs > configuredNs && nowNs >= halvingDeadlineNs) {
            timeoutNs /= 2;
            postponeHalving(nowNs);
        }
    }

    /** Records a silence of over half the timeout that has ended, or an election that produced no leader. */
    void recordDelay(long nowNs) {
        postponeHalving(nowNs);
        lastLatenessNs = nowNs;
        if (delayCount == 0 || nowNs - firstDelayNs > DELAY_WINDOW_TIMEOUTS * timeoutNs) {
            delayCount = 0;
            firstDelayNs = nowNs;
        }
        if (++delayCount == DELAYS_PER_DOUBLING) {
            delayCount = 0;
            timeoutNs = Math.min(2 * timeoutNs, MAX_FACTOR * configuredNs);
        }
    }

    private void postponeHalving(long nowNs) {
        halvingDeadlineNs = nowNs + HALVING_INTERVAL_TIMEOUTS * configuredNs;
    }
}
