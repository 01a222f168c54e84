package com.lucerna.exchange.checker;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Digests, by market, which orders joined a queue and which resting orders closed. Clients fill one from their results
 * and final reads, and a {@link FeedAuditor} fills one from the feed; the two must be equal. Not thread-safe.
 */
public final class BookLedger {
    private static final int FIELD_COUNT = 3;

    private final long[] queued;
    private final long[] closed;

    /** The digests of one market. */
    public record Entry(Fingerprint queued, Fingerprint closed) {
        static final Entry EMPTY = new Entry(Fingerprint.EMPTY, Fingerprint.EMPTY);

        /** Stands for a market whose feed had a gap. */
        static final Entry UNKNOWN = new Entry(new Fingerprint(-1, 0, 0), Fingerprint.EMPTY);

        Entry add(Entry other) {
            return new Entry(queued.add(other.queued), closed.add(other.closed));
        }
    }

    public BookLedger(int marketCount) {
        queued = new long[marketCount * FIELD_COUNT];
        closed = new long[marketCount * FIELD_COUNT];
    }

    /** Records that an order went to the back of a price level, when it was placed or amended. */
    public void recordQueued(int marketIndex, long orderId, long priceTicks, long remainingLots) {
        long hash = Fingerprint.mixBits(Fingerprint.mixBits(Fingerprint.mixBits(orderId) + priceTicks) + remainingLots);
        accumulate(queued, marketIndex, orderId, hash);
    }

    /** Records that a resting order left the book, for any reason. */
    public void recordClosed(int marketIndex, long orderId) {
        accumulate(closed, marketIndex, orderId, Fingerprint.mixBits(orderId));
    }

    /** Returns the entries by market index. */
    public List<Entry> listEntries() {
        return IntStream.range(0, queued.length / FIELD_COUNT)
                .mapToObj(index -> new Entry(readFingerprint(queued, index), readFingerprint(closed, index)))
                .toList();
    }

    private static void accumulate(long[] sums, int marketIndex, long orderId, long hash) {
        int offset = marketIndex * FIELD_COUNT;
        sums[offset]++;
        sums[offset + 1] += orderId;
        sums[offset + 2] += hash;
    }

    private static Fingerprint readFingerprint(long[] sums, int marketIndex) {
        int offset = marketIndex * FIELD_COUNT;
        return new Fingerprint(sums[offset], sums[offset + 1], sums[offset + 2]);
    }
}
