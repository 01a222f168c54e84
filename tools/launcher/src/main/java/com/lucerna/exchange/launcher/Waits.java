package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.UserInputException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Polls for a change in another process. */
public final class Waits {
    private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    /** The interval grows with the wait, because polling takes CPU time from the servers that are awaited. */
    private static final int WAIT_TIME_DIVISOR = 16;

    private Waits() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > timeout.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                return false;
            }
            LockSupport.parkNanos(Math.clamp(
                    (System.nanoTime() - startNs) / WAIT_TIME_DIVISOR, MIN_POLL_INTERVAL_NS, MAX_POLL_INTERVAL_NS));
        }
        return true;
    }

    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!pollUntil(timeout, condition)) {
            throw new UserInputException("timed out after " + timeout.toSeconds() + " s waiting until " + description);
        }
    }

    public static <T> T waitForValue(String description, Duration timeout, Supplier<Optional<T>> supplier) {
        List<T> values = new ArrayList<>();
        waitUntil(description, timeout, () -> supplier.get().map(values::add).orElse(false));
        return values.getFirst();
    }
}
