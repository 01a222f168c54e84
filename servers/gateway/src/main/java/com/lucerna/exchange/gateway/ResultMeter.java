package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Measures a shard's results in intervals. An interval ends only after a result, so a stall or a failover is a single one. */
final class ResultMeter {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** The weight of one interval in the rate and in the latency. */
    private static final double INTERVAL_WEIGHT = 0.25;

    /**
     * The figures at the end of an interval.
     *
     * @param intervalRate the results per second of this interval alone
     * @param rate the same, smoothed
     * @param minUnansweredCount the shortest queue of this interval
     * @param backlogNs the leader's lowest wait for execution in the last three intervals, so that the waits of an engine that lacks a CPU
     *     at times are no backlog
     * @param transitNs the mean latency that fewer requests would not shorten: links, disks, and those waits
     */
    record Interval(
            long durationNs,
            double intervalRate,
            double rate,
            long minUnansweredCount,
            long backlogNs,
            long transitNs) {
        static final Interval NONE = new Interval(0, 0, 0, 0, 0, 0);
    }

    private final long[] minWaitsNs = new long[3];
    private int waitIndex;
    private long startNs;
    private long unansweredCount;
    private long minUnansweredCount;
    private long resultCount;
    private long latencySumNs;
    private long waitSumNs;
    private long executionWaitNs;
    private Interval last = Interval.NONE;

    ResultMeter(long nowNs) {
        startNs = nowNs;
    }

    void addUnanswered(int requestCount) {
        unansweredCount += requestCount;
        minUnansweredCount = Math.min(minUnansweredCount, unansweredCount);
    }

    long getUnansweredCount() {
        return unansweredCount;
    }

    /** Sets the leader's wait for execution that applies to the following results. */
    void setExecutionWaitNs(long waitNs) {
        executionWaitNs = waitNs;
    }

    void recordResults(int count, long latencyNs) {
        minWaitsNs[waitIndex] = resultCount == 0 ? executionWaitNs : Math.min(minWaitsNs[waitIndex], executionWaitNs);
        resultCount += count;
        latencySumNs += count * latencyNs;
        waitSumNs += count * executionWaitNs;
    }

    Interval getLastInterval() {
        return last;
    }

    /** Ends the interval if that is due, and returns whether it has. */
    boolean pollInterval(long nowNs) {
        long durationNs = nowNs - startNs;
        if (durationNs < MIN_INTERVAL_NS || resultCount == 0) {
            return false;
        }
        double intervalRate = (double) SECONDS.toNanos(resultCount) / durationNs;
        long backlogNs = Math.min(minWaitsNs[0], Math.min(minWaitsNs[1], minWaitsNs[2]));
        // A longer interval weighs more, so that bursts of results do not distort the rate.
        double weight = 1 - StrictMath.pow(1 - INTERVAL_WEIGHT, (double) durationNs / MIN_INTERVAL_NS);
        long meanWaitNs = waitSumNs / resultCount;
        // Longer waits are the engine's jitter if its queue runs nearly empty, and otherwise only a change of the
        // backlog.
        double jitterShare = Math.clamp(2 - (double) backlogNs / RequestCredit.TARGET_BACKLOG_NS, 0, 1);
        long transitNs =
                Math.max(0, latencySumNs / resultCount - meanWaitNs + (long) (jitterShare * (meanWaitNs - backlogNs)));
        last = new Interval(
                durationNs,
                intervalRate,
                last.rate() + weight * (intervalRate - last.rate()),
                minUnansweredCount,
                backlogNs,
                last.transitNs() + (long) (INTERVAL_WEIGHT * (transitNs - last.transitNs())));
        waitIndex = (waitIndex + 1) % minWaitsNs.length;
        startNs = nowNs;
        minUnansweredCount = unansweredCount;
        resultCount = 0;
        latencySumNs = 0;
        waitSumNs = 0;
        return true;
    }
}
