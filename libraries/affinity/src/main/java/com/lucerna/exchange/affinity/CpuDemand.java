package com.lucerna.exchange.affinity;

/** What a whole process needs at present. */
public enum CpuDemand {
    /** Its busy threads are on the order path. */
    LATENCY,
    /** No client waits for it, so its threads do not poll however busy they are. */
    BACKGROUND,
    /** It needs many CPUs for a while, so no thread of any process polls. */
    THROUGHPUT
}
