package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EpochSchedule;
import com.lucerna.exchange.operator.execution.Slot;
import org.jspecify.annotations.Nullable;

/** The consensus agent's copy of the engine's values after the last hashed entry. */
public final class EngineOutlook {
    private long position;
    private long timeMs;
    private boolean hasPendingWork;
    private int outputBytes;
    private long nextDeadlineMs = Engine.NO_DEADLINE;
    private long depositCursor;
    private @Nullable EpochSchedule epochSchedule;

    void copyFrom(Slot slot) {
        position = slot.position;
        timeMs = slot.timeMs;
        hasPendingWork = slot.hasPendingWork;
        outputBytes = slot.hasEffect ? slot.getOutput().getLength() : outputBytes;
        nextDeadlineMs = slot.nextDeadlineMs;
        depositCursor = slot.depositCursor;
        epochSchedule = slot.epochSchedule;
    }

    public long getPosition() {
        return position;
    }

    public long getTimeMs() {
        return timeMs;
    }

    public boolean hasPendingWork() {
        return hasPendingWork;
    }

    /** Returns the length of the outputs of the last entry that took effect. */
    public int getOutputBytes() {
        return outputBytes;
    }

    public long getNextDeadlineMs() {
        return nextDeadlineMs;
    }

    public long getDepositCursor() {
        return depositCursor;
    }

    /** Returns the first scheduled epoch end after {@code afterMs}, or {@link Engine#NO_DEADLINE} without an engine. */
    public long getNextEpochEndMs(long afterMs) {
        return epochSchedule == null ? Engine.NO_DEADLINE : epochSchedule.getNextEndMs(afterMs);
    }
}
