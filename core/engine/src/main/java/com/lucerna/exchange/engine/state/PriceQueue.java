package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Table;
import java.util.List;

/** The turning points of a market's mark or last price that its stops have yet to see, oldest first. They end at the first 0. */
final class PriceQueue {
    static final int CAPACITY = 16;

    private final Table table;
    private final long marketRecord;
    private final Field.Int32[] fields;

    PriceQueue(Table table, long marketRecord, List<Field.Int32> fields) {
        this.table = table;
        this.marketRecord = marketRecord;
        this.fields = fields.toArray(Field.Int32[]::new);
    }

    /** Returns 0 beyond the last price. */
    int getPriceTicks(int index) {
        return index < CAPACITY ? fields[index].get(marketRecord) : 0;
    }

    boolean isEmpty() {
        return getPriceTicks(0) == 0;
    }

    /** Returns the highest product of {@code sign} and a price, or {@link Long#MIN_VALUE}. */
    long findMaxKey(long sign) {
        long maxKey = Long.MIN_VALUE;
        for (int index = 0; getPriceTicks(index) != 0; index++) {
            maxKey = Math.max(maxKey, sign * getPriceTicks(index));
        }
        return maxKey;
    }

    /** Appends {@code oldTicks} unless it lies on the way from the last price to {@code newTicks}. */
    void addTurningPoint(int oldTicks, int newTicks) {
        int count = 0;
        while (getPriceTicks(count) != 0) {
            count++;
        }
        if (count > 0 && (long) (oldTicks - getPriceTicks(count - 1)) * (newTicks - oldTicks) >= 0) {
            return;
        }
        if (count == CAPACITY) {
            removePrices(findSmallestSwing(), 2);
            count -= 2;
        }
        table.prepareWrite(marketRecord);
        fields[count].set(marketRecord, oldTicks);
    }

    void removePrices(int firstIndex, int count) {
        table.prepareWrite(marketRecord);
        for (int index = firstIndex; index < CAPACITY; index++) {
            fields[index].set(marketRecord, getPriceTicks(index + count));
        }
    }

    /** Returns the index of the closest two neighbors in a full queue, apart from its head and its first highest and lowest price. */
    private int findSmallestSwing() {
        int highIndex = 0;
        int lowIndex = 0;
        for (int index = 1; index < CAPACITY; index++) {
            highIndex = getPriceTicks(index) > getPriceTicks(highIndex) ? index : highIndex;
            lowIndex = getPriceTicks(index) < getPriceTicks(lowIndex) ? index : lowIndex;
        }
        int smallestIndex = 0;
        int smallestTicks = Integer.MAX_VALUE;
        for (int index = 1; index + 1 < CAPACITY; index++) {
            int swingTicks = Math.abs(getPriceTicks(index + 1) - getPriceTicks(index));
            boolean hasExtreme =
                    index == highIndex || index + 1 == highIndex || index == lowIndex || index + 1 == lowIndex;
            if (!hasExtreme && swingTicks < smallestTicks) {
                smallestIndex = index;
                smallestTicks = swingTicks;
            }
        }
        return smallestIndex;
    }
}
