package com.lucerna.exchange.gateway;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Connections whose output may wait for their next answer, in the order of arrival. After {@code delayNs} they are
 * flushed one at a time while the shard is idle, and after {@code maxDelayNs} even while it is busy.
 */
final class FlushQueue {
    private static final int MAX_OVERDUE_FLUSHES = 8;

    /** A connection's membership of one queue. */
    static final class Entry {
        private final ClientConnection client;
        private long enqueueTimeNs;
        private boolean isQueued;

        /** The time of the oldest output of this priority that no flush has carried, if {@code hasOutput}. */
        private long outputTimeNs;

        private boolean hasOutput;

        Entry(ClientConnection client) {
            this.client = client;
        }

        void markFlushed() {
            hasOutput = false;
        }
    }

    private final long delayNs;
    private final long maxDelayNs;
    private final Consumer<ClientConnection> flushClient;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    FlushQueue(long delayNs, long maxDelayNs, Consumer<ClientConnection> flushClient) {
        this.delayNs = delayNs;
        this.maxDelayNs = maxDelayNs;
        this.flushClient = flushClient;
    }

    void add(Entry entry, long nowNs) {
        if (!entry.hasOutput) {
            entry.hasOutput = true;
            entry.outputTimeNs = nowNs;
            if (!entry.isQueued) {
                enqueue(entry, nowNs);
            }
        }
    }

    private void enqueue(Entry entry, long nowNs) {
        entry.isQueued = true;
        entry.enqueueTimeNs = nowNs;
        entries.add(entry);
    }

    /** Returns the number of connections flushed. */
    int flushDue(long nowNs, boolean isIdle) {
        int flushCount = 0;
        while (!entries.isEmpty() && flushCount < MAX_OVERDUE_FLUSHES) {
            Entry entry = entries.getFirst();
            if (nowNs - entry.enqueueTimeNs < (isIdle && flushCount == 0 ? delayNs : maxDelayNs)) {
                break;
            }
            entries.removeFirst();
            entry.isQueued = false;
            if (entry.hasOutput && nowNs - entry.outputTimeNs < delayNs / 2) {
                // An answer carried the output that it was queued for, and the next may well carry this too.
                enqueue(entry, nowNs);
            } else if (entry.hasOutput) {
                flushClient.accept(entry.client);
                flushCount++;
            }
        }
        return flushCount;
    }
}
