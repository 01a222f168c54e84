package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.feed.ClusterLoad;
import com.lucerna.exchange.protocol.Limits;

/**
 * Keeps the queue of unanswered requests short while more arrive than the cluster executes (journal/overload.md).
 *
 * <p>Overload starts when that queue stays above its limit and keeps growing although results arrive. A failover or a stall
 * does not qualify, because it has no results and its backlog then shrinks. During overload, the accounts with the most
 * requests in the queue are refused first.
 */
final class OverloadControl {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(25);
    private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int GROWTH_INTERVAL_COUNT = 3;
    /** Overload ends after this time without a refusal. */
    private static final long RECOVERY_TIME_NS = MILLISECONDS.toNanos(100);
    /** The requests that may wait in the whole cluster: about 10 ms of the engine's time. */
    private static final long CLUSTER_QUEUE_LIMIT = 16_384;

    private static final long MIN_QUEUE_LIMIT = 2L * Limits.MAX_COMMANDS_PER_FRAME;
    /** An account may hold this multiple of the queue's free space. */
    private static final int FREE_SPACE_FACTOR = 4;

    private static final long LATENCY_WINDOW_NS = SECONDS.toNanos(1);

    private static final long MAX_BASE_LATENCY_NS = MILLISECONDS.toNanos(250);

    private long unansweredCount;
    private long queueLimit = CLUSTER_QUEUE_LIMIT;
    private boolean isOverloaded;
    private long lastRefusalNs;

    private long intervalNs = MIN_INTERVAL_NS;
    private long intervalStartNs;
    private long minUnansweredCount;
    private long previousMinUnansweredCount;
    private boolean hasResults;
    private long answeredCount;
    private long answersPerSecond;
    private int growthCount;

    private long latencyWindowStartNs;
    private long maxLatencyNs;
    private long previousMaxLatencyNs;
    /** The latency that is normal here, jitter included: the lower of the peaks of two seconds without overload. */
    private long baseLatencyNs;

    OverloadControl(long nowNs) {
        intervalStartNs = nowNs;
        latencyWindowStartNs = nowNs;
    }

    void addUnanswered(int requestCount) {
        unansweredCount += requestCount;
        answeredCount += Math.max(0, -requestCount);
        minUnansweredCount = Math.min(minUnansweredCount, unansweredCount);
    }

    void recordLatency(long latencyNs) {
        hasResults = true;
        maxLatencyNs = Math.max(maxLatencyNs, latencyNs);
    }

    /** Returns whether to refuse the new orders of an account that has {@code accountUnansweredCount} requests waiting. */
    boolean shouldRefuse(int accountUnansweredCount, long nowNs) {
        // An account with nothing in the queue is served even beyond the limit, which cancels alone can fill.
        boolean isRefused = isOverloaded
                && (accountUnansweredCount == 0
                        ? unansweredCount >= 2 * queueLimit
                        : accountUnansweredCount > FREE_SPACE_FACTOR * (queueLimit - unansweredCount));
        lastRefusalNs = isRefused ? nowNs : lastRefusalNs;
        return isRefused;
    }

    void pollTimers(long nowNs, ClusterLoad load, long shardRequestsPerSecond) {
        if (nowNs - intervalStartNs < intervalNs) {
            return;
        }
        // An interval lasts as long as a full queue, because a shorter one would take network jitter for growth.
        intervalNs = Math.clamp(
                SECONDS.toNanos(CLUSTER_QUEUE_LIMIT) / Math.max(1, load.requestsPerSecond()),
                MIN_INTERVAL_NS,
                MAX_INTERVAL_NS);
        // shardRequestsPerSecond is up to 2 s old, and a session that moves here can multiply it at once.
        answersPerSecond = (answersPerSecond + SECONDS.toNanos(answeredCount) / (nowNs - intervalStartNs)) / 2;
        answeredCount = 0;
        updateLimit(
                nowNs,
                load,
                isOverloaded ? shardRequestsPerSecond : Math.max(shardRequestsPerSecond, answersPerSecond));
        boolean isGrowing = hasResults && minUnansweredCount > Math.max(queueLimit, previousMinUnansweredCount);
        growthCount = isGrowing ? growthCount + 1 : 0;
        isOverloaded =
                growthCount >= GROWTH_INTERVAL_COUNT || (isOverloaded && nowNs - lastRefusalNs < RECOVERY_TIME_NS);
        intervalStartNs = nowNs;
        previousMinUnansweredCount = minUnansweredCount;
        minUnansweredCount = unansweredCount;
        hasResults = false;
    }

    /** The limit is this shard's share of the cluster's, plus the requests that are in flight at a normal latency. */
    private void updateLimit(long nowNs, ClusterLoad load, long shardRequestsPerSecond) {
        if (nowNs - latencyWindowStartNs >= LATENCY_WINDOW_NS) {
            long peakNs = Math.min(maxLatencyNs, isOverloaded ? baseLatencyNs : MAX_BASE_LATENCY_NS);
            baseLatencyNs = Math.min(peakNs, previousMaxLatencyNs);
            previousMaxLatencyNs = peakNs;
            maxLatencyNs = 0;
            latencyWindowStartNs = nowNs;
        }
        long shareByRate = CLUSTER_QUEUE_LIMIT
                * shardRequestsPerSecond
                / Math.max(shardRequestsPerSecond + 1, load.requestsPerSecond());
        long share = Math.max(shareByRate, CLUSTER_QUEUE_LIMIT / Math.max(1, load.shardCount()));
        queueLimit = Math.max(MIN_QUEUE_LIMIT, share) + shardRequestsPerSecond * baseLatencyNs / SECONDS.toNanos(1);
    }
}
