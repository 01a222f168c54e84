package com.lucerna.exchange.liveness;

import java.util.concurrent.TimeUnit;

/** Times one link with probes that wait in the same queues as its data. A probe's id is the time at which it was sent. */
public final class LinkProbe {
    /** The base round trip rises by at most this share of the elapsed time, so a queue does not pass for distance. */
    private static final int BASE_RISE_DIVISOR = 200;

    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private long windowStartNs;
    private long windowMinNs;
    private long previousWindowMinNs;
    private long lastProbeId;
    private boolean isWaiting;
    private long waitStartNs;
    private long roundTripNs;
    private long baseRoundTripNs;
    private long answeredProbeId;
    private boolean hasReply;

    /** Returns the id of a probe that is sent now. It is never 0. */
    public long startProbe(long nowNs) {
        if (!isWaiting) {
            isWaiting = true;
            waitStartNs = nowNs;
        }
        lastProbeId = nowNs | 1;
        return lastProbeId;
    }

    public void recordReply(long probeId, long nowNs) {
        roundTripNs = Math.max(0, nowNs - probeId);
        baseRoundTripNs = hasReply
                ? Math.clamp(baseRoundTripNs + (probeId - answeredProbeId) / BASE_RISE_DIVISOR, 0, roundTripNs)
                : roundTripNs;
        if (!hasReply || nowNs - windowStartNs >= WINDOW_NS) {
            previousWindowMinNs = windowMinNs;
            windowMinNs = roundTripNs;
            windowStartNs = nowNs;
        }
        windowMinNs = Math.min(windowMinNs, roundTripNs);
        hasReply = true;
        answeredProbeId = probeId;
        isWaiting = probeId != lastProbeId;
        waitStartNs = nowNs;
    }

    /** Returns the round trip without queueing delays, or 0 before the first reply. */
    public long getBaseRoundTripNs() {
        return baseRoundTripNs;
    }

    /** Returns the shortest round trip of the last 1 to 2 s, or 0 before that. It includes a queue that has lasted so long. */
    public long getRecentRoundTripNs() {
        return Math.min(windowMinNs, previousWindowMinNs);
    }

    /** Returns false until the first reply.  */
    public boolean hasReply() {
        return hasReply;
    }

    /** Returns the time since the last answered probe was sent. Requires {@link #hasReply}. */
    public long getAnsweredProbeAgeNs(long nowNs) {
        return Math.max(0, nowNs - answeredProbeId);
    }

    /** Returns for how long a reply has been due without any arriving. Late replies that keep arriving are no silence. */
    public long getSilenceNs(long nowNs) {
        return isWaiting ? nowNs - waitStartNs : 0;
    }

    /** Returns the last round trip, or the present silence if that is longer. */
    public long getDelayNs(long nowNs) {
        return Math.max(roundTripNs, getSilenceNs(nowNs));
    }
}
