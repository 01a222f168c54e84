package com.lucerna.exchange.transport.local;

import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * Carries events, each a target, a code and bytes, from one thread to another in batches. A fixed number of batches
 * circulate. While the consumer holds all the others, the producer's batch grows, so a write never fails.
 */
final class EventChannel<T> {
    private static final int BATCH_COUNT = 16;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int INITIAL_BATCH_BYTES = 16 << 10;
    private static final int MAX_REUSED_BATCH_BYTES = 1 << 20;

    /** Receives an event on the consumer's thread. The buffer is valid only during the call. */
    interface Handler<T> {
        void onEvent(T target, int code, DirectBuffer buffer, int offset, int length);
    }

    private static final class Batch<T> {
        final List<T> targets = new ArrayList<>();
        final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(INITIAL_BATCH_BYTES);
        int length;
    }

    private final OneToOneConcurrentArrayQueue<Batch<T>> published = new OneToOneConcurrentArrayQueue<>(BATCH_COUNT);
    private final OneToOneConcurrentArrayQueue<Batch<T>> returned = new OneToOneConcurrentArrayQueue<>(BATCH_COUNT);
    private final Runnable wakeProducer;
    private final Runnable wakeConsumer;
    private volatile boolean isProducerWaiting;
    private Batch<T> open = new Batch<>();

    EventChannel(Runnable wakeProducer, Runnable wakeConsumer) {
        this.wakeProducer = wakeProducer;
        this.wakeConsumer = wakeConsumer;
        for (int index = 1; index < BATCH_COUNT; index++) {
            returned.add(new Batch<>());
        }
    }

    void writeEvent(T target, int code, DirectBuffer buffer, int offset, int length) {
        Batch<T> batch = open;
        batch.targets.add(target);
        batch.bytes.putInt(batch.length, code);
        batch.bytes.putInt(batch.length + Integer.BYTES, length);
        batch.bytes.putBytes(batch.length + HEADER_BYTES, buffer, offset, length);
        batch.length += HEADER_BYTES + length;
    }

    /** Passes on the written events if a batch is free. Otherwise the producer is woken once one is. */
    void publishEvents() {
        if (open.length == 0) {
            return;
        }
        Batch<T> next = returned.poll();
        if (next == null) {
            isProducerWaiting = true;
            next = returned.poll();
        }
        if (next != null) {
            published.add(open);
            open = next;
            wakeConsumer.run();
        }
    }

    int getUnpublishedBytes() {
        return open.length;
    }

    /** Delivers the events that were published before the call, and returns their count. */
    int readEvents(Handler<T> handler) {
        int eventCount = 0;
        int batchCount = published.size();
        for (Batch<T> batch; batchCount-- > 0 && (batch = published.poll()) != null; ) {
            for (int index = 0, offset = 0; index < batch.targets.size(); index++, eventCount++) {
                int length = batch.bytes.getInt(offset + Integer.BYTES);
                handler.onEvent(
                        batch.targets.get(index),
                        batch.bytes.getInt(offset),
                        batch.bytes,
                        offset + HEADER_BYTES,
                        length);
                offset += HEADER_BYTES + length;
            }
            batch.targets.clear();
            batch.length = 0;
            returned.add(batch.bytes.capacity() > MAX_REUSED_BATCH_BYTES ? new Batch<>() : batch);
        }
        if (eventCount > 0) {
            // Orders the return of the batches before the load. The producer's stores and loads mirror these.
            VarHandle.fullFence();
            if (isProducerWaiting) {
                isProducerWaiting = false;
                wakeProducer.run();
            }
        }
        return eventCount;
    }
}
