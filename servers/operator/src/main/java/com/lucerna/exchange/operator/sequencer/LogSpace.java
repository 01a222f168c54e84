package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.operator.leadership.LogSpaceLevel;
import java.util.function.LongSupplier;

/**
 * The thresholds of the log's disk budget, in the order in which they are reached. The last part is reserved for epoch
 * ends and elections, because only a new checkpoint lets the log be pruned. The budget is the part of {@code max_bytes} that
 * the volume has space for.
 */
public final class LogSpace {
    /** A new cluster with this much free space can take over, whatever its {@code max_bytes}. */
    private static final long MIN_TAKEOVER_FREE_BYTES = 256 << 20;

    private final LongSupplier freeBytesSupplier;
    private final LongSupplier budgetBytesSupplier;
    private final long maxBytes;

    public LogSpace(LongSupplier freeBytesSupplier, LongSupplier budgetBytesSupplier, long maxBytes) {
        this.freeBytesSupplier = freeBytesSupplier;
        this.budgetBytesSupplier = budgetBytesSupplier;
        this.maxBytes = maxBytes;
    }

    public long getBudgetBytes() {
        return budgetBytesSupplier.getAsLong();
    }

    /** Returns whether the administrator should add space, which a small volume causes too. */
    public boolean isAlarmDue() {
        return getFreeBytes() < maxBytes / 100 * 20;
    }

    /** A nearly full volume leaves a small budget, so its free share alone does not show that a cluster can serve. */
    public boolean isTooSmallForTakeover() {
        return isClosedToNewOrders() || getFreeBytes() < Math.min(maxBytes / 100 * 8, MIN_TAKEOVER_FREE_BYTES);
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
        return entryBytes > getBudgetBytes() / 4 && isFreeShareBelow(25);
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

    public boolean isExhausted() {
        return isFreeShareBelow(2);
    }

    public LogSpaceLevel getLevel() {
        if (isClosedToNewOrders()) {
            return isClosedToRequests() ? LogSpaceLevel.CLOSED_TO_REQUESTS : LogSpaceLevel.CLOSED_TO_NEW_ORDERS;
        }
        return isClosedToPins() ? LogSpaceLevel.CLOSED_TO_PINS : LogSpaceLevel.AMPLE;
    }

    double getFreeShare() {
        return (double) getFreeBytes() / Math.max(1, getBudgetBytes());
    }

    private boolean isFreeShareBelow(int percent) {
        return getFreeBytes() < getBudgetBytes() / 100 * percent;
    }
}
