package com.lucerna.exchange.gateway.cluster;

import java.util.List;

/** Tells shards where operators may be found. */
@FunctionalInterface
public interface ClusterDirectory {
    /**
     * Returns, without blocking, every cluster that is or may become active. A superfluous one is harmless, because a
     * shard uses only an operator that reports itself as the leader of an active cluster.
     */
    List<ClusterEndpoints> getClusters();

    /** Returns, without blocking, the membership version of the manifest. */
    default long getMembershipVersion() {
        return 0;
    }
}
