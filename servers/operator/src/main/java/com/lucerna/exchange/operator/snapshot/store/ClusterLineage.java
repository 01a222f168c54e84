package com.lucerna.exchange.operator.snapshot.store;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import org.jspecify.annotations.Nullable;

/**
 * An operator's cluster and its predecessor, whose certificates the operator accepts.
 *
 * @param sourceCluster the cluster that this one takes over from, or null in the first cluster
 */
public record ClusterLineage(
        String exchangeId,
        ClusterDescription cluster,
        @Nullable ClusterDescription sourceCluster) {
    /** Returns whether a majority of this cluster or of its source signed {@code certificate} for this exchange. */
    public boolean verifyCertificate(CheckpointCertificate certificate) {
        return certificate.checkpoint().exchangeId().equals(exchangeId)
                && (certificate.isSignedBy(cluster)
                        || (sourceCluster != null && certificate.isSignedBy(sourceCluster)));
    }

    /** Returns whether {@code checkpoint} is of this exchange, and of neither this cluster nor its source. */
    boolean isOfOtherCluster(Checkpoint checkpoint) {
        return checkpoint.exchangeId().equals(exchangeId)
                && checkpoint.generation() != cluster.generation()
                && (sourceCluster == null || checkpoint.generation() != sourceCluster.generation());
    }

    /** Returns the index of {@code address} in this cluster's log; an address in another cluster's log counts as 0. */
    public long getLogIndex(LogAddress address) {
        return address.generation() == cluster.generation() ? address.index() : 0;
    }
}
