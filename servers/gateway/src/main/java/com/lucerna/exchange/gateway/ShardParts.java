package com.lucerna.exchange.gateway;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import org.agrona.concurrent.NanoClock;

/** What the services of one shard share. {@code clock} returns the time of the present duty cycle. */
record ShardParts(
        NanoClock clock,
        ShardMetrics metrics,
        ClusterLinks cluster,
        InputQueue queue,
        InputSender sender,
        AdmissionControl admission,
        InputThrottle throttle,
        ClientTable clients,
        ClientOutput output) {
    long getTimeNs() {
        return clock.nanoTime();
    }
}
