package com.lucerna.exchange.checker;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/** Builds a {@link BookLedger} from the full feed of all markets, in one bit for each order id. Not thread-safe. */
public final class FeedAuditor {
    private static final int PAGE_SHIFT = 18;

    private final BookLedger ledger;
    private final ViolationLog violations;
    private final BitSet gapMarketIndexes = new BitSet();
    private final Long2ObjectHashMap<long[]> removedIdPages = new Long2ObjectHashMap<>();

    public FeedAuditor(int marketCount, ViolationLog violations) {
        this.ledger = new BookLedger(marketCount);
        this.violations = violations;
    }

    /** Records an order that joins a level. */
    public void recordAdd(int marketIndex, long orderId, long priceTicks, long remainingLots) {
        ledger.recordQueued(marketIndex, orderId, priceTicks, remainingLots);
        if (setRemoved(orderId, false)) {
            violations.report(
                    Promise.P2,
                    "The feed of market=" + (marketIndex + 1) + " queued orderId=" + orderId + " after removing it");
        }
    }

    /** Records a removal, or a trade that leaves nothing of the resting order. */
    public void recordRemoval(int marketIndex, long orderId) {
        if (setRemoved(orderId, true)) {
            violations.report(
                    Promise.P3, "The feed of market=" + (marketIndex + 1) + " removed orderId=" + orderId + " twice");
        } else {
            ledger.recordClosed(marketIndex, orderId);
        }
    }

    /** Leaves a market out of the comparison, because some of its events are missing. */
    public void recordGap(int marketIndex) {
        gapMarketIndexes.set(marketIndex);
    }

    public boolean hasGap(int marketIndex) {
        return gapMarketIndexes.get(marketIndex);
    }

    public List<BookLedger.Entry> listEntries() {
        List<BookLedger.Entry> entries = ledger.listEntries();
        return IntStream.range(0, entries.size())
                .mapToObj(index -> hasGap(index) ? BookLedger.Entry.UNKNOWN : entries.get(index))
                .toList();
    }

    /** Returns the previous value. */
    private boolean setRemoved(long orderId, boolean isRemoved) {
        long[] page = removedIdPages.get(orderId >>> PAGE_SHIFT);
        if (page == null) {
            page = new long[(1 << PAGE_SHIFT) / Long.SIZE];
            removedIdPages.put(orderId >>> PAGE_SHIFT, page);
        }
        int wordIndex = (int) (orderId / Long.SIZE) & (page.length - 1);
        long mask = 1L << orderId;
        boolean wasRemoved = (page[wordIndex] & mask) != 0;
        page[wordIndex] = isRemoved ? page[wordIndex] | mask : page[wordIndex] & ~mask;
        return wasRemoved;
    }
}
