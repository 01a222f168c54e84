package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.WorkerPool;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells the workers how far the others have come with the commands that an ordered access waits for. A wait is only ever for earlier
 * commands, so the earliest one always proceeds.
 */
public final class CommandProgress {
    /** The commands that can trade. */
    public static final int TAKERS = 0;
    /** The other commands that can touch an ordered account or the step budget. */
    public static final int ORDERED = 1;

    /** Each signal has a pair of cache lines to itself. */
    private static final int STRIDE = 16;

    private final WorkerPool pool;
    /** The value is a window's number and the index of the worker's next command of that class. */
    private final AtomicLongArray signals;

    public CommandProgress(WorkerPool pool, int workerCount) {
        this.pool = pool;
        signals = new AtomicLongArray(getSignalIndex(workerCount, TAKERS));
    }

    /** Declares that the worker has completed its commands of one class below {@code commandIndex}. */
    public void publishProgress(int workerIndex, int commandClass, long windowNumber, int commandIndex) {
        signals.setRelease(getSignalIndex(workerIndex, commandClass), packProgress(windowNumber, commandIndex));
    }

    /** Waits for that declaration, and returns the highest {@code commandIndex} that it has seen. */
    public int awaitProgress(int workerIndex, int commandClass, long windowNumber, int commandIndex) {
        long progress;
        for (int spinCount = 0;
                (progress = signals.getAcquire(getSignalIndex(workerIndex, commandClass)))
                        < packProgress(windowNumber, commandIndex);
                spinCount++) {
            pool.pauseWait(spinCount);
        }
        return (char) progress;
    }

    private static long packProgress(long windowNumber, int commandIndex) {
        return windowNumber << Short.SIZE | commandIndex;
    }

    private static int getSignalIndex(int workerIndex, int commandClass) {
        return (2 * workerIndex + commandClass + 1) * STRIDE;
    }
}
