package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes the committed records to a {@link JournalStateMachine}, which blocks and so runs on an executor, one call at a time. A
 * record is a list of byte arrays, split into log entries that each start with a byte of flags and the array's int32 length.
 * The log always retains the last record, so a replica learns from
 * it that its journal is old. Only the log's thread uses this class.
 */
final class RecordApplier {
    static final int FIRST_CHUNK_FLAG = 1;
    static final int LAST_CHUNK_FLAG = 2;
    static final int CHUNK_HEADER_BYTES = 1 + Integer.BYTES;

    /** A follower that lags by fewer entries catches up from the log. */
    private static final int RETAINED_ENTRY_COUNT = 64;

    /**
     * A follower that has copied the journal can continue only if the leader's base index has not changed during the copy. This
     * timeout bounds the log if a connected follower stores nothing.
     */
    private static final long PRUNE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long VERIFY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Raft does not notice a stalled write to the journal, because the log has no pending write meanwhile. */
    private static final long MIN_STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** Allows a large record a rate of 4 MB/s. */
    private static final long STALL_TIMEOUT_NS_PER_BYTE = 250;

    private final RaftNode raft;
    private final RaftLog log;
    private final LogReader reader;
    private final JournalStateMachine machine;
    private final Executor executor;
    private final LongPredicate hasFollowerBehind;
    private final List<ByteBuffer> record = new ArrayList<>();

    /** The index of the first chunk in {@link #record}, or 0 if that was pruned. */
    private long recordIndex;

    private long lastRecordIndex;
    private long readIndex;
    private long verifiedIndex;
    private long requiredSnapshotTerm;
    private boolean isIntact;
    private long taskStartNs;

    /** The start of the last copy or verification. Applied records must not postpone the next one. */
    private long checkStartNs = System.nanoTime() - VERIFY_INTERVAL_NS;

    private long stallTimeoutNs;
    private long lastPruneNs = System.nanoTime();

    /** The call in progress. Its result runs on the log's thread. */
    private @Nullable CompletableFuture<Runnable> task;

    /** {@code hasFollowerBehind} tells whether this replica leads a connected follower that lacks the entry at an index. */
    RecordApplier(
            RaftNode raft,
            RaftLog log,
            JournalStateMachine machine,
            LongPredicate hasFollowerBehind,
            Executor executor) {
        this.raft = raft;
        this.log = log;
        this.machine = machine;
        this.hasFollowerBehind = hasFollowerBehind;
        this.executor = executor;
        reader = log.openReader();
    }

    /** Returns the index up to which the journal is known to hold the records. */
    long getVerifiedIndex() {
        return verifiedIndex;
    }

    boolean isHealthy() {
        return isIntact && (task == null || System.nanoTime() - taskStartNs < stallTimeoutNs);
    }

    /** Applies the retained records again, which is harmless. */
    void replayLog() {
        readIndex = 0;
        recordIndex = 0;
        lastRecordIndex = 0;
        verifiedIndex = 0;
    }

    /** Sets the term of the entry at {@link RaftNode#getRequiredSnapshotIndex()}. */
    void setRequiredSnapshotTerm(long term) {
        requiredSnapshotTerm = term;
    }

    void applyRecords() {
        if (task != null) {
            if (!task.isDone()) {
                return;
            }
            task.join().run();
            task = null;
        }
        boolean isTimerDue = System.nanoTime() - checkStartNs >= VERIFY_INTERVAL_NS;
        if (raft.getRequiredSnapshotIndex() > 0 && raft.getLeaderId() != RaftNode.NO_NODE) {
            if (isTimerDue) {
                startCopy(raft.getRequiredSnapshotIndex(), requiredSnapshotTerm, raft.getLeaderId());
            }
            return;
        }
        if (readIndex < log.getBaseIndex()) {
            readIndex = log.getBaseIndex();
            recordIndex = 0;
        }
        while (task == null && readIndex < raft.getCommitIndex() && reader.tryRead(readIndex + 1)) {
            readIndex++;
            if (reader.getType() == EntryType.APPLICATION) {
                readChunk();
            }
        }
        if (task == null
                && readIndex >= raft.getCommitIndex()
                && (isTimerDue || (isIntact && readIndex > verifiedIndex))) {
            startVerification(readIndex, raft.getLeaderId());
        }
    }

    private void readChunk() {
        int flags = reader.getBuffer().getByte(reader.getOffset());
        if ((flags & FIRST_CHUNK_FLAG) != 0) {
            // This drops the chunks of a record whose leader failed before the last one.
            record.clear();
            recordIndex = readIndex;
        }
        if (recordIndex == 0) {
            return;
        }
        if (record.isEmpty() || !record.getLast().hasRemaining()) {
            record.add(ByteBuffer.allocate(reader.getBuffer().getInt(reader.getOffset() + 1)));
        }
        reader.getBuffer()
                .getBytes(
                        reader.getOffset() + CHUNK_HEADER_BYTES,
                        record.getLast(),
                        reader.getLength() - CHUNK_HEADER_BYTES);
        if ((flags & LAST_CHUNK_FLAG) != 0) {
            List<byte[]> content = record.stream().map(ByteBuffer::array).toList();
            record.clear();
            lastRecordIndex = recordIndex;
            startTask(() -> machine.applyRecord(content), isApplied -> isIntact &= isApplied);
            stallTimeoutNs += STALL_TIMEOUT_NS_PER_BYTE
                    * content.stream().mapToLong(array -> array.length).sum();
        }
    }

    private void startCopy(long snapshotIndex, long snapshotTerm, int leaderId) {
        isIntact = false;
        checkStartNs = System.nanoTime();
        startTask(() -> machine.copyJournal(leaderId), isCopied -> {
            if (isCopied) {
                raft.onSnapshotInstalled(snapshotIndex, snapshotTerm);
            }
        });
    }

    private void startVerification(long index, int leaderId) {
        checkStartNs = System.nanoTime();
        startTask(() -> machine.verifyOrRepair(leaderId), isVerified -> {
            isIntact = isVerified;
            if (!isVerified) {
                replayLog();
            } else if (readIndex == index) {
                verifiedIndex = index;
                pruneLog(lastRecordIndex - RETAINED_ENTRY_COUNT);
            }
        });
    }

    private void pruneLog(long index) {
        long nowNs = System.nanoTime();
        if (index > log.getBaseIndex() && (!hasFollowerBehind.test(index) || nowNs - lastPruneNs >= PRUNE_TIMEOUT_NS)) {
            log.prunePrefix(index);
            lastPruneNs = nowNs;
        }
    }

    private void startTask(BooleanSupplier call, Consumer<Boolean> resultHandler) {
        taskStartNs = System.nanoTime();
        stallTimeoutNs = MIN_STALL_TIMEOUT_NS;
        task = CompletableFuture.supplyAsync(
                () -> {
                    boolean result = call.getAsBoolean();
                    return () -> resultHandler.accept(result);
                },
                executor);
    }
}
