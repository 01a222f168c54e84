package com.lucerna.exchange.engine;

import java.util.List;
import org.agrona.MutableDirectBuffer;

/**
 * The engine's state at one batch boundary. One thread at a time, usually not the matching thread, walks it while the
 * engine goes on. The chunks are canonical: equal states give equal bytes, whatever the memory layout and whether the
 * engine was restored or replayed. Until {@link #close()} the engine copies what it overwrites.
 */
public interface FrozenState extends AutoCloseable {
    /** The upper bound of a chunk's length in bytes. */
    int MAX_CHUNK_LENGTH = 1 << 20;

    /**
     * Encodes the next chunk, in a few milliseconds. The first chunk of a table also sorts that table, which takes
     * time in proportion to its size.
     *
     * @param target must be expandable or have {@link #MAX_CHUNK_LENGTH} bytes of space at {@code offset}
     * @return the chunk's length in bytes, or 0 after the last chunk
     */
    int encodeNextChunk(MutableDirectBuffer target, int offset);

    /** Returns roughly the number of records that the walk will encode. */
    default long getRecordCount() {
        return 0;
    }

    /** Sorts or encodes ahead of the walk, with the same result, and returns 0 if there was no such work. Any threads may call it. */
    default int runSharedTask() {
        return 0;
    }

    /** Returns the accounts with a withdrawal that the walk has passed since the last call, by ascending account id. */
    List<StateAudit.WithdrawalTotal> drainWithdrawalTotals();

    /**
     * Returns the totals that the walk accumulated.
     *
     * @throws IllegalStateException until {@link #encodeNextChunk} has returned 0
     */
    StateAudit getAudit();

    /**
     * Returns the int32 id, int32 owner id and int64 equity of every account, little endian, by ascending id, with 256 accounts in each array but the
     * last. It is empty before rules version 5, and valid once {@link #encodeNextChunk} has returned 0.
     */
    default List<byte[]> getEquityPages() {
        return List.of();
    }

    /** Ends copy-on-write; it may come before the last chunk. Idempotent. */
    @Override
    void close();
}
