package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Runs the engine of its own class loader. It may use only the parts of the engine's API that the compared builds have. */
public final class LocalEngineRunner implements EngineRunner {
    /** The inputs of one call of the engine. Its outputs stay in the L2 cache. */
    private static final int LIST_BYTES = 32 << 10;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final BatchList list = new BatchList();
    private final OutputBuffer output = new OutputBuffer(BatchList.MAX_OUTPUT_BYTES);
    private final CRC32C checksum = new CRC32C();
    private @Nullable Engine engine;

    @Override
    public void startEngine(Start start) {
        Engines.warmUpCompiler();
        engine = Engines.createEngine(
                new Genesis(
                        start.exchangeId(), HexFormat.of().parseHex(start.adminPublicKeyHex()), start.epochLengthMs()),
                (_, _, _) -> true,
                start.rulesVersion());
    }

    @Override
    public Turn executeTurn(List<Batch> batches) {
        Engine runningEngine = Objects.requireNonNull(engine);
        // An operator faults its pages in on another thread.
        while (runningEngine.maintainMemory() > 0) {}
        long cpuNs = 0;
        long messageCount = 0;
        for (int firstIndex = 0; firstIndex < batches.size(); ) {
            list.clear();
            output.clear();
            for (int i = firstIndex; i < batches.size() && list.getInputBytes() < LIST_BYTES; i++) {
                Batch batch = batches.get(i);
                list.addBatch(
                        batch.position(), batch.timeMs(), new UnsafeBuffer(batch.inputs()), 0, batch.inputs().length);
            }
            long startNs = threads.getCurrentThreadCpuTime();
            firstIndex += runningEngine.executeBatches(list, output);
            cpuNs += threads.getCurrentThreadCpuTime() - startNs;
            checksum.update(output.getArray(), 0, output.getLength());
            messageCount += countResults();
        }
        return new Turn(cpuNs, messageCount, checksum.getValue());
    }

    private int countResults() {
        DirectBuffer records = output.getBuffer();
        int count = 0;
        for (int offset = 0; offset < output.getLength(); offset += OutputRecord.getRecordLength(records, offset)) {
            count += OutputRecord.getTemplateId(records, offset) == ResultDecoder.TEMPLATE_ID ? 1 : 0;
        }
        return count;
    }

    @Override
    public String finishRun() {
        try (Engine finishedEngine = Objects.requireNonNull(engine)) {
            return Snapshots.computeDigest(finishedEngine.freeze());
        }
    }
}
