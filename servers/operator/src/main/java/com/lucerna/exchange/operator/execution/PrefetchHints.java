package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Shows the idle engine the batches that it may not execute yet, so that their cache misses overlap
 * that wait. Prefetching changes no state: a hint may be lost, or name an entry that is never committed.
 */
public final class PrefetchHints {
    private static final int CAPACITY_BYTES = 128 << 10;
    /** A longer tail of uncommitted entries is a catch-up, in which the engine is not idle. */
    private static final int MAX_HINTED_ENTRY_COUNT = 64;

    private static final int MESSAGE_TYPE = 1;

    /** Each message is an int64 log index and a batch's inputs. */
    private final RingBuffer ring = new OneToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));

    /** The consensus agent's end. */
    public final class Writer {
        private final RaftLog log;
        private final LogReader reader;
        private final LogEntry entry = new LogEntry();
        private long hintedIndex;

        public Writer(RaftLog log) {
            this.log = log;
            reader = log.openReader();
        }

        /** Passes on the new entries after {@code submittedIndex}. */
        public void writeHints(long submittedIndex) {
            long lastIndex = log.getLastIndex();
            long firstIndex = Math.max(Math.max(hintedIndex, submittedIndex), log.getBaseIndex()) + 1;
            hintedIndex = lastIndex;
            if (lastIndex - submittedIndex > MAX_HINTED_ENTRY_COUNT) {
                return;
            }
            for (long index = firstIndex; index <= lastIndex && reader.tryRead(index); index++) {
                if (reader.getType() == EntryType.APPLICATION
                        && entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength())
                                        .getKind()
                                == EntryKind.BATCH) {
                    writeHint(index);
                }
            }
        }

        private void writeHint(long index) {
            int length = Long.BYTES + entry.getPayloadLength();
            int offset = length <= ring.maxMsgLength() ? ring.tryClaim(MESSAGE_TYPE, length) : 0;
            if (offset > 0) {
                ring.buffer().putLong(offset, index);
                ring.buffer()
                        .putBytes(
                                offset + Long.BYTES,
                                entry.getBuffer(),
                                entry.getPayloadOffset(),
                                entry.getPayloadLength());
                ring.commit(offset);
            }
        }
    }

    /** The engine agent's end. */
    final class Reader {
        @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use.
        private final MessageHandler handler = (_, buffer, offset, length) -> prefetchBatch(buffer, offset, length);

        private @Nullable Engine engine;
        private long executedIndex;

        /** Takes one hint, if there is any, and ignores it unless it is ahead of {@code lastExecutedIndex}. */
        int readHint(Engine target, long lastExecutedIndex) {
            engine = target;
            executedIndex = lastExecutedIndex;
            int hintCount = ring.read(handler, 1);
            engine = null;
            return hintCount;
        }

        private void prefetchBatch(DirectBuffer buffer, int offset, int length) {
            if (engine != null && buffer.getLong(offset) > executedIndex) {
                engine.prefetchBatches(buffer, offset + Long.BYTES, length - Long.BYTES);
            }
        }
    }
}
