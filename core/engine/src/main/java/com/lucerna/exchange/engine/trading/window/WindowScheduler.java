package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.SerialReason;
import com.lucerna.exchange.engine.WindowStatistics;
import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.WorkerPool;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.trading.BatchExecutor;
import com.lucerna.exchange.engine.trading.BatchSteps;
import org.jspecify.annotations.Nullable;

/** Divides a list of batches into parallel windows and serial runs. No choice here affects a result. */
public final class WindowScheduler {
    /** Fewer commands do not repay the barriers of a window. */
    private static final int MIN_COMMAND_COUNT = 192;

    /** About that many commands. */
    private static final int MIN_WINDOW_BYTES = 8 << 10;

    private static final int MAX_WINDOW_BYTES = 320 << 10;
    /** About 128 commands. */
    private static final int PREFETCH_BYTES = 6 << 10;
    /** The governor is asked again after a serial run of this length. */
    private static final int SERIAL_RUN_BYTES = 32 << 10;

    public final WindowStatistics statistics = new WindowStatistics();

    private final BatchExecutor batchExecutor;
    private final BatchSteps serialSteps;
    private final BacklogMeter backlog = new BacklogMeter();
    private final SpeedGovernor governor = new SpeedGovernor();

    private @Nullable WindowExecutor executor;
    private int threadCount = 1;
    private long lastWindowNumber;
    /** Follows the length of recent windows, because planning beyond a window's end is wasted. */
    private int targetBytes = MAX_WINDOW_BYTES;

    private boolean isForced;
    private long randomState;

    // The call in progress.
    private int nextIndex;
    private int prefetchedEnd;
    private long maxOutputLength;

    public WindowScheduler(ExchangeState state, BatchExecutor batchExecutor) {
        this.batchExecutor = batchExecutor;
        serialSteps = new BatchSteps(state, batchExecutor);
    }

    /** See {@link Engine#setThreadCount}. */
    public void setThreadCount(int threadCount) {
        if (threadCount < 1 || threadCount > WorkerPool.MAX_WORKER_COUNT) {
            throw new IllegalArgumentException(
                    "threadCount=" + threadCount + " is not from 1 to " + WorkerPool.MAX_WORKER_COUNT);
        }
        // A count of 1 leaves the workers parked, because an operator returns to its earlier count at each catch-up.
        if (executor != null && threadCount != 1 && threadCount != executor.window.workerCount) {
            stopWorkers();
        }
        this.threadCount = threadCount;
    }

    /** Ends the worker threads. The next window starts new ones. */
    public void stopWorkers() {
        if (executor != null) {
            lastWindowNumber = executor.window.number;
            executor.close();
            executor = null;
        }
    }

    /** An engine that never has a backlog starts no thread. */
    private WindowExecutor claimExecutor() {
        if (executor == null) {
            executor = new WindowExecutor(serialSteps, threadCount, lastWindowNumber);
        }
        return executor;
    }

    /** For tests: ignores the speed and the minimum length of windows. A {@code seed} other than 0 draws their lengths and assignments. */
    public void forceWindows(long seed) {
        isForced = true;
        randomState = seed;
    }

    /** See {@link Engine#executeBatches}. */
    public int executeBatches(BatchList batches, OutputBuffer output) {
        nextIndex = 0;
        prefetchedEnd = 0;

        maxOutputLength = (long) output.getLength() + BatchList.MAX_OUTPUT_BYTES;
        int batchCount = batches.getBatchCount();
        boolean isSustained = isForced || backlog.recordList(batches.getInputBytes(), WorkerPool.readClockNs());
        while (nextIndex < batchCount && output.getLength() < maxOutputLength) {
            SerialReason reason;
            if (threadCount == 1) {
                executeSerially(batches, batchCount, batchCount, SerialReason.ONE_THREAD, output);
            } else if (!isSustained) {
                executeSerially(batches, batchCount, batchCount, SerialReason.SHORT_LIST, output);
            } else if ((reason = claimExecutor().scanner.checkState()) != null) {
                executeSerially(batches, nextIndex + 1, batchCount, reason, output);
            } else if (!isForced && batches.getInputBytes() - batches.getInputOffset(nextIndex) < MIN_WINDOW_BYTES) {
                executeSerially(batches, batchCount, batchCount, SerialReason.SHORT_LIST, output);
            } else if (isForced || governor.allowsWindow()) {
                attemptWindow(claimExecutor(), batches, output);
            } else {
                measureSerialRun(batches, output);
            }
        }
        return nextIndex;
    }

