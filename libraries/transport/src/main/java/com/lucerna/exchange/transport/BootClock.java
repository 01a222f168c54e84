package com.lucerna.exchange.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Linux's {@code CLOCK_BOOTTIME}. Unlike {@link System#nanoTime}, it advances while the machine is suspended. Thread-safe. */
public final class BootClock implements NanoClock {
    public static final BootClock INSTANCE = new BootClock();

    private static final int CLOCK_BOOTTIME = 7;

    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(/* allowHeapAccess= */ false));

    /** A {@code struct timespec}: seconds, then nanoseconds. */
    private static final ThreadLocal<MemorySegment> TIMESPEC =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

    private BootClock() {}

    @Override
    public long nanoTime() {
        MemorySegment timespec = TIMESPEC.get();
        int result;
        try {
            result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call clock_gettime", e);
        }
        if (result != 0) {
            throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned result=" + result);
        }
        return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0)) + timespec.getAtIndex(JAVA_LONG, 1);
    }
}
