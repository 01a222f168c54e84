package com.lucerna.exchange.replication.snapshot;

import java.util.function.IntSupplier;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** Threads that take the page faults of a restore or an offline replay. They change no state. */
public final class MemoryMaintainer implements AutoCloseable {
    private volatile boolean isClosed;

    /** Starts {@code threadCount} threads; {@code maintenance} is the {@code maintainMemory} of an engine or restorer. */
    public MemoryMaintainer(IntSupplier maintenance, int threadCount) {
        for (int i = 0; i < threadCount; i++) {
            Thread.ofPlatform().name("memory-maintainer").daemon().start(() -> {
                var idleStrategy = new SleepingMillisIdleStrategy(1);
                while (!isClosed) {
                    idleStrategy.idle(maintenance.getAsInt());
                }
            });
        }
    }

    /** Does not wait for the threads: a call in progress keeps the memory mapped by itself. */
    @Override
    public void close() {
        isClosed = true;
    }
}
