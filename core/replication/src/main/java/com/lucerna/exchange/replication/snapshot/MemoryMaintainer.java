package com.lucerna.exchange.replication.snapshot;

import java.util.function.IntSupplier;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** Threads that take the page faults of an engine, and the shared tasks of a restore or a save. They change no result. */
public final class MemoryMaintainer implements AutoCloseable {
    private volatile boolean isClosed;

    /** Starts {@code threadCount} threads; {@code maintenance} returns 0 when it has no work. */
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
