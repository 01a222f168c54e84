package com.lucerna.exchange.operator.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.protocol.sbe.ClusterLoadEncoder;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** Measures the cluster's request rate and its active shards, with which each shard compares its own load. */
final class LoadMeter {
    private static final long INTERVAL_NS = SECONDS.toNanos(1);

    private final BitSet activeShardIds = new BitSet();
    private final IntConsumer shardConsumer = activeShardIds::set;
    private long requestCount;
    private long startNs;
    private long requestsPerSecond;

    LoadMeter(long nowNs) {
        startNs = nowNs;
    }

    /** Counts the requests of an entry, and returns their number. */
    int countRequests(LogEntry entry) {
        int count = RequestCounter.countRequests(entry, shardConsumer);
        requestCount += count;
        return count;
    }

    /** Returns the rate of the last whole interval. */
    long getRequestsPerSecond() {
        return requestsPerSecond;
    }

    boolean isReportDue(long nowNs) {
        return nowNs - startNs >= INTERVAL_NS;
    }

    /** Ends the interval. */
    ClusterLoadEncoder encodeReport(ClusterLoadEncoder report, long nowNs) {
        requestsPerSecond = requestCount * INTERVAL_NS / (nowNs - startNs);
        report.requestsPerSecond(requestsPerSecond).shardCount(activeShardIds.cardinality());
        activeShardIds.clear();
        requestCount = 0;
        startNs = nowNs;
        return report;
    }
}
