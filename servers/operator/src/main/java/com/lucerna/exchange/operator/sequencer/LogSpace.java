package com.lucerna.exchange.operator.sequencer;

import java.util.function.LongSupplier;

/**
 * The thresholds of the log's disk budget, in the order in which they are reached. The last part is reserved for epoch
 * ends and elections, because only a new checkpoint lets the log be pruned.
 */
public final class LogSpace {
    private final LongSupplier freeBytesSupplier;
    private final long budgetBytes;

    public LogSpace(LongSupplier freeBytesSupplier, long budgetBytes) {
        this.freeBytesSupplier = freeBytesSupplier;
        this.budgetBytes = budgetBytes;
    }

    public long getFreeBytes() {
        return freeBytesSupplier.getAsLong();
    }

    /** Returns whether the log should start at the newest checkpoint rather than at the one before. */
    public boolean isLow() {
        return isFreeShareBelow(67);
    }

    /** Returns whether an epoch of {@code entryBytes} must end now, so that its checkpoint frees space in time. */
    boolean isEpochTooLarge(long entryBytes) {
        return entryBytes > budgetBytes / 4 && isFreeShareBelow(25);
    }

    /** Returns whether the log is pruned even if a rejoining or importing operator needs it. */
    public boolean isClosedToPins() {
        return isFreeShareBelow(20);
    }

    public boolean isClosedToNewOrders() {
        return isFreeShareBelow(8);
    }

    boolean isClosedToRequests() {
        return isFreeShareBelow(4);
    }

    boolean isExhausted() {
        return isFreeShareBelow(2);
    }

    private boolean isFreeShareBelow(int percent) {
        return getFreeBytes() < budgetBytes / 100 * percent;
    }
}
