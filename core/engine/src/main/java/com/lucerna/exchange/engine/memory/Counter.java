package com.lucerna.exchange.engine.memory;

/** A count to which all workers may add between {@link Store#beginConcurrentUse} and its end. Until then it keeps its earlier value. */
public final class Counter {
    /** Each worker has a pair of cache lines to itself. */
    private static final int DELTA_STRIDE = 16;

    private final long[] deltas = new long[getDeltaIndex(WorkerPool.MAX_WORKER_COUNT)];
    private int value;

    boolean isConcurrent;

    public Counter(Store store) {
        store.addCounter(this);
    }

    public int getValue() {
        return value;
    }

    public void addAmount(int amount) {
        if (isConcurrent) {
            deltas[getDeltaIndex(WorkerPool.getWorkerIndex())] += amount;
        } else {
            value += amount;
        }
    }

    void endConcurrentUse(int workerCount) {
        isConcurrent = false;
        for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
            if (deltas[getDeltaIndex(workerIndex)] != 0) {
                value += (int) deltas[getDeltaIndex(workerIndex)];
                deltas[getDeltaIndex(workerIndex)] = 0;
            }
        }
    }

    private static int getDeltaIndex(int workerIndex) {
        return (workerIndex + 1) * DELTA_STRIDE;
    }
}
