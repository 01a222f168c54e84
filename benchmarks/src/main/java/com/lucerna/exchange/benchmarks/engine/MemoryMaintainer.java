package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Calls {@link Engine#maintainMemory()} on a thread of its own, as an operator does. */
final class MemoryMaintainer {
    private MemoryMaintainer() {}

    /** Runs {@code task} on this thread while the engine's memory is maintained. */
    static void runMaintained(Engine engine, Runnable task) {
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            Runnable maintenance = () -> {
                while (engine.maintainMemory() > 0) {
                    Thread.onSpinWait();
                }
            };
            var _ = executor.scheduleWithFixedDelay(maintenance, 0, 1, TimeUnit.MILLISECONDS);
            task.run();
        }
    }
}
