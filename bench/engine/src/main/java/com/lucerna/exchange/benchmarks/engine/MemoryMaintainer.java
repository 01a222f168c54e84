package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Calls {@link Engine#maintainMemory()} on a thread of its own, as an operator does. */
final class MemoryMaintainer {
    private MemoryMaintainer() {}

    /** Runs {@code task} on this thread while the engine's memory is maintained. */
    static void runMaintained(Engine engine, Runnable task) {
        runMaintained(engine::maintainMemory, 1, task);
    }

    static void runMaintained(IntSupplier maintainer, int threadCount, Runnable task) {
        try (ScheduledExecutorService executor = Executors.newScheduledThreadPool(threadCount)) {
            Runnable maintenance = () -> {
                while (maintainer.getAsInt() > 0) {
                    Thread.onSpinWait();
                }
            };
            for (int i = 0; i < threadCount; i++) {
                var _ = executor.scheduleWithFixedDelay(maintenance, 0, 1, TimeUnit.MILLISECONDS);
            }
            task.run();
        }
    }
}
