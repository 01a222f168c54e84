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

    /** Returns, without blocking, how many gateways the deployment has ever had, or 0 if that is unknown. */
    default int getGatewayIdCount() {
        return 0;
    }
}
