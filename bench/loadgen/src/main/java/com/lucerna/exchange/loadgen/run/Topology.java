package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.Limits;

/**
 * How many processes and threads a run on one machine uses.
 *
 * @param threadCount the load threads of each worker
 * @param isCpuPlacementEnabled whether busy load threads and servers take CPUs of their own
 */
public record Topology(
        int gatewayCount, int shardCount, int workerCount, int threadCount, boolean isCpuPlacementEnabled) {
    /** A process may hold 20,000 sockets; this leaves room for logins of offline accounts and for an uneven spread. */
    private static final int MAX_SESSIONS_PER_PROCESS = 13_500;
    /** Reads are checked across gateways. */
    private static final int MIN_GATEWAY_COUNT = 2;

    private static final int CORES_PER_LOAD_THREAD = 4;
    private static final int MIN_OPERATOR_COUNT = 3;
    private static final int MESSAGES_PER_THREAD = 25_000;
    private static final int MIN_PLACEMENT_CORE_COUNT = 24;
    private static final int MIN_PLACEMENT_RATE = 100_000;
    /** From this rate on, the feed threads need the CPUs on which a further gateway would poll (journal/feed-cursors.md). */
    private static final int MIN_HEAVY_FEED_RATE = 750_000;

    public static Topology chooseFor(Workload workload, int coreCount) {
        int sessionCount =
                workload.population().makerCount() + workload.population().traderCount();
        boolean isCpuPlacementEnabled =
                coreCount >= MIN_PLACEMENT_CORE_COUNT && workload.getPeakRate() >= MIN_PLACEMENT_RATE;
        // A further operator polls on two CPUs, which are those of one load thread and one shard.
        // So does a sender of web calls, together with a gateway's web thread.
        int displacedCount = isCpuPlacementEnabled
                ? Math.max(0, workload.cluster().operatorCount() - MIN_OPERATOR_COUNT) + workload.getWebSenderCount()
                : 0;
        int maxThreadCount = Math.max(1, coreCount / CORES_PER_LOAD_THREAD - displacedCount);
        int threadCount = Math.clamp((long) Math.ceil(workload.getPeakRate() / MESSAGES_PER_THREAD), 1, maxThreadCount);
        int processCount = Math.ceilDiv(sessionCount, MAX_SESSIONS_PER_PROCESS);
        int minProcessCount = processCount;
        if (threadCount % (processCount + 1) < threadCount % processCount) {
            processCount++;
        }
        int gatewayCount = Math.max(
                MIN_GATEWAY_COUNT, workload.getPeakRate() >= MIN_HEAVY_FEED_RATE ? minProcessCount : processCount);
        if (workload.cluster().hasSites()) {
            // The gateways of two sites must hold every session.
            int siteCount = Workload.Cluster.SITE_COUNT;
            gatewayCount = siteCount * Math.ceilDiv(sessionCount, (siteCount - 1) * MAX_SESSIONS_PER_PROCESS);
        }
        return new Topology(
                gatewayCount,
                // Two trading shards come with one feed shard.
                Math.clamp(threadCount / gatewayCount * 3L / 2, 1, Limits.MAX_SHARDS_PER_GATEWAY),
                processCount,
                Math.max(1, threadCount / processCount),
                isCpuPlacementEnabled);
    }
}
