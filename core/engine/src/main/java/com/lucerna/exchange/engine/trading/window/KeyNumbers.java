package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.HashIndex;
import java.util.Arrays;

/** Numbers the keys of one window from 0, in the order of their addition. */
final class KeyNumbers {
    static final int NO_NUMBER = -1;

    private static final int INITIAL_SLOT_COUNT = 1_024;

    /** 1 more than a key's number, or 0. It uses linear probing, and is at most a quarter full. */
    private int[] numberBySlot = new int[INITIAL_SLOT_COUNT];

    private long[] keys = new long[INITIAL_SLOT_COUNT / 4];
    private final long hashSeed;
    private int keyCount;

    KeyNumbers(long hashSeed) {
        this.hashSeed = hashSeed;
    }

    void clear() {
        if (keyCount > 0) {
            Arrays.fill(numberBySlot, 0);
            keyCount = 0;
        }
    }

    int getKeyCount() {
        return keyCount;
    }

    long getKey(int number) {
        return keys[number];
    }

    /** Returns the key's number, or {@link #NO_NUMBER}. */
    int findNumber(long key) {
        return numberBySlot[findSlot(key)] - 1;
    }

    /** Adds a key that is absent, and returns its number. */
    int addKey(long key) {
        if (keyCount == keys.length) {
            keys = Arrays.copyOf(keys, 2 * keyCount);
            numberBySlot = new int[4 * keys.length];
            for (int number = 0; number < keyCount; number++) {
                numberBySlot[findSlot(keys[number])] = number + 1;
            }
        }
        keys[keyCount] = key;
        numberBySlot[findSlot(key)] = keyCount + 1;
        return keyCount++;
    }

    private int findSlot(long key) {
        int mask = numberBySlot.length - 1;
        int slot = (int) HashIndex.mixKey(hashSeed, key) & mask;
        while (numberBySlot[slot] != 0 && keys[numberBySlot[slot] - 1] != key) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
