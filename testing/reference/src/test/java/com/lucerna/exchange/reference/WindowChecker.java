package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.WindowStatistics;
import com.lucerna.exchange.engine.factory.EngineInspector;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers from another executor, and collects its batches. From time to time a production engine executes them in parallel windows of
 * random lengths and assignments, and must give the same outputs and, also while it is frozen, the state of serial execution.
 */
final class WindowChecker implements BatchExecutor {
    private final BatchExecutor delegate;
    private final ProductionExecutor serial = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ProductionExecutor parallel = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final SplittableRandom random;
    private final int threadCount;
    private final int maxListLength;
    private final BatchList batches = new BatchList();
    private final List<byte[]> expectedOutputs = new ArrayList<>();
    private final List<WindowStatistics> statistics = new ArrayList<>();

    private int listLength = 1;
    private FrozenState frozenState;
    private List<byte[]> frozenChunks = List.of();

    WindowChecker(BatchExecutor delegate, long seed, int maxListLength) {
        this.delegate = delegate;
        this.maxListLength = maxListLength;
        random = new SplittableRandom(seed);
        threadCount = random.nextInt(2, 5);
        configureEngine();
    }

    /** Returns the sum of a count over the engines that have executed the batches so far. */
    long sumStatistics(ToLongFunction<WindowStatistics> count) {
        return statistics.stream().mapToLong(count).sum();
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        byte[] expected = delegate.executeBatch(position, timeMs, inputs);
        serial.executeBatch(position, timeMs, inputs);
        batches.addBatch(position, timeMs, new UnsafeBuffer(inputs), 0, inputs.length);
        expectedOutputs.add(expected);
        if (batches.getBatchCount() >= listLength) {
            checkBatches();
        }
        return expected;
    }

    /** Executes the collected batches. It must end each history. */
    void checkBatches() {
        OutputBuffer output = new OutputBuffer(16);
        // An operator changes the count with its role.
        parallel.getEngine().setThreadCount(random.nextInt(8) == 0 ? random.nextInt(1, 5) : threadCount);
        assertThat(parallel.getEngine().executeBatches(batches, output)).isEqualTo(expectedOutputs.size());
        for (int i = 0, offset = 0; i < expectedOutputs.size(); offset = batches.getOutputEnd(i++)) {
            byte[] actual = Arrays.copyOfRange(output.getArray(), offset, batches.getOutputEnd(i));
            if (!Arrays.equals(expectedOutputs.get(i), actual)) {
                throw new AssertionError("windows at position=" + batches.getPosition(i)
                        + ComparingExecutor.describeDifference(expectedOutputs.get(i), actual));
            }
        }
        batches.clear();
        expectedOutputs.clear();
        listLength = random.nextInt(1, maxListLength + 1);
        EngineInspector.checkInvariants(parallel.getEngine());
        if (frozenState != null) {
            checkChunks(parallel.encodeChunks(frozenState), frozenChunks);
            frozenState = null;
        }
        frozenChunks = serial.encodeChunks(serial.getEngine().freeze());
        if (random.nextInt(8) == 0) {
            checkChunks(parallel.restoreFromSnapshot(), frozenChunks);
            configureEngine();
        } else if (random.nextBoolean()) {
            frozenState = parallel.getEngine().freeze();
        } else {
            checkChunks(parallel.encodeChunks(parallel.getEngine().freeze()), frozenChunks);
        }
    }

    private static void checkChunks(List<byte[]> actual, List<byte[]> expected) {
        if (!Arrays.deepEquals(actual.toArray(), expected.toArray())) {
            assertThat(ComparingExecutor.describeChunks(actual))
                    .as("the records after windows")
                    .isEqualTo(ComparingExecutor.describeChunks(expected));
            throw new AssertionError("the records after windows are equal, but their chunks are not");
        }
    }

    private void configureEngine() {
        EngineInspector.forceWindows(parallel.getEngine(), random.nextLong() | 1);
        statistics.add(parallel.getEngine().getWindowStatistics());
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        return delegate.answerQuery(accountId, query);
    }

    @Override
    public boolean hasPendingWork() {
        return delegate.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return delegate.getNextDeadlineMs();
    }

    @Override
    public int getMinRulesVersion() {
        return delegate.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        checkBatches();
        List.of(delegate, serial, parallel).forEach(executor -> executor.setRulesVersion(rulesVersion));
    }

    @Override
    public void close() {
        if (frozenState != null) {
            frozenState.close();
        }
        List.of(delegate, serial, parallel).forEach(BatchExecutor::close);
    }
}
