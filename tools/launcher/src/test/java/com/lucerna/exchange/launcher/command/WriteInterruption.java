package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.DiskWriteHook;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;

/** Interrupts a command before one of its file changes. */
public final class WriteInterruption implements DiskWriteHook {
    private static final ScopedValue<AtomicInteger> REMAINING_COUNT = ScopedValue.newInstance();

    /** Lets {@code command} change {@code changeCount} files, and returns whether it attempted more. */
    static boolean runUntilInterrupted(int changeCount, Runnable command) {
        try {
            ScopedValue.where(REMAINING_COUNT, new AtomicInteger(changeCount)).run(command);
            return false;
        } catch (CancellationException _) {
            return true;
        }
    }

    @Override
    public void prepareWrite() {}

    @Override
    public void prepareFileChange(Path file) {
        // To save time, one bundle in the middle of the loop stands for all.
        boolean isCounted = !file.toString().endsWith(".bundle") || file.endsWith("gateway-0.bundle");
        if (isCounted && REMAINING_COUNT.isBound() && REMAINING_COUNT.get().getAndDecrement() <= 0) {
            throw new CancellationException();
        }
    }
}
