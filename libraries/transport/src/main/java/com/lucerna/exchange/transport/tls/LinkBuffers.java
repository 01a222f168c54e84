package com.lucerna.exchange.transport.tls;

import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that the links of one network share. A link borrows a queue only while it has bytes left over, so an idle
 * connection holds no buffer, and the most recently returned queue, which is still in the CPU cache, is reused first.
 */
public final class LinkBuffers {
    /** The most bytes that one system call reads or writes. */
    public static final int TRANSFER_BYTES = 256 << 10;
    /** An upper bound of the size of one TLS record. */
    public static final int MAX_RECORD_BYTES = 17 << 10;

    private static final int INITIAL_QUEUE_BYTES = 2 << 10;
    private static final int MAX_POOLED_BYTES = 64 << 20;
    private static final int SCRATCH_BYTES = TRANSFER_BYTES + 2 * MAX_RECORD_BYTES;

    /** Scratch queues, each empty between two operations on links. */
    final ByteQueue ciphertextInput = new ByteQueue(SCRATCH_BYTES);

    public final ByteQueue plaintextInput = new ByteQueue(SCRATCH_BYTES);
    final ByteQueue ciphertextOutput = new ByteQueue(SCRATCH_BYTES);

    private final ArrayDeque<ByteQueue> pool = new ArrayDeque<>();
    private long pooledBytes;

    public ByteQueue acquireQueue() {
        ByteQueue queue = pool.pollLast();
        if (queue == null) {
            return new ByteQueue(INITIAL_QUEUE_BYTES);
        }
        pooledBytes -= queue.getCapacity();
        return queue;
    }

    /** Moves the content of a scratch queue to a borrowed queue, or returns null if there is none. */
    public @Nullable ByteQueue saveRemainder(ByteQueue scratch) {
        if (scratch.isEmpty()) {
            return null;
        }
        ByteQueue queue = acquireQueue();
        queue.moveFrom(scratch);
        return queue;
    }

    /** Copies {@code bytes} to a borrowed queue, or returns null if there are none. */
    public @Nullable ByteQueue saveBytes(byte[] bytes) {
        if (bytes.length == 0) {
            return null;
        }
        ByteQueue queue = acquireQueue();
        queue.appendBytes(new UnsafeBuffer(bytes), 0, bytes.length);
        return queue;
    }

    public void releaseQueue(@Nullable ByteQueue queue) {
        if (queue == null) {
            return;
        }
        if (pooledBytes + queue.getCapacity() > MAX_POOLED_BYTES) {
            queue.free();
        } else {
            queue.clear();
            pooledBytes += queue.getCapacity();
            pool.addLast(queue);
        }
    }
}
