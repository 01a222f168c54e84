package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.OutputHasher;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesEncoder;
import com.lucerna.exchange.replication.link.DataFrameBuilder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.TermHistory;
import com.lucerna.exchange.transport.Link;

/** One stream of verified entries to the leader of a standby cluster, each with the output hash expected after it. */
final class LogExport implements AutoCloseable {
    private static final long NO_INDEX = -1;
    private static final int MAX_ENTRIES_PER_CYCLE = 1024;
    private static final int MAX_BYTES_PER_CYCLE = 64 << 10;
    /** A standby that has caught up syncs once for each frame, on disks that it may share with this cluster. */
    private static final long LIVE_INTERVAL_NS = 5_000_000;

    private final long streamId;
    private final RaftLog log;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final LogReader reader;
    private final LogEntry entry = new LogEntry();
    private final DataFrameBuilder<ExportedEntriesEncoder> frame = new DataFrameBuilder<>(new ExportedEntriesEncoder());
    private long nextPosition;
    private long nextIndex = NO_INDEX;
    /** Whether {@link #nextIndex} is still an upper bound of the index that holds {@link #nextPosition}. */
    private boolean isSeekingBackward = true;

    private long sentBytes;
    private long byteLimit;
    private boolean isPruned;
    private boolean isCaughtUp;
    private long lastSendNs;

    LogExport(long streamId, long fromPosition, RaftLog log, Replica replica) {
        this.streamId = streamId;
        this.nextPosition = fromPosition;
        this.log = log;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        reader = log.openReader();
        frame.getEncoder().streamId(streamId);
    }

    long getStreamId() {
        return streamId;
    }

    void setByteLimit(long limit) {
        byteLimit = limit;
    }

    /** Sends a bounded run of entries, and returns the number of entries read. */
    int sendEntries(Link link, long nowNs, boolean isUrgent) {
        if (isPruned
                || nextPosition > progress.getVerifiedPosition()
                || (isCaughtUp && !isUrgent && nowNs - lastSendNs < LIVE_INTERVAL_NS)) {
            return 0;
        }
        if (nextIndex == NO_INDEX) {
            // Each application entry has the next position, so only Raft's own entries make this too high.
            nextIndex = progress.getVerifiedIndex() - (progress.getVerifiedPosition() - nextPosition);
        }
        long cycleLimit = Math.min(byteLimit, sentBytes + MAX_BYTES_PER_CYCLE);
        int readCount = 0;
        while (readCount < MAX_ENTRIES_PER_CYCLE
                && sentBytes < cycleLimit
                && nextIndex <= progress.getVerifiedIndex()) {
            isPruned = isPruned || nextIndex <= log.getBaseIndex();
            if (isPruned || !reader.tryRead(nextIndex) || isUnwitnessedCommit()) {
                break;
            }
            visitEntry();
            readCount++;
        }
        isCaughtUp = nextIndex > progress.getVerifiedIndex();
        lastSendNs = nowNs;
        if (isPruned || !frame.isEmpty()) {
            TermHistory terms = replica.getSubmittedState().getTermHistory();
            frame.getEncoder()
                    .isPruned(FrameWriter.toFlag(isPruned))
                    .minTimeMs(isPruned ? terms.getMinTimeMs(nextPosition) : 0)
                    .termStartPosition(isPruned ? terms.getStartPosition(nextPosition) : 0);
            frame.sendFrame(link);
        }
        return readCount;
    }

    /** Green trades once it has COMMIT, so this cluster must no longer be able to lose that entry and abort. */
    private boolean isUnwitnessedCommit() {
        return !controlEntries.isWitnessed(nextIndex)
                && reader.getType() == EntryType.APPLICATION
                && entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength())
                                .getKind()
                        == EntryKind.COMMIT
                && entry.getPosition() == nextPosition;
    }

    private void visitEntry() {
        if (reader.getType() != EntryType.APPLICATION) {
            nextIndex += isSeekingBackward ? -1 : 1;
            return;
        }
        long position = entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength())
                .getPosition();
        if (position > nextPosition) {
            // Going forward, a jump means that this cluster itself started from a snapshot beyond the position.
            isPruned = !isSeekingBackward;
            nextIndex -= position - nextPosition;
            return;
        }
        isSeekingBackward = false;
        if (position == nextPosition) {
            frame.appendInt(reader.getLength());
            int copyOffset = frame.appendBytes(reader.getBuffer(), reader.getOffset(), reader.getLength());
            LogEntry.putExpectedHashPrefix(
                    frame.getBuffer(), copyOffset, hasher.getHistory().getHashPrefix(nextIndex));
            sentBytes += reader.getLength();
            nextPosition++;
        }
        nextIndex++;
    }

    @Override
    public void close() {
        reader.close();
    }
}
