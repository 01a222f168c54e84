package com.lucerna.exchange.replay;

import com.lucerna.exchange.operator.execution.EngineStallDetector;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Runs a replay that may contain an input on which the engine loops. Such a replay keeps a daemon thread and its memory until the process ends. */
final class StallWatchdog {
    private static final long POLL_INTERVAL_MS = 20;

    private StallWatchdog() {}

    /**
     * Returns what {@code replay} throws, or a description of its stall. {@code replay} passes each entry's position to its argument
     * before the engine executes it, and {@link EngineStallDetector#IDLE} afterwards.
     */
    static Optional<Throwable> runReplay(Consumer<LongConsumer> replay) {
        var executingPosition = new AtomicLong(EngineStallDetector.IDLE);
        var task = new FutureTask<>(() -> replay.accept(executingPosition::set), true);
        Thread.ofPlatform().name("engine").daemon().start(task);
        var stallDetector = new EngineStallDetector();
        while (!task.isDone()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
            long position = executingPosition.get();
            stallDetector.recordSample(position, position, System.nanoTime());
            if (stallDetector.isStalled()) {
                task.cancel(/* mayInterruptIfRunning= */ false);
                return Optional.of(new IllegalStateException("the engine is stalled at position=" + position));
            }
        }
        return task.state() == Future.State.SUCCESS ? Optional.empty() : Optional.of(task.exceptionNow());
    }
}