    private void attemptWindow(WindowExecutor windows, BatchList batches, OutputBuffer output) {
        long startNs = WorkerPool.readClockNs();

        if (randomState != 0) {
            randomState = HashIndex.mixKey(randomState, 1) | 1;
            targetBytes = MAX_WINDOW_BYTES >> ((randomState >>> 1) % 14);
        }
        Window window = windows.window;
        int firstOffset = batches.getInputOffset(nextIndex);
        // The windows of the rest of the list have about equal lengths.
        int remainingBytes = batches.getInputBytes() - firstOffset;
        int windowCount = Math.max(1, Math.ceilDiv(remainingBytes, targetBytes));
        int selectedEnd = findEndIndex(batches, batches.getBatchCount(), remainingBytes / windowCount);
        windows.scanWindow(batches, nextIndex, selectedEnd, randomState);
        int endIndex = nextIndex + window.batchCount;
        if (isLongEnough(window)) {

            windows.planWindow();
            endIndex = nextIndex + window.batchCount;
            if (isLongEnough(window)) {
                windows.executeWindow(output, statistics);
                nextIndex = endIndex;
            } else {
                windows.discardWindow();
            }
        }
        boolean isShort = 2 * (endIndex - window.firstBatchIndex) < selectedEnd - window.firstBatchIndex;
        targetBytes =
                Math.clamp(isShort ? targetBytes * 3 / 4 : targetBytes * 5 / 4, 2 * MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        governor.recordWindow(batches.getInputOffset(nextIndex) - firstOffset, WorkerPool.readClockNs() - startNs);
        if (window.endReason != null) {
            executeSerially(batches, endIndex + 1, endIndex + 1, window.endReason, output);
        } else {
            executeSerially(batches, endIndex, endIndex, SerialReason.SHORT_LIST, output);
        }
    }

    private boolean isLongEnough(Window window) {
        return window.batchCount > 0 && (isForced || window.getCommandCount() >= MIN_COMMAND_COUNT);
    }

    private void measureSerialRun(BatchList batches, OutputBuffer output) {
        long startNs = WorkerPool.readClockNs();
        int firstOffset = batches.getInputOffset(nextIndex);
        int endIndex = findEndIndex(batches, batches.getBatchCount(), SERIAL_RUN_BYTES);
        executeSerially(batches, endIndex, endIndex, SerialReason.SPEED, output);
        governor.recordSerialRun(batches.getInputOffset(nextIndex) - firstOffset, WorkerPool.readClockNs() - startNs);
    }

    /** Executes the batches below {@code endIndex}, and prefetches for those below {@code prefetchEndIndex}. */
    private void executeSerially(
            BatchList batches, int endIndex, int prefetchEndIndex, SerialReason reason, OutputBuffer output) {
        long earlierCount = batchExecutor.getHandledCount();
        for (; nextIndex < endIndex && output.getLength() < maxOutputLength; nextIndex++) {
            int offset = batches.getInputOffset(nextIndex);
            if (nextIndex >= prefetchedEnd) {
                prefetchedEnd = findEndIndex(batches, prefetchEndIndex, PREFETCH_BYTES);
                if (prefetchedEnd > nextIndex + 1) {
                    batchExecutor.prefetchBatches(
                            batches.getInputs(), offset, batches.getInputOffset(prefetchedEnd) - offset);
                }
            }
            batchExecutor.executeBatch(
                    batches.getPosition(nextIndex),
                    batches.getTimeMs(nextIndex),
                    batches.getInputs(),
                    offset,
                    batches.getInputLength(nextIndex),
                    output);
            batches.setOutputEnd(nextIndex, output.getLength());
        }
        statistics.recordSerialCommands(reason, batchExecutor.getHandledCount() - earlierCount);
    }

    /** Returns the end of the next batches that have at most {@code maxBytes} together, but includes at least one. */
    private int findEndIndex(BatchList batches, int maxEndIndex, int maxBytes) {
        int endIndex = nextIndex + 1;
        while (endIndex < maxEndIndex
                && batches.getInputOffset(endIndex + 1) - batches.getInputOffset(nextIndex) <= maxBytes) {
            endIndex++;
        }
        return endIndex;
    }
}
