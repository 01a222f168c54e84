package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import java.util.Arrays;
import java.util.Optional;

/**
 * The number of a row of {@code Table.ORDERS}: the update time, and the order's age if it was placed recently. The age
 * saves a reader a seek in {@code Table.ID_TIMES}.
 */
final class OrderTimes {
    private static final int TIME_BITS = 45;
    private static final long MAX_AGE_MS = IndexStore.RETENTION_MARGIN_MS;
    private static final int CAPACITY = 1 << 17;

    private final long[] firstOrderIds = new long[CAPACITY];
    private final long[] timesMs = new long[CAPACITY];
    private int count;

    /** Records that the orders from {@code firstOrderId} until that of the next call were placed at {@code timeMs}. */
    void addPlacement(long firstOrderId, long timeMs) {
        if (count == CAPACITY) {
            count /= 2;
            System.arraycopy(firstOrderIds, count, firstOrderIds, 0, count);
            System.arraycopy(timesMs, count, timesMs, 0, count);
        }
        firstOrderIds[count] = firstOrderId;
        timesMs[count++] = timeMs;
    }

    long packTimes(long orderId, long updateTimeMs) {
        int result = Arrays.binarySearch(firstOrderIds, 0, count, orderId);
        int index = result >= 0 ? result : -result - 2;
        return index < 0 || updateTimeMs - timesMs[index] > MAX_AGE_MS
                ? updateTimeMs
                : (updateTimeMs - timesMs[index] + 1) << TIME_BITS | updateTimeMs;
    }

    /** Returns whether the order was placed at most {@link IndexStore#RETENTION_MARGIN_MS} before its update. */
    static boolean isRecentlyPlaced(long packedTimes) {
        return packedTimes >>> TIME_BITS != 0;
    }

    static long getUpdateTimeMs(long packedTimes) {
        return packedTimes & ((1L << TIME_BITS) - 1);
    }

    static Optional<Long> findCreateTimeMs(long packedTimes) {
        long ageCode = packedTimes >>> TIME_BITS;
        return ageCode == 0 ? Optional.empty() : Optional.of(getUpdateTimeMs(packedTimes) - (ageCode - 1));
    }
}
