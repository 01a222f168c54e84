package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.replication.state.LogEntry;

/** Consecutive input positions, with the log times of the first and the last. */
public record LogRange(long firstPosition, long firstTimeMs, long lastPosition, long lastTimeMs) {
    static LogRange ofEntry(LogEntry entry) {
        return new LogRange(entry.getPosition(), entry.getTimeMs(), entry.getPosition(), entry.getTimeMs());
    }

    LogRange extendTo(LogRange later) {
        return new LogRange(firstPosition, firstTimeMs, later.lastPosition, later.lastTimeMs);
    }

    /** Returns whether these entries continue, or end at, the state at {@code position}. */
    public boolean isContinuationOf(long position) {
        return position >= firstPosition - 1 && position <= lastPosition;
    }
}
