package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Tells the end of a gateway's process from mere silence: the link of a shard that was answering closes, and the shard does
 * not reconnect. Its clients' connections closed at the same moment, so their grace period began then.
 */
final class ShardExitDetector {
    /** The default grace period. A running shard reconnects within 250 ms and a handshake. */
    private static final long RECONNECT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);

    /** A running shard closes its order link alone only after it has received nothing for this long. */
    private static final long MAX_PROBE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** It closes both links after 3 s of silence. A killed process can take a while to free its memory before its sockets. */
    private static final long MAX_PROBE_AGE_FOR_BOTH_LINKS_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private enum Phase {
        UNKNOWN,
        ANSWERING,
        CLOSED,
        DOWN
    }

    private Phase phase = Phase.UNKNOWN;
    private long answeredProbeNs;
    private long downSinceNs;
    private long probeAgeAtCloseNs;
    private boolean isControlLinkClosed;

    void recordOpen() {
        phase = Phase.UNKNOWN;
        isControlLinkClosed = false;
    }

    void setControlLinkClosed(boolean isClosed) {
        isControlLinkClosed = isClosed;
    }

    /** {@code probeId} is the time at which the probe was sent, so a pause of this operator cannot make a reply look recent. */
    void recordProbeReply(long probeId, boolean isDiskStalled) {
        phase = isDiskStalled ? Phase.UNKNOWN : Phase.ANSWERING;
        answeredProbeNs = probeId;
    }

    void recordClose() {
        phase = phase == Phase.ANSWERING ? Phase.CLOSED : Phase.UNKNOWN;
    }

    /**
     * Returns, once for each exit, for how long the shard has been down, and otherwise 0. Call it in each periodic check.
     *
     * @param wasServing whether clients could log in at other gateways since the last check; other time does not count
     */
    long pollDownTimeMs(boolean wasServing, long nowNs) {
        if (phase == Phase.CLOSED) {
            phase = Phase.DOWN;
            probeAgeAtCloseNs = nowNs - answeredProbeNs;
            downSinceNs = nowNs;
        } else if (!wasServing) {
            downSinceNs = nowNs;
        }
        if (phase != Phase.DOWN || nowNs - downSinceNs < RECONNECT_TIMEOUT_NS) {
            return 0;
        }
        phase = Phase.UNKNOWN;
        long maxAgeNs = isControlLinkClosed ? MAX_PROBE_AGE_FOR_BOTH_LINKS_NS : MAX_PROBE_AGE_NS;
        return probeAgeAtCloseNs < maxAgeNs ? TimeUnit.NANOSECONDS.toMillis(nowNs - downSinceNs) : 0;
    }
}
