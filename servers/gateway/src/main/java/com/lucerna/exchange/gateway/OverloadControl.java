package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.feed.ClusterLoad;
import com.lucerna.exchange.protocol.Limits;

/**
 * Keeps the queue of unanswered requests short while more arrive than the cluster executes (journal/overload.md).
 *
 * <p>Overload starts when that queue is above its limit, and grows or stays there although results arrive at their usual rate.
 * The intervals of a failover, a stall or a slowdown lack that rate, so they do not count. During overload, the accounts with
 * the most requests in the queue are refused first.
 */
final class OverloadControl {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(25);
    private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int GROWTH_INTERVAL_COUNT = 3;
    /** The time that the cluster has to execute the backlog of a stall. */
    private static final long MAX_BACKLOG_NS = MILLISECONDS.toNanos(700);
    /** A queue that the cluster executes in less time starts no overload, so a load just under the capacity keeps its bursts. */
    private static final long MIN_START_DELAY_NS = MILLISECONDS.toNanos(50);
    /** Results that arrive below this share of the previous second's request rate show a slowdown. */
    private static final double MIN_RESULT_RATE_RATIO = 0.75;
    /** Overload ends after this time without a refusal. */
    private static final long RECOVERY_TIME_NS = MILLISECONDS.toNanos(100);
    /** The requests that may wait in the whole cluster: about 10 ms of the engine's time. */
    private static final long CLUSTER_QUEUE_LIMIT = 16_384;

    private static final long MIN_QUEUE_LIMIT = 2L * Limits.MAX_COMMANDS_PER_FRAME;
    /** An account may hold this multiple of the queue's free space. */
    private static final int FREE_SPACE_FACTOR = 4;

    private final LatencyRange normalLatency;
    private long unansweredCount;
    private long queueLimit = CLUSTER_QUEUE_LIMIT;
    private boolean isOverloaded;
    private long lastRefusalNs;

    private long intervalNs = MIN_INTERVAL_NS;
    private long intervalStartNs;
    private long minUnansweredCount;
    private long previousMinUnansweredCount;
    private long answeredCount;
    private long answersPerSecond;
    private int growthCount;
    private long backlogNs;

    OverloadControl(long nowNs) {
        intervalStartNs = nowNs;
        normalLatency = new LatencyRange(nowNs);
    }

    void addUnanswered(int requestCount) {
        unansweredCount += requestCount;
        answeredCount += Math.max(0, -requestCount);
        minUnansweredCount = Math.min(minUnansweredCount, unansweredCount);
    }

    void recordLatency(long latencyNs) {
        normalLatency.recordLatency(latencyNs);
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
        long elapsedNs = nowNs - intervalStartNs;
        if (elapsedNs < intervalNs) {
            return;
        }
        // An interval lasts as long as a full queue, because a shorter one would take network jitter for growth.
        intervalNs = Math.clamp(
                SECONDS.toNanos(CLUSTER_QUEUE_LIMIT) / Math.max(1, load.requestsPerSecond()),
                MIN_INTERVAL_NS,
                MAX_INTERVAL_NS);
        long resultsPerSecond = SECONDS.toNanos(answeredCount) / elapsedNs;
        answersPerSecond = (answersPerSecond + resultsPerSecond) / 2;
        normalLatency.pollTimers(nowNs, isOverloaded);
        // shardRequestsPerSecond is up to 2 s old, and a session that moves here can multiply it at once.
        long requestsPerSecond = Math.max(shardRequestsPerSecond, answersPerSecond);
        queueLimit = computeLimit(load, isOverloaded ? shardRequestsPerSecond : requestsPerSecond);
        boolean isAtUsualRate = resultsPerSecond > MIN_RESULT_RATE_RATIO * shardRequestsPerSecond;
        boolean isGrowing = minUnansweredCount > Math.max(queueLimit, previousMinUnansweredCount);
        growthCount = isAtUsualRate && isGrowing ? growthCount + 1 : 0;
        backlogNs = minUnansweredCount <= queueLimit ? 0 : backlogNs + (isAtUsualRate ? elapsedNs : 0);
        boolean isQueueLong = SECONDS.toNanos(unansweredCount) > answersPerSecond * MIN_START_DELAY_NS;
        isOverloaded = (isQueueLong && (growthCount >= GROWTH_INTERVAL_COUNT || backlogNs > MAX_BACKLOG_NS))
                || (isOverloaded && nowNs - lastRefusalNs < RECOVERY_TIME_NS);
        intervalStartNs = nowNs;
        previousMinUnansweredCount = minUnansweredCount;
        minUnansweredCount = unansweredCount;
        answeredCount = 0;
    }

    /**
     * Returns this shard's share of the cluster's limit, plus the requests that are in flight at a normal latency. Under overload
     * that allows for no jitter, because every admitted request would wait for as long.
     */
    private long computeLimit(ClusterLoad load, long shardRequestsPerSecond) {
        long shareByRate = CLUSTER_QUEUE_LIMIT
                * shardRequestsPerSecond
                / Math.max(shardRequestsPerSecond + 1, load.requestsPerSecond());
        long share = Math.max(shareByRate, CLUSTER_QUEUE_LIMIT / Math.max(1, load.shardCount()));
        long latencyNs = isOverloaded ? 2 * normalLatency.getMinNs() : normalLatency.getMaxNs();
        return Math.max(MIN_QUEUE_LIMIT, share) + shardRequestsPerSecond * latencyNs / SECONDS.toNanos(1);
    }
}
