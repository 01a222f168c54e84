package com.lucerna.exchange.operator.sequencer;

import org.agrona.collections.LongArrayQueue;

/**
 * Measures the leader's backlog as the time that its entries wait for the engine and the hash. The wait for a disk or a follower is
 * no part of it, because fewer requests would not shorten that. Gateways derive their credit from it (journal/admission-credit.md).
 */
final class ExecutionWait {
    /** Pairs of an index and the time at which the entries through it became executable. The appender's capacity bounds it. */
    private final LongArrayQueue executableTimes = new LongArrayQueue(Long.MIN_VALUE);

    private long lastExecutableIndex;
    private long waitNs;

    void recordProgress(long executableIndex, long hashedIndex, long nowNs) {
        if (executableIndex > lastExecutableIndex) {
            lastExecutableIndex = executableIndex;
            executableTimes.addLong(executableIndex);
            executableTimes.addLong(nowNs);
        }
        while (!executableTimes.isEmpty() && executableTimes.peekLong() <= hashedIndex) {
            executableTimes.pollLong();
            waitNs = nowNs - executableTimes.pollLong();
        }
    }

    void reset() {
        executableTimes.clear();
        lastExecutableIndex = 0;
        waitNs = 0;
    }

    /** Returns the wait of the latest hashed entry. */
    long getWaitNs() {
        return waitNs;
    }
}
