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
    private final Field.Int64 headNumberField;

    PriceQueue(Table table, long marketRecord, List<Field.Int32> fields, Field.Int64 headNumberField) {
        this.headNumberField = headNumberField;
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

    /** A price's number is this plus its index. The removal of a swing lowers the later numbers, and nothing raises one. */
    long getHeadNumber() {
        return headNumberField.get(marketRecord);
    }

    /** Returns a number that is above that of each queued price, and that the head has reached once the queue is empty. */
    long getEndNumber() {
        return getHeadNumber() + countPrices();
    }

    private int countPrices() {
        int count = 0;
        while (getPriceTicks(count) != 0) {
            count++;
        }
        return count;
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
        int count = countPrices();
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
        if (firstIndex == 0 && !isEmpty()) {
            // An empty queue must pass the end numbers from before the removal of a swing.
            headNumberField.add(marketRecord, getPriceTicks(count) == 0 ? CAPACITY : count);
        }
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
