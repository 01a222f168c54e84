package com.lucerna.exchange.operator.leadership;

import com.lucerna.exchange.liveness.LinkProbe;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.protocol.GenerationMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Tracks which gateway shards answer this operator, and how quickly. */
public final class GatewayReachability {
    /** Until its first reply, a shard is reached while it sends frames, which it does at least once a second. */
    private static final long MAX_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Exceeds the spread of the times at which a gateway reconnects to the operators. */
    private static final long STABLE_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int CONGESTION_FACTOR = 10;

    /** One connection of a shard. */
    public final class Connection {
        private final LinkProbe probe = new LinkProbe();
        private long lastFrameNs;
        private long lastUnreachedNs;
        private long lastReachedNs;
        private long lastControlReplyNs;
        private int unusableMask;
        private boolean isExcluded;

        private Connection(long nowNs) {
            lastFrameNs = nowNs;
            lastReachedNs = nowNs;
            lastControlReplyNs = nowNs - maxSilenceNs;
            lastUnreachedNs = nowNs;
        }

        public long startProbe() {
            return probe.startProbe(clock.nanoTime());
        }

        public void recordReply(long probeId, int newUnusableMask) {
            unusableMask = newUnusableMask;
            probe.recordReply(probeId, clock.nanoTime());
        }

        /** Returns whether no reply has arrived for a whole status interval although one is due. */
        public boolean isProbeOverdue(long nowNs) {
            return probe.getSilenceNs(nowNs) >= ServingStatus.INTERVAL_NS;
        }

        /** Returns whether the shard shows that it receives. One that has not answered yet counts as receiving. */
        public boolean isReceiving(long nowNs) {
            return !probe.hasReply() || probe.getSilenceNs(nowNs) < ServingStatus.INTERVAL_NS * 3 / 2;
        }

        public long getBaseRoundTripNs() {
            return probe.getBaseRoundTripNs();
        }

        public void setExcluded(boolean isGatewayExcluded) {
            isExcluded = isGatewayExcluded;
        }

        public void recordControlReply() {
            lastControlReplyNs = clock.nanoTime();
        }

        public void recordFrame() {
            lastFrameNs = sampleNs;
        }

        public void close() {
            connections.remove(this);
        }

        private boolean isReached(long nowNs) {
            // While the control link answers, the order link is only congested or awaits a retransmission.
            long limitNs = nowNs - lastControlReplyNs < maxSilenceNs ? CONGESTION_FACTOR * maxSilenceNs : maxSilenceNs;
            return probe.hasReply() ? probe.getSilenceNs(nowNs) < limitNs : nowNs - lastFrameNs < MAX_IDLE_NS;
        }
    }

    private final NanoClock clock;
    private final long maxSilenceNs;
    private final List<Connection> connections = new ArrayList<>();
    private long[] delaysNs;
    private long sampleNs;
    private int reachedCount;
    private int stableCount;

    public GatewayReachability(int shardCount, long electionTimeoutNs, NanoClock clock) {
        this.clock = clock;
        maxSilenceNs = electionTimeoutNs * 3 / 2;
        delaysNs = new long[shardCount];
        sampleNs = clock.nanoTime();
    }

    /** The connections of removed shards must be closed. */
    public void setShardCount(int shardCount) {
        delaysNs = new long[shardCount];
        sampleConnections(clock.nanoTime());
    }

    /** Adds a shard's connection. Its previous one must be closed. */
    public Connection openConnection() {
        var connection = new Connection(clock.nanoTime());
        connections.add(connection);
        return connection;
    }

    /** Excluded gateways count only beside a witness: alone they serve nobody, and cannot be readmitted. */
    public void sampleConnections(long nowNs) {
        sampleNs = nowNs;
        boolean isWitnessReached = false;
        reachedCount = 0;
        stableCount = 0;
        for (Connection connection : connections) {
            if (connection.isReached(nowNs)) {
                connection.lastReachedNs = nowNs;
                isWitnessReached |= !connection.isExcluded;
                delaysNs[reachedCount++] = connection.probe.hasReply() ? connection.probe.getDelayNs(nowNs) : 0;
                stableCount += nowNs - connection.lastUnreachedNs >= STABLE_NS ? 1 : 0;
            } else {
                connection.lastUnreachedNs = nowNs;
            }
        }
        if (!isWitnessReached) {
            reachedCount = 0;
            stableCount = 0;
        }
        Arrays.sort(delaysNs, 0, reachedCount);
    }

    /** Returns the longest time for which one shard has been unreached, which is unbounded if {@code expectedCount} are not connected. */
    long getLongestUnreachedNs(int expectedCount) {
        long longestNs = connections.size() < expectedCount ? Long.MAX_VALUE : 0;
        for (Connection connection : connections) {
            longestNs = Math.max(longestNs, sampleNs - connection.lastReachedNs);
        }
        return longestNs;
    }

    public int getConfiguredCount() {
        return delaysNs.length;
    }

    public int getReachedCount() {
        return reachedCount;
    }

    /** Returns the shards that were reached throughout the last 400 ms. Other operators compare themselves with it. */
    public int getStableCount() {
        return stableCount;
    }

    /** Returns the number of reached shards that could not get orders and feeds from {@code generation}. */
    public int countReachedObjectors(int generation) {
        return countObjectors(generation, 0);
    }

    /** Returns whether one of those has been reached for 400 ms, and so has had the time to connect to that cluster. */
    public boolean hasStableObjector(int generation) {
        return countObjectors(generation, STABLE_NS) > 0;
    }

    private int countObjectors(int generation, long minReachedNs) {
        int objectorCount = 0;
        for (int i = 0; i < connections.size(); i++) {
            Connection connection = connections.get(i);
            if (connection.lastReachedNs == sampleNs
                    && sampleNs - connection.lastUnreachedNs >= minReachedNs
                    && GenerationMasks.containsGeneration(connection.unusableMask, generation)) {
                objectorCount++;
            }
        }
        return objectorCount;
    }

    long getMedianDelayNs() {
        return reachedCount == 0 ? 0 : delaysNs[(reachedCount - 1) / 2];
    }
}
