package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Recorded batches, so that a timed run executes the engine alone. */
final class BatchLog {
    private static final int SEGMENT_BYTES = 16 << 20;

    private record Batch(long position, long timeMs, int commandCount, DirectBuffer segment, int offset, int length) {}

    private final List<Batch> batches = new ArrayList<>();
    private UnsafeBuffer segment = new UnsafeBuffer(new byte[0]);
    private int segmentLength;

    void appendBatch(long position, long timeMs, int commandCount, DirectBuffer inputs, int length) {
        if (segmentLength + length > segment.capacity()) {
            segment = new UnsafeBuffer(new byte[Math.max(SEGMENT_BYTES, length)]);
            segmentLength = 0;
        }
        segment.putBytes(segmentLength, inputs, 0, length);
        batches.add(new Batch(position, timeMs, commandCount, segment, segmentLength, length));
        segmentLength += length;
    }

    int getBatchCount() {
        return batches.size();
    }

    int getCommandCount(int batchIndex) {
        return batches.get(batchIndex).commandCount();
    }

    Iterator<EngineRunner.Batch> copyBatches() {
        return batches.stream()
                .map(batch -> {
                    byte[] inputs = new byte[batch.length()];
                    batch.segment().getBytes(batch.offset(), inputs);
                    return new EngineRunner.Batch(batch.position(), batch.timeMs(), inputs);
                })
                .iterator();
    }

    /** Replaces the content of {@code output} with the batch's outputs. */
    void executeBatch(int batchIndex, Engine engine, OutputBuffer output) {
        Batch batch = batches.get(batchIndex);
        output.clear();
        engine.execute(batch.position(), batch.timeMs(), batch.segment(), batch.offset(), batch.length(), output);
    }
}
