package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.operator.service.LogAddress;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.storage.Volume;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SnapshotAgent} runs on.
 *
 * @param sourceCluster the cluster that this one takes over from, or null in the first cluster
 * @param network used by this agent alone
 * @param registryExecutor runs the blocking calls of {@code registry}, one at a time
 * @param restorerFactory starts an engine restore under a rules version
 * @param isLogSpaceLow thread-safe; while it is false, one more epoch of the log is kept for replay
 * @param wakeAgent wakes the thread that runs the agent
 */
public record SnapshotContext(
        String exchangeId,
        ClusterDescription cluster,
        @Nullable ClusterDescription sourceCluster,
        int operatorId,
        SigningKey signingKey,
        Network network,
        Volume volume,
        NanoClock clock,
        Registry registry,
        Executor registryExecutor,
        IntFunction<EngineRestorer> restorerFactory,
        BooleanSupplier isLogSpaceLow,
        Runnable wakeAgent,
        Metrics metrics,
        SnapshotSettings settings) {

    /** Returns whether a majority of this cluster or of its source signed {@code certificate} for this exchange. */
    boolean verifyCertificate(CheckpointCertificate certificate) {
        return certificate.checkpoint().exchangeId().equals(exchangeId)
                && (certificate.isSignedBy(cluster)
                        || (sourceCluster != null && certificate.isSignedBy(sourceCluster)));
    }

    /** Returns the index of {@code address} in this cluster's log; an address in another cluster's log counts as 0. */
    long getLogIndex(LogAddress address) {
        return address.generation() == cluster.generation() ? address.index() : 0;
    }
}
