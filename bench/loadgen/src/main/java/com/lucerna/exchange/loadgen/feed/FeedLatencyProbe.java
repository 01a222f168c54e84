package com.lucerna.exchange.loadgen.feed;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers when a sample of this worker's recent orders was acknowledged, so that its subscribers can time their
 * events on the same clock. An event that arrives before the acknowledgment is not timed, which overstates the
 * percentiles. Thread-safe.
 */
public final class FeedLatencyProbe {
    static final long UNKNOWN = Long.MIN_VALUE;

    private static final int SAMPLE_SHIFT = 4;
    private static final int SLOT_COUNT = 1 << 18;

    /** Pairs of an order id and a time. */
    private final AtomicLongArray slots = new AtomicLongArray(2 * SLOT_COUNT);

    public void recordAcknowledgment(long orderId, long runNs) {
        if (isSampled(orderId)) {
            int index = getSlotIndex(orderId);
            slots.setRelease(index + 1, runNs);
            slots.setRelease(index, orderId);
        }
    }

    /** Returns when a sampled order was acknowledged, or {@link #UNKNOWN}. */
    long findAcknowledgmentNs(long orderId) {
        int index = getSlotIndex(orderId);
        return slots.getAcquire(index) == orderId ? slots.getAcquire(index + 1) : UNKNOWN;
    }

    static boolean isSampled(long orderId) {
        return (orderId & ((1 << SAMPLE_SHIFT) - 1)) == 0;
    }

    private static int getSlotIndex(long orderId) {
        return 2 * ((int) (orderId >>> SAMPLE_SHIFT) & (SLOT_COUNT - 1));
    }
}
