package com.lucerna.exchange.engine.state;

/** The latest changes of the marks, in a ring. The change with number n leads from version n to version n + 1. It is derived state. */
final class MarkChanges {
    /** It exceeds the position records of any account, which bound the changes that are read. */
    private static final int CAPACITY = 2 * EngineLimits.MAX_MARKET_ID;

    private final int[] marketIds = new int[CAPACITY];
    private final int[] oldMarksTicks = new int[CAPACITY];
    private final int[] newMarksTicks = new int[CAPACITY];
    private long version = CAPACITY;

    long getVersion() {
        return version;
    }

    boolean hasChangesFrom(long firstVersion) {
        return version - firstVersion < CAPACITY;
    }

    void addChange(int marketId, int oldMarkTicks, int newMarkTicks) {
        int index = getIndex(version++);
        marketIds[index] = marketId;
        oldMarksTicks[index] = oldMarkTicks;
        newMarksTicks[index] = newMarkTicks;
    }

    /** Puts every earlier version out of reach, after a change of values that no entry describes. */
    void discardChanges() {
        version += CAPACITY;
    }

    int getMarketId(long number) {
        return marketIds[getIndex(number)];
    }

    int getOldMarkTicks(long number) {
        return oldMarksTicks[getIndex(number)];
    }

    int getNewMarkTicks(long number) {
        return newMarksTicks[getIndex(number)];
    }

    private static int getIndex(long number) {
        return (int) (number % CAPACITY);
    }
}
