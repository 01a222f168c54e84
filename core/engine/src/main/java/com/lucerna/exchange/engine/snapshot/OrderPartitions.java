package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.state.EngineLimits;
import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;

/** Groups the indexes of the open orders by a small key, with a counting sort that each chunk's decoder runs by itself. */
final class OrderPartitions implements AutoCloseable {
    private final int keyLimit;
    private final List<ChunkRuns> chunks = new ArrayList<>();

    /** The indexes by chunk and key, followed by the same indexes by key alone. */
    private final Region region = new Region("order partitions", 2L * EngineLimits.MAX_KNOWN_ORDERS * Integer.BYTES);

    /** The indexes of one chunk, as one ascending run for each key. */
    final class ChunkRuns {
        private final long address;
        private final int[] runStarts = new int[keyLimit + 1];

        private ChunkRuns(int orderCount) {
            address = region.appendBytes((long) orderCount * Integer.BYTES);
        }

        /** Takes the key of each order from {@code firstIndex} on. Any one thread may call it. */
        void sortIndexes(int firstIndex, short[] keys) {
            for (short key : keys) {
                runStarts[key]++;
            }
            for (int key = 0; key < keyLimit; key++) {
                runStarts[key + 1] += runStarts[key];
            }
            for (int i = keys.length - 1; i >= 0; i--) {
                UnsafeApi.putInt(address + (long) --runStarts[keys[i]] * Integer.BYTES, firstIndex + i);
            }
        }

        private int getRunLength(int key) {
            return runStarts[key + 1] - runStarts[key];
        }
    }

    /** The orders with one key. Different partitions may be used by different threads. */
    final class Partition {
        final int key;
        final int orderCount;

        /** The number of orders with lower keys. */
        final int precedingCount;

        private final long address;

        private Partition(int key, int orderCount, int precedingCount) {
            this.key = key;
            this.orderCount = orderCount;
            this.precedingCount = precedingCount;
            address = region.appendBytes((long) orderCount * Integer.BYTES);
        }

        /** Must precede {@link #getOrderIndex}. */
        void collectIndexes() {
            long target = address;
            for (ChunkRuns chunk : chunks) {
                long runBytes = (long) chunk.getRunLength(key) * Integer.BYTES;
                UnsafeApi.copyMemory(chunk.address + (long) chunk.runStarts[key] * Integer.BYTES, target, runBytes);
                target += runBytes;
            }
        }

        /** Returns the table index of an order. It ascends with {@code ordinal}, which counts from 0. */
        int getOrderIndex(int ordinal) {
            return UnsafeApi.getInt(address + (long) ordinal * Integer.BYTES);
        }
    }

    /** Creates an empty set for keys from 0 to {@code keyLimit - 1}. */
    OrderPartitions(int keyLimit) {
        this.keyLimit = keyLimit;
    }

    ChunkRuns addChunk(int orderCount) {
        chunks.add(new ChunkRuns(orderCount));
        return chunks.getLast();
    }

    /** Returns the partitions that have an order, once the indexes of all chunks are sorted. */
    List<Partition> createPartitions() {
        int[] countByKey = new int[keyLimit];
        for (ChunkRuns chunk : chunks) {
            for (int key = 0; key < keyLimit; key++) {
                countByKey[key] += chunk.getRunLength(key);
            }
        }

        List<Partition> partitions = new ArrayList<>();
        for (int key = 0, precedingCount = 0; key < keyLimit; key++) {
            if (countByKey[key] > 0) {
                partitions.add(new Partition(key, countByKey[key], precedingCount));
                precedingCount += countByKey[key];
            }
        }
        return partitions;
    }

    @Override
    public void close() {
        region.close();
    }
}
