package com.lucerna.exchange.engine.memory;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task on several workers at once. The thread that calls {@link #runPhase} is worker 0. What it wrote before the call is
 * visible to all workers, and what they wrote is visible to it afterwards.
 */
public final class WorkerPool implements AutoCloseable {
    public static final int MAX_WORKER_COUNT = 16;

    /** A wait yields the CPU after this many spins, because the awaited thread may need it. */
    private static final int SPINS_BEFORE_YIELD = 2_000;
    /** An idle worker parks after about half a millisecond. */
    private static final int SPINS_BEFORE_PARK = SPINS_BEFORE_YIELD + 1_000;
    /** Each signal has a pair of cache lines to itself. */
    private static final int SIGNAL_STRIDE = 16;

    private final WorkerThread[] threads;
    /** The number of the last phase that began, and then for each further worker the last that it ended. */
    private final AtomicLongArray phaseNumbers;

    private IntConsumer task = _ -> {};
    private volatile @Nullable Throwable failure;
    private volatile boolean isClosed;

    private final class WorkerThread extends Thread {
        final int workerIndex;
        volatile boolean isParked;

        WorkerThread(int workerIndex) {
            super("engine-worker-" + workerIndex);
            this.workerIndex = workerIndex;
            setDaemon(true);
        }

        @Override
        public void run() {
            for (long number = 1; awaitPhase(number); number++) {
                runTask(workerIndex);
                phaseNumbers.setRelease(getSignalIndex(workerIndex), number);
            }
        }

        /** Returns false if the pool is closed. */
        private boolean awaitPhase(long number) {
            for (int spinCount = 0; phaseNumbers.get(getSignalIndex(0)) < number; spinCount++) {
                if (isClosed) {
                    return false;
                } else if (spinCount < SPINS_BEFORE_PARK) {
                    pauseSpin(spinCount);
                } else if (isParked) {
                    LockSupport.park();
                } else {
                    // The loop reads the number again, so either it sees the new phase or runPhase sees the flag.
                    isParked = true;
                }
            }
            if (isParked) {
                isParked = false;
            }
            return true;
        }
    }

    public WorkerPool(int workerCount) {
        if (workerCount < 1 || workerCount > MAX_WORKER_COUNT) {
            throw new IllegalArgumentException("workerCount=" + workerCount + " is not from 1 to " + MAX_WORKER_COUNT);
        }
        phaseNumbers = new AtomicLongArray(getSignalIndex(workerCount));
        threads = new WorkerThread[workerCount - 1];
        Arrays.setAll(threads, i -> new WorkerThread(i + 1));
        for (WorkerThread thread : threads) {
            thread.start();
        }
    }

    /** Returns the calling thread's index, which is 0 for every thread that no pool has started. */
    public static int getWorkerIndex() {
        return Thread.currentThread() instanceof WorkerThread thread ? thread.workerIndex : 0;
    }

    /** Returns a monotonic time. It may select only how work is scheduled, which affects no result. */
    public static long readClockNs() {
        return System.nanoTime();
    }

    /** Calls {@code phaseTask} with each worker's index on that worker. It returns or throws only after all calls have ended. */
    public void runPhase(IntConsumer phaseTask) {
        task = phaseTask;
        long number = phaseNumbers.incrementAndGet(getSignalIndex(0));
        for (WorkerThread thread : threads) {
            if (thread.isParked) {
                LockSupport.unpark(thread);
            }
        }
        runTask(0);
        for (int workerIndex = 1; workerIndex <= threads.length; workerIndex++) {
            for (int spinCount = 0; phaseNumbers.getAcquire(getSignalIndex(workerIndex)) < number; spinCount++) {
                pauseSpin(spinCount);
            }
        }
        checkFailure();
    }

    /** Must be the body of each loop in which a task waits for another. It throws if a task has failed. */
    public void pauseWait(int spinCount) {
        if (spinCount >= SPINS_BEFORE_YIELD) {
            checkFailure();
        }
        pauseSpin(spinCount);
    }

    /** Lets the threads end. It must not overlap a phase. */
    @Override
    public void close() {
        isClosed = true;
        for (WorkerThread thread : threads) {
            LockSupport.unpark(thread);
        }
    }

    private void runTask(int workerIndex) {
        try {
            task.accept(workerIndex);
        } catch (Throwable e) {
            recordFailure(e);
        }
    }

    private synchronized void recordFailure(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    private void checkFailure() {
        if (failure != null) {
            throw new IllegalStateException("a worker has failed", failure);
        }
    }

    private static void pauseSpin(int spinCount) {
        if (Integer.compareUnsigned(spinCount, SPINS_BEFORE_YIELD) < 0) {
            Thread.onSpinWait();
        } else {
            yieldCpu();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private static void yieldCpu() {
        Thread.yield();
    }

    private static int getSignalIndex(int workerIndex) {
        return (workerIndex + 1) * SIGNAL_STRIDE;
    }
}
