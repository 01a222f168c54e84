package com.lucerna.exchange.gateway.command;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;

/**
 * Four numbers in a mapped file, as two checksummed copies that are written in turn. One copy therefore stays valid when
 * the process ends inside a write. One thread writes at a time; any thread may read.
 */
final class MappedRecord {
    private static final int COPY_BYTES = 64;
    static final int BYTES = 2 * COPY_BYTES;

    private static final int VALUE_COUNT = 4;
    private static final int CHECKSUM_OFFSET = VALUE_COUNT * Long.BYTES;

    private final ByteBuffer buffer;
    private int copyOffset;

    MappedRecord(ByteBuffer file, int offset) {
        buffer = file.slice(offset, BYTES);
    }

    void writeValues(long first, long second, long third, long fourth) {
        copyOffset = COPY_BYTES - copyOffset;
        buffer.putLong(copyOffset, first)
                .putLong(copyOffset + Long.BYTES, second)
                .putLong(copyOffset + 2 * Long.BYTES, third)
                .putLong(copyOffset + 3 * Long.BYTES, fourth)
                .putLong(copyOffset + CHECKSUM_OFFSET, computeChecksum(first, second, third, fourth));
    }

    /** Returns the values of each valid copy. */
    List<long[]> readCopies() {
        return IntStream.of(0, COPY_BYTES)
                .mapToObj(offset -> IntStream.rangeClosed(0, VALUE_COUNT)
                        .mapToLong(index -> buffer.getLong(offset + index * Long.BYTES))
                        .toArray())
                .filter(copy -> copy[VALUE_COUNT] == computeChecksum(copy[0], copy[1], copy[2], copy[3]))
                .toList();
    }

    /** The bit above the hash makes a copy of zeros invalid. */
    private static long computeChecksum(long first, long second, long third, long fourth) {
        int hash = Hashing.hash(Hashing.hash(Hashing.hash(Hashing.hash(first) ^ second) ^ third) ^ fourth);
        return 1L << Integer.SIZE | Integer.toUnsignedLong(hash);
    }
}
