package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.feed.ClusterLoad;

/**
 * Limits a shard's unanswered requests while more arrive than the cluster executes (journal/admission-credit.md).
 *
 * <p>The credit is what the shard's results amount to in their transit time, plus its share of a backlog of a few milliseconds. So it
 * follows the measured speed of the engine, whatever a request costs. Each class of commands may fill a longer backlog than the
 * next, and within a class an owner is refused the earlier, the more of the unanswered requests are its own.
 */
final class RequestCredit {
    /** The backlog that one owner's new orders may fill. It keeps the engine busy between two reports. */
    static final long TARGET_BACKLOG_NS = MILLISECONDS.toNanos(10);

    /** A shorter queue starts no limit, so a load just under the capacity keeps its bursts. */
    private static final long MIN_START_DELAY_NS = MILLISECONDS.toNanos(50);

    private static final int MIN_START_COUNT = 64;
    private static final int MIN_CREDIT = 4;

    /** A login takes the engine as long as about 8 orders, and a read about half of that. Each gets an eighth of the engine. */
    private static final int REQUESTS_PER_LOGIN = 64;

    private static final int REQUESTS_PER_READ = 32;

    /** The weight of one interval in {@link #usualTransitNs}. */
    private static final double USUAL_TRANSIT_WEIGHT = 1.0 / 32;

    /** A limit ends after this time without a refusal. */
    private static final long RECOVERY_TIME_NS = MILLISECONDS.toNanos(100);

    /** Cancels are limited unless the queue shrinks to {@link #MAX_DRAINED_RATIO} of its length in this time. */
    private static final long DRAIN_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private static final double MAX_DRAINED_RATIO = 0.9;

    /** An interval of this duration counts toward {@link #DRAIN_TIMEOUT_NS} with neither its time nor its growth of the queue. */
    private static final long MIN_STALL_NS = MILLISECONDS.toNanos(100);

    /** Longer than the effect of a failover, which as one interval counts for at most a third of it. */
    private static final long INEFFECTIVE_TIMEOUT_NS = MILLISECONDS.toNanos(300);

    private static final int MAX_RETRY_AFTER_MS = 1_000;

    private final ResultMeter meter;
    private final OverloadDetector detector = new OverloadDetector();
    private final Limit orders;
    private final Limit cancels;
    private double shareRate;
    private long usualTransitNs;

    /** Keeps a queue before a saturated link or disk, which the leader's report does not show, from passing for transit. */
    private long maxTransitNs;

    private double peakRate;
    private long drainStartCount = Long.MAX_VALUE;
    private long drainStartNs;
    private long ineffectiveNs;

    RequestCredit(ResultMeter meter) {
        this.meter = meter;
        orders = new Limit(TARGET_BACKLOG_NS, 2 * TARGET_BACKLOG_NS);
        cancels = new Limit(3 * TARGET_BACKLOG_NS, 4 * TARGET_BACKLOG_NS);
    }

    /** Returns whether new orders are limited. */
    boolean isLimited() {
        return orders.isActive;
    }

    /** Returns whether to refuse the commands of an owner that has {@code ownerUnansweredCount} requests waiting. */
    boolean shouldRefuse(boolean isRiskReducing, int ownerUnansweredCount, long nowNs) {
        return (isRiskReducing ? cancels : orders).shouldRefuse(ownerUnansweredCount, nowNs);
    }

    /** Returns the time until the requests that are unanswered now leave room for any owner's orders. */
    int getRetryAfterMs() {
        long excessCount = Math.max(0, meter.getUnansweredCount() - orders.minCredit);
        double drainNs = SECONDS.toNanos(excessCount)
                / Math.max(1, meter.getLastInterval().rate());
        return (int) Math.min(MAX_RETRY_AFTER_MS, (drainNs + TARGET_BACKLOG_NS) / MILLISECONDS.toNanos(1));
    }

    /** Returns how many logins may await the engine. */
    long getMaxLoginCount() {
        return isLimited() ? Math.ceilDiv(orders.minCredit, REQUESTS_PER_LOGIN) : Long.MAX_VALUE;
    }

    /** Returns how many reads may await the leader's engine. */
    long getMaxReadCount() {
        return isLimited() ? Math.ceilDiv(orders.minCredit, REQUESTS_PER_READ) : Long.MAX_VALUE;
    }

    void pollTimers(long nowNs, ClusterLoad load) {
        if (meter.pollInterval(nowNs)) {
            ResultMeter.Interval interval = meter.getLastInterval();
            // Half of the share is equal for all shards, so that one with few results gains on the others. The feeds
            // supply
            // that mean, which is at least a second old.
            double meanRate =
                    load.shardCount() == 0 ? interval.rate() : (double) load.requestsPerSecond() / load.shardCount();
            shareRate = (interval.rate() + Math.min(meanRate, 2 * interval.rate())) / 2;
            updateTransit(interval);
            endLimitsIfIneffective(interval);
            long transitNs = Math.min(interval.transitNs(), maxTransitNs);
            orders.updateCredit(transitNs);
            cancels.updateCredit(transitNs);
            limitOrdersIfOverloaded(interval, nowNs);
            limitCancelsIfQueueStands(interval, nowNs);
        }
        cancels.endIfUnused(nowNs);
        if (!cancels.isActive) {
            orders.endIfUnused(nowNs);
        }
    }

