package com.lucerna.exchange.engine;

import java.util.Locale;

/** Counts the commands of {@link Engine#executeBatches} by how they were executed. It depends on timing, and is not thread-safe. */
@SuppressWarnings("EnumOrdinal") // The engine may use no EnumMap.
public final class WindowStatistics {
    private final long[] serialCounts = new long[SerialReason.values().length];
    private long windowCount;
    private long windowCommandCount;
    private long orderedCount;

    public void recordWindow(int commandCount, int orderedCommandCount) {
        windowCount++;
        windowCommandCount += commandCount;
        orderedCount += orderedCommandCount;
    }

    public void recordSerialCommands(SerialReason reason, long commandCount) {
        serialCounts[reason.ordinal()] += commandCount;
    }

    /** Returns the number of commands that ran in parallel windows. */
    public long getParallelCount() {
        return windowCommandCount;
    }

    /** Returns how many of those waited for earlier commands, because they touched an account near a limit or used the step budget. */
    public long getOrderedCount() {
        return orderedCount;
    }

    /** Returns the commands of the batches that had this reason, and of those before them that were too few for a window. */
    public long getSerialCount(SerialReason reason) {
        return serialCounts[reason.ordinal()];
    }

    /** Returns {@code key=value} pairs, without the reasons that never applied. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder("windows=" + windowCount + " parallel_commands=" + windowCommandCount
                + " ordered_commands=" + orderedCount);
        for (SerialReason reason : SerialReason.values()) {
            if (getSerialCount(reason) > 0) {
                text.append(" serial_" + reason.name().toLowerCase(Locale.ROOT) + "=" + getSerialCount(reason));
            }
        }
        return text.toString();
    }
}
