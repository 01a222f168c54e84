package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Tells an overload from a stall or a failover, whose queue peaks once and then shrinks. It sees only intervals with a queue. */
final class OverloadDetector {
    private static final double MIN_GROWTH_FACTOR = 1.05;

    // Growth counts only while results arrive at some share of their earlier rate. It needs more evidence unless the
    // leader
    // reports a backlog.
    private static final int BACKLOG_GROWTH_COUNT = 3;
    private static final double BACKLOG_MIN_RATE_RATIO = 0.2;
    private static final int OTHER_GROWTH_COUNT = 8;
    private static final double OTHER_MIN_RATE_RATIO = 0.75;

    /** The time that the cluster has to execute the backlog of a stall. */
    private static final long STANDING_TIMEOUT_NS = MILLISECONDS.toNanos(700);

    private double rateBeforeQueue;
    private long peakUnansweredCount;
    private int growthCount;
    private long standingNs;

    void reset(ResultMeter.Interval intervalWithoutQueue) {
        rateBeforeQueue = intervalWithoutQueue.rate();
        peakUnansweredCount = 0;
        growthCount = 0;
        standingNs = 0;
    }

    /** Returns whether the queue keeps growing, or the leader's backlog has stood for too long. */
    boolean addInterval(ResultMeter.Interval interval) {
        boolean hasBacklog = interval.backlogNs() > RequestCredit.TARGET_BACKLOG_NS;
        if (interval.minUnansweredCount() > MIN_GROWTH_FACTOR * peakUnansweredCount) {
            peakUnansweredCount = interval.minUnansweredCount();
            double minRateRatio = hasBacklog ? BACKLOG_MIN_RATE_RATIO : OTHER_MIN_RATE_RATIO;
            growthCount += interval.intervalRate() >= minRateRatio * rateBeforeQueue ? 1 : 0;
        }
        standingNs += hasBacklog ? interval.durationNs() : 0;
        return growthCount >= (hasBacklog ? BACKLOG_GROWTH_COUNT : OTHER_GROWTH_COUNT)
                || standingNs > STANDING_TIMEOUT_NS;
    }
}
