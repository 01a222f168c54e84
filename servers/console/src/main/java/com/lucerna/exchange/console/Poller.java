package com.lucerna.exchange.console;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one source on its own thread, so that a blocked source delays no other, and keeps the last value. */
final class Poller<T> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Poller.class);

    private final Thread thread;
    private volatile @Nullable Reading<T> reading;
    private volatile boolean isClosed;

    /** Starts reading. {@code cleanup} runs on the same thread, after the last read. */
    Poller(String name, Duration interval, Supplier<T> source, Runnable cleanup) {
        thread = Thread.ofPlatform().name("console-" + name).daemon().start(() -> {
            try {
                pollUntilClosed(name, interval, source);
            } catch (InterruptedException _) {
                // Only close() interrupts this thread.
            } finally {
                cleanup.run();
            }
        });
    }

    Poller(String name, Duration interval, Supplier<T> source) {
        this(name, interval, source, () -> {});
    }

    private void pollUntilClosed(String name, Duration interval, Supplier<T> source) throws InterruptedException {
        boolean isFailing = false;
        while (!isClosed) {
            long startNs = System.nanoTime();
            try {
                reading = new Reading<>(source.get());
                isFailing = false;
            } catch (RuntimeException exception) {
                if (!isFailing && !isClosed) {
                    LOGGER.warn("the console cannot read source={}: {}", name, exception.toString());
                }
                isFailing = true;
            }
            Thread.sleep(interval.minusNanos(System.nanoTime() - startNs));
        }
    }

    /** Returns the last successful reading. */
    Optional<Reading<T>> findReading() {
        return Optional.ofNullable(reading);
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }
}
