package com.lucerna.exchange.consensus;

import org.agrona.DirectBuffer;

/**
 * A cursor over a {@link RaftLog} with its own read-ahead, used on the log's thread. The getters describe the entry of
 * the last successful {@link #tryRead}. Its bytes are valid until the next {@code tryRead} on this reader or the next
 * call that changes the log.
 */
public interface LogReader extends AutoCloseable {
    /**
     * Moves to {@code index}, which must be in {@code (baseIndex, lastIndex]}, without blocking or allocating. A recent
     * entry, durable or not, is exposed without a copy. For an entry that is only on disk this starts an asynchronous
     * read of it and its successors and returns false; call again in a later duty cycle.
     */
    boolean tryRead(long index);

    long getTerm();

    EntryType getType();

    DirectBuffer getBuffer();

    int getOffset();

    int getLength();

    @Override
    void close();
}
