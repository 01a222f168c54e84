package com.lucerna.exchange.engine.trading.window;

import java.util.Arrays;

/** A growing list that one worker fills in a phase. Space at both ends keeps other objects off the cache lines that it writes. */
final class LongList {
    private static final int SIZE_INDEX = 8;
    private static final int FIRST_INDEX = SIZE_INDEX + 1;

    private long[] values = new long[256];

    void clear() {
        values[SIZE_INDEX] = 0;
    }

    int getSize() {
        return (int) values[SIZE_INDEX];
    }

    long getValue(int index) {
        return values[FIRST_INDEX + index];
    }

    void addValue(long value) {
        int index = FIRST_INDEX + (int) values[SIZE_INDEX]++;
        if (index + SIZE_INDEX >= values.length) {
            values = Arrays.copyOf(values, 2 * values.length);
        }
        values[index] = value;
    }

    static LongList[] createLists(int count) {
        LongList[] lists = new LongList[count];
        Arrays.setAll(lists, _ -> new LongList());
        return lists;
    }

    static void clearLists(LongList[] lists) {
        for (LongList list : lists) {
            list.clear();
        }
    }
}
