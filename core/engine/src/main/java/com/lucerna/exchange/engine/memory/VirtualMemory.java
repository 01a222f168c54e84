package com.lucerna.exchange.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The Linux calls that reserve, populate and release anonymous memory. */
final class VirtualMemory {
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x2 | 0x20 | 0x4000;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP =
            linkFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private VirtualMemory() {}

    /** Returns the address of {@code length} zero bytes, which take physical memory only once they are written. */
    static long reserveRange(long length) {
        long address;
        try {
            address = (long) MMAP.invokeExact(0L, length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("mmap failed: length=" + length, e);
        }
        if (address == MAP_FAILED) {
            throw new IllegalStateException("cannot reserve address space: length=" + length
                    + "; check ulimit -v and vm.overcommit_memory, and that unused engines are closed");
        }
        return address;
    }

    static void releaseRange(long address, long length) {
        int status;
        try {
            status = (int) MUNMAP.invokeExact(address, length);
        } catch (Throwable e) {
            throw new IllegalStateException("munmap failed: length=" + length, e);
        }
        if (status != 0) {
            throw new IllegalStateException("munmap failed: length=" + length + " status=" + status);
        }
    }

    static void adviseHugePages(long address, long length) {
        adviseRange(address, length, MADV_HUGEPAGE);
    }

    static void adviseSmallPages(long address, long length) {
        adviseRange(address, length, MADV_NOHUGEPAGE);
    }

    /** Faults the range in without changing its content, so another thread may write to it meanwhile. */
    static void populateRange(long address, long length) {
        adviseRange(address, length, MADV_POPULATE_WRITE);
    }

    /** Advice affects only speed, so the status of a kernel that lacks it is ignored. */
    private static void adviseRange(long address, long length, int advice) {
        try {
            var _ = (int) MADVISE.invokeExact(address, length, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed: length=" + length + " advice=" + advice, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
