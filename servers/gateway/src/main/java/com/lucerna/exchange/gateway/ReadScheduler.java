package com.lucerna.exchange.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Starts each account's reads in their order. An account may have a window of reads in flight, or more at the pace of its
 * rate limit, and starts none while the replies that it got exceed its budget. So a burst of reads waits in its own
 * account's queue, and not in front of other accounts' orders.
 */
final class ReadScheduler<T> {
    /** A reply costs one token for each multiple of this length. */
    private static final int REPLY_BLOCK_BYTES = 4 << 10;

    private static final long MAX_PACING_INTERVAL_NS = MILLISECONDS.toNanos(2);

    private final class AccountQueue {
        final ArrayDeque<T> waitingReads = new ArrayDeque<>();
        int startedCount;
        long lastStartNs;
    }

    private final Predicate<T> startRead;
    private final Map<AccountBudget, AccountQueue> queuesByBudget = new LinkedHashMap<>();

    /** {@code startRead} returns false for a read that has ended while it waited. */
    ReadScheduler(Predicate<T> startRead) {
        this.startRead = startRead;
    }

    void addRead(AccountBudget budget, T read, long nowNs) {
        AccountQueue queue = queuesByBudget.computeIfAbsent(budget, _ -> new AccountQueue());
        queue.waitingReads.add(read);
        startReads(budget, queue, nowNs);
    }

    /** Reports the end of a read that was started. */
    void finishRead(AccountBudget budget, int replyBytes, long nowNs) {
        AccountQueue queue = requireNonNull(queuesByBudget.get(budget));
        queue.startedCount--;
        budget.replyBlocks().acquireOnCredit(replyBytes / REPLY_BLOCK_BYTES, nowNs);
        startReads(budget, queue, nowNs);
    }

    void pollTimers(long nowNs) {
        queuesByBudget.entrySet().removeIf(entry -> {
            AccountQueue queue = entry.getValue();
            startReads(entry.getKey(), queue, nowNs);
            return queue.startedCount == 0 && queue.waitingReads.isEmpty();
        });
    }

    private void startReads(AccountBudget budget, AccountQueue queue, long nowNs) {
        if (queue.waitingReads.isEmpty() || budget.replyBlocks().isOverdrawn(nowNs)) {
            return;
        }
        long pacedCount =
                budget.reads().getTokenCount(Math.clamp(nowNs - queue.lastStartNs, 0, MAX_PACING_INTERVAL_NS));
        long maxStartedCount = Math.max(budget.getWindowSize(), queue.startedCount + pacedCount);
        while (queue.startedCount < maxStartedCount && !queue.waitingReads.isEmpty()) {
            if (startRead.test(queue.waitingReads.removeFirst())) {
                queue.startedCount++;
                queue.lastStartNs = nowNs;
            }
        }
    }
}
