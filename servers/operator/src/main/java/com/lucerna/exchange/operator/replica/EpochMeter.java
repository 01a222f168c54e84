package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;

/** Measures the submitted entries of the present epoch and of the one before it. */
public final class EpochMeter {
    private long startTimeMs;
    private long startPosition;
    private long startIndex;
    private long entryBytes;
    private long previousEntryBytes;
    private long previousEntryCount;

    /** Starts an epoch after {@code state} at log index {@code index}, without a record of the one that ended there. */
    void startEpoch(ClusterState state, long index) {
        startIndex = index;
        startTimeMs = state.getTimeMs();
        startPosition = state.getPosition();
        entryBytes = 0;
    }

    void addEntry(int lengthBytes) {
        entryBytes += lengthBytes;
    }

    void endEpoch(ClusterState state, long index) {
        previousEntryBytes = entryBytes;
        previousEntryCount = state.getPosition() - startPosition;
        startEpoch(state, index);
    }

    public long getStartTimeMs() {
        return startTimeMs;
    }

    long getStartIndex() {
        return startIndex;
    }

    long getStartPosition() {
        return startPosition;
    }

    public long getEntryBytes() {
        return entryBytes;
    }

    /** Returns the mean size of the entries of both epochs, the last of which is at {@code position}. */
    long getMeanEntryBytes(long position) {
        long entryCount = previousEntryCount + position - startPosition;
        return Math.max(LogEntry.HEADER_BYTES, (previousEntryBytes + entryBytes) / Math.max(1, entryCount));
    }
}