    private void limitOrdersIfOverloaded(ResultMeter.Interval interval, long nowNs) {
        if (isLimited() || interval.minUnansweredCount() <= computeCredit(usualTransitNs, orders.maxBacklogNs)) {
            detector.reset(interval);
        } else if (detector.addInterval(interval)
                && meter.getUnansweredCount()
                        > Math.max(MIN_START_COUNT, computeCredit(usualTransitNs, MIN_START_DELAY_NS))) {
            orders.start(nowNs);
        }
    }

    /** Above the cancels' credit no new order is admitted, so a queue that does not shrink there shows that cancels alone do not fit. */
    private void limitCancelsIfQueueStands(ResultMeter.Interval interval, long nowNs) {
        long queueCount = interval.minUnansweredCount();
        if (!isLimited() || queueCount <= Math.max(MIN_START_COUNT, cancels.maxCredit)) {
            drainStartCount = Long.MAX_VALUE;
            return;
        }
        boolean isStall = interval.durationNs() >= MIN_STALL_NS;
        if (queueCount < MAX_DRAINED_RATIO * drainStartCount) {
            drainStartCount = queueCount;
            drainStartNs = nowNs;
        } else if (isStall) {
            drainStartNs += interval.durationNs();
        } else if (!cancels.isActive && nowNs - drainStartNs >= DRAIN_TIMEOUT_NS) {
            cancels.start(nowNs);
        }
        if (isStall) {
            drainStartCount += meter.getUnansweredCount() - queueCount;
        }
    }

    /** An engine that mostly waits for a CPU has a long wait at any load. A credit below that would shrink with the rate, to nothing. */
    private void endLimitsIfIneffective(ResultMeter.Interval interval) {
        long latencyNs = interval.transitNs() + interval.backlogNs();
        if (!isLimited()
                || interval.rate() >= peakRate / 2
                || latencyNs <= Math.min(interval.transitNs(), maxTransitNs) + cancels.maxBacklogNs) {
            ineffectiveNs = 0;
            return;
        }
        // A queue above every credit explains the latency by itself.
        if (interval.minUnansweredCount() <= cancels.maxCredit) {
            ineffectiveNs += Math.min(interval.durationNs(), INEFFECTIVE_TIMEOUT_NS / 3);
        }
        if (ineffectiveNs >= INEFFECTIVE_TIMEOUT_NS) {
            orders.isActive = false;
            cancels.isActive = false;
            usualTransitNs = latencyNs;
        }
    }

    private void updateTransit(ResultMeter.Interval interval) {
        if (!isLimited()) {
            usualTransitNs += (long) (USUAL_TRANSIT_WEIGHT * (interval.transitNs() - usualTransitNs));
            maxTransitNs = usualTransitNs + MIN_START_DELAY_NS;
            peakRate = 0;
        } else if (interval.rate() < peakRate / 2 && interval.backlogNs() < TARGET_BACKLOG_NS) {
            // The limit has cut the rate and not the latency, so a disk or a link has become slower.
            maxTransitNs = Math.max(maxTransitNs, 2 * interval.transitNs());
            peakRate = interval.rate();
        } else {
            peakRate = Math.max(peakRate, interval.rate());
        }
    }

    private long computeCredit(long transitNs, long backlogNs) {
        double count = (meter.getLastInterval().rate() * transitNs + shareRate * backlogNs) / SECONDS.toNanos(1);
        return MIN_CREDIT + (long) count;
    }

    /** The limit of one class of commands. */
    private final class Limit {
        private final long minBacklogNs;
        private final long maxBacklogNs;
        private boolean isActive;
        private long lastRefusalNs;

        /** The credit of an owner that has all unanswered requests. */
        private long minCredit;

        /** The credit of an owner that has none. */
        private long maxCredit;

        Limit(long minBacklogNs, long maxBacklogNs) {
            this.minBacklogNs = minBacklogNs;
            this.maxBacklogNs = maxBacklogNs;
        }

        void start(long nowNs) {
            isActive = true;
            lastRefusalNs = nowNs;
        }

        boolean shouldRefuse(int ownerUnansweredCount, long nowNs) {
            long unansweredCount = meter.getUnansweredCount();
            if (!isActive || unansweredCount < minCredit) {
                return false;
            }
            // The scale is logarithmic, so it separates a trader from a maker however many owners there are.
            double ownerLevel =
                    Math.min(1, StrictMath.log1p(ownerUnansweredCount) / StrictMath.log1p((double) unansweredCount));
            boolean isRefused = unansweredCount >= maxCredit - ownerLevel * (maxCredit - minCredit);
            lastRefusalNs = isRefused ? nowNs : lastRefusalNs;
            return isRefused;
        }

        void updateCredit(long transitNs) {
            minCredit = computeCredit(transitNs, minBacklogNs);
            maxCredit = computeCredit(transitNs, maxBacklogNs);
        }

        void endIfUnused(long nowNs) {
            isActive &= nowNs - lastRefusalNs < RECOVERY_TIME_NS
                    || (meter.getUnansweredCount() > 0
                            && meter.getLastInterval().backlogNs() > minBacklogNs);
        }
    }
}
