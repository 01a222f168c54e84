package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.engine.EpochSchedule;
import com.lucerna.exchange.operator.execution.Slot;
import org.jspecify.annotations.Nullable;

/** The consensus agent's copy of the engine's values after the last hashed entry. */
public final class EngineStatus {
    private final EngineTimes times = new EngineTimes();
    private long position;
    private long timeMs;
    private boolean hasPendingWork;
    private long executionNs;
    private long totalExecutionNs;
    private long nextDeadlineMs = Engine.NO_DEADLINE;
    private long depositCursor;
    private long memoryBytes;
    private @Nullable EpochSchedule epochSchedule;

    void copyFrom(Slot slot) {
        position = slot.position;
        timeMs = slot.timeMs;
        times.copyFrom(slot.times);
        hasPendingWork = slot.hasPendingWork;
        executionNs = slot.hasEffect ? slot.executionNs : executionNs;
        totalExecutionNs += slot.hasEffect ? slot.executionNs : 0;
        nextDeadlineMs = slot.nextDeadlineMs;
        depositCursor = slot.depositCursor;
        memoryBytes = slot.memoryBytes;
        epochSchedule = slot.epochSchedule;
    }

    public long getPosition() {
        return position;
    }

    public long getTimeMs() {
        return timeMs;
    }

    /** Returns an object that later entries update. Do not change it. */
    public EngineTimes getTimes() {
        return times;
    }

    public boolean hasPendingWork() {
        return hasPendingWork;
    }

    /** Returns how long the last entry that took effect ran. */
    public long getExecutionNs() {
        return executionNs;
    }

    /** Returns how long all entries that took effect ran. */
    public long getTotalExecutionNs() {
        return totalExecutionNs;
    }

    public long getNextDeadlineMs() {
        return nextDeadlineMs;
    }

    /** See {@link Engine#getMemoryBytes}. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    public long getDepositCursor() {
        return depositCursor;
    }

    /** Returns the first scheduled epoch end after {@code afterMs}, or {@link Engine#NO_DEADLINE} without an engine. */
    public long getNextEpochEndMs(long afterMs) {
        return epochSchedule == null ? Engine.NO_DEADLINE : epochSchedule.getNextEndMs(afterMs);
    }
}
