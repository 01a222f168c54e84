package com.lucerna.exchange.affinity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/** The calls of {@code sched(7)} that the JDK lacks. A thread id is the kernel's; 0 is the calling thread. */
final class SchedulerCalls {
    /** The length of a {@code cpu_set_t}, which holds 1,024 CPUs. */
    private static final int MASK_WORD_COUNT = 16;

    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

    // glibc has sched_setattr only from version 2.41. The numbers are those of x86-64.
    private static final long SCHED_SETATTR_NUMBER = 314;
    private static final long SCHED_GETATTR_NUMBER = 315;
    private static final MethodHandle SYSTEM_CALL =
            linkFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);

    private static final long IOPRIO_SET_NUMBER = 251;
    private static final long IOPRIO_WHO_PROCESS = 1;

    /** The best-effort class at level 4, which is what a thread with the default nice value has. */
    private static final long DEFAULT_IO_PRIORITY = 2 << 13 | 4;

    private static final MethodHandle INTEGER_SYSTEM_CALL =
            linkFunction("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    // The layout of the first version of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int FLAGS_OFFSET = 8;
    private static final int PRIORITY_OFFSET = 20;
    private static final int RUNTIME_OFFSET = 24;
    private static final int SCHED_FIFO = 1;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final int PRIO_PROCESS = 0;
    private static final MethodHandle SET_PRIORITY = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    private SchedulerCalls() {}

    /** Reads the id from {@code /proc}, because glibc has {@code gettid} only from version 2.30. */
    static int getThreadId() {
        try {
            return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the CPUs that a thread may run on, or none if it has ended. */
    static BitSet getAffinity(int threadId) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            invokeFunction(GET_AFFINITY, threadId, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /** Returns false if the thread has ended, or may use none of {@code cpus}. */
    static boolean setAffinity(int threadId, BitSet cpus) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
            return invokeFunction(SET_AFFINITY, threadId, mask.byteSize(), mask) == 0;
        }
    }

    /**
     * Sets the calling thread's time slice, which the threads that it starts do not inherit. Linux ignores the slice
     * before version 6.12. Returns false if the call is not permitted.
     */
    static boolean setTimeSlice(long sliceNs) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (invokeFunction(SYSTEM_CALL, SCHED_GETATTR_NUMBER, 0L, attributes, attributes.byteSize(), 0L) != 0) {
                return false;
            }
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNs);
            return invokeFunction(SYSTEM_CALL, SCHED_SETATTR_NUMBER, 0L, attributes, 0L, 0L) == 0;
        }
    }

    /**
     * Gives the calling thread the lowest real-time priority, which the threads that it starts do not inherit. Returns false
     * without {@code CAP_SYS_NICE} or an {@code RLIMIT_RTPRIO} of at least 1.
     *
     * <p>Its I/O keeps the default priority. It would otherwise have the real-time class, and the {@code mq-deadline} scheduler
     * dispatches no other request while one of that class is pending, for up to 10 s (journal/slowest-log.md).
     */
    static boolean setRealTimePriority() {
        if (invokeFunction(INTEGER_SYSTEM_CALL, IOPRIO_SET_NUMBER, IOPRIO_WHO_PROCESS, 0L, DEFAULT_IO_PRIORITY) != 0) {
            return false;
        }
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_FIFO);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_INT, PRIORITY_OFFSET, 1);
            return invokeFunction(SYSTEM_CALL, SCHED_SETATTR_NUMBER, 0L, attributes, 0L, 0L) == 0;
        }
    }

    /** Sets the nice value of the calling thread alone, as Linux defines this call. Returns false if it is higher already. */
    static boolean raiseNiceValue(int niceValue) {
        return invokeFunction(SET_PRIORITY, PRIO_PROCESS, 0, niceValue) == 0;
    }

    private static int invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a scheduler call failed: arguments=" + Arrays.toString(arguments), e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
