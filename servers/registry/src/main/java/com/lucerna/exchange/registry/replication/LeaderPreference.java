package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.config.RegistryReplicas;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** Tells a leader which replica has been the better one for long enough to take over. */
final class LeaderPreference {
    /** Each replica expires an operator's contact up to a probe interval apart, and reports that a probe round later. */
    static final long MIN_ADVANTAGE_NS = TimeUnit.SECONDS.toNanos(2);

    private final int replicaId;
    private final long[] lastInferiorTimesNs = new long[RegistryReplicas.REPLICATED_COUNT];

    LeaderPreference(int replicaId, long nowNs) {
        this.replicaId = replicaId;
        Arrays.fill(lastInferiorTimesNs, nowNs);
    }

    /** The leader needs the operators' receipts. The first replica wins a tie, because clients try it first. */
    void samplePriorities(IntUnaryOperator prioritiesById, long nowNs) {
        for (int peerId = 0; peerId < lastInferiorTimesNs.length; peerId++) {
            int minPriority = prioritiesById.applyAsInt(replicaId) + (peerId == 0 ? 0 : 1);
            if (peerId == replicaId || prioritiesById.applyAsInt(peerId) < Math.max(0, minPriority)) {
                lastInferiorTimesNs[peerId] = nowNs;
            }
        }
    }

    /** {@code nowNs} is the time of the last sample. */
    boolean isPreferred(int peerId, long nowNs) {
        return nowNs - lastInferiorTimesNs[peerId] >= MIN_ADVANTAGE_NS;
    }
}
