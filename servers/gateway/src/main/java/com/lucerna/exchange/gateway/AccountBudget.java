package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.protocol.Limits;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The work that an account may cause through one gateway. Thread-safe.
 *
 * @param orders for commands that may add risk, and for the match steps of all commands
 * @param cancels for commands that reduce risk
 * @param managingKeys for the keys with the {@code manage} scope
 * @param riskKeys for the other keys with the {@code risk} scope, so that they cannot starve their own revocation
 * @param replyBlocks for the size of the replies to reads
 * @param resumes for what a client repeats after a reconnect and must not be refused: resends and subscribes
 * @param pacing the rate of commands that can match while the account's window is full
 * @param unansweredCount the account's forwarded requests that have no result yet
 * @param ratePosition the input position at which the rates were read
 */
record AccountBudget(
        TokenBucket orders,
        TokenBucket cancels,
        ControlBudget managingKeys,
        ControlBudget riskKeys,
        TokenBucket reads,
        TokenBucket replyBlocks,
        TokenBucket resumes,
        TokenBucket pacing,
        SubscriptionBudget depthLevels,
        SubscriptionBudget streams,
        AtomicInteger unansweredCount,
        AtomicLong ratePosition) {
    /** At the default rate limit, enough for the fastest depth subscription in each of 120 markets. */
    private static final int DEPTH_LEVELS_PER_READ = 250;

    private static final int MIN_WINDOW_SIZE = 8;
    private static final long WINDOW_NS = MILLISECONDS.toNanos(8);
    private static final int PACING_FACTOR = 2;
    /** Covers the interval of the timer that resumes paused connections. */
    private static final long MAX_PACING_DEBT_NS = MILLISECONDS.toNanos(2);

    private static final long MAX_REDUCE_ONLY_DEBT_NS = SECONDS.toNanos(10);

    static AccountBudget createFull(long nowNs) {
        return new AccountBudget(
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                ControlBudget.createFull(nowNs),
                ControlBudget.createFull(nowNs),
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new SubscriptionBudget(),
                new SubscriptionBudget(),
                new AtomicInteger(),
                new AtomicLong());
    }

    /** Shards learn of a change at different times, so an older {@code position} is ignored. Rules before version 5 report 0. */
    synchronized void setRates(long position, long orderRate, long cancelRate, long readRate) {
        if (position != 0 && position < ratePosition.get()) {
            return;
        }
        ratePosition.set(position);
        orders.setRate(orderRate);
        pacing.setRate(PACING_FACTOR * orderRate);
        cancels.setRate(cancelRate);
        reads.setRate(readRate);
        replyBlocks.setRate(readRate);
        long resumeRate = Math.max(orderRate + cancelRate, Limits.SESSION_WINDOW_SIZE);
        resumes.setRate(resumeRate);
        managingKeys.setRates(resumeRate);
        riskKeys.setRates(resumeRate);
        depthLevels.setLimit(readRate * DEPTH_LEVELS_PER_READ);
        streams.setLimit(readRate);
    }

    /**
     * Returns how many requests, or reads, may be in flight at once. Their cost is known only from their answers, so the
     * window bounds the work that has not been charged yet.
     */
    long getWindowSize() {
        return Math.max(MIN_WINDOW_SIZE, orders.getTokenCount(WINDOW_NS));
    }

    /** Returns whether a new budget would allow no more than this one. */
    boolean isFull(long nowNs) {
        return unansweredCount.get() == 0
                && managingKeys.isFull(nowNs)
                && riskKeys.isFull(nowNs)
                && Stream.of(orders, cancels, reads, replyBlocks, resumes, pacing)
                        .allMatch(bucket -> bucket.getRefillTimeNs(nowNs) <= 0);
    }

    boolean isWindowFull() {
        return unansweredCount.get() >= getWindowSize();
    }

    /** Returns whether the account's connections are ahead of the pacing rate. */
    boolean isPaced(long nowNs) {
        return isWindowFull() && pacing.getRefillTimeNs(nowNs) > MAX_PACING_DEBT_NS;
    }

    /** Returns whether the account owes so many match steps that its reduce-only orders count as ordinary ones. */
    boolean isReduceOnlyLimited(long nowNs) {
        return orders.getRefillTimeNs(nowNs) > MAX_REDUCE_ONLY_DEBT_NS;
    }
}
