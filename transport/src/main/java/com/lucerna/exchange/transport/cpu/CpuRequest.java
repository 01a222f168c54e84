package com.lucerna.exchange.transport.cpu;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** One thread's request for a CPU of its own, which {@link CpuPlacement} grants while the thread is busy. */
public final class CpuRequest {
    private static final int COUNT_INDEX = 15;

    /** The directory on whose disk the thread waits, or null for a thread that polls. */
    final @Nullable Path directory;
    /** The number of consecutive busy intervals before a grant. Threads with a higher one get the remaining CPUs. */
    final int busyIntervalCount;

    /** The least number of intervals for which the other threads must starve before this one gives its CPU back. */
    final int saturatedIntervalCount;

    /** One value, alone on its cache line. */
    private final AtomicLongArray workCount = new AtomicLongArray(2 * COUNT_INDEX + 1);

    private volatile boolean isGranted;

    private CpuRequest(@Nullable Path directory, int busyIntervalCount, int saturatedIntervalCount) {
        this.saturatedIntervalCount = saturatedIntervalCount;
        this.directory = directory;
        this.busyIntervalCount = busyIntervalCount;
    }

    /** For a server's thread that polls while it has the CPU. */
    public static CpuRequest forServer() {
        return new CpuRequest(null, 1, 16);
    }

    /** For a polling thread of a load generator, which must not take a CPU that a server needs. */
    public static CpuRequest forLoad() {
        return new CpuRequest(null, 4, 4);
    }

    /** For a thread that waits for the disk of {@code directory}. It blocks, on a CPU that is kept from halting. */
    public static CpuRequest forDiskWriter(Path directory) {
        return new CpuRequest(directory, 1, 1);
    }

    /** Counts items of work. Only the requesting thread calls it. */
    public void addWork(int itemCount) {
        workCount.setOpaque(COUNT_INDEX, workCount.getPlain(COUNT_INDEX) + itemCount);
    }

    /** Returns whether the thread should poll instead of blocking. */
    public boolean isPollingAllowed() {
        return isGranted && directory == null;
    }

    long getWorkCount() {
        return workCount.getOpaque(COUNT_INDEX);
    }

    void setGranted(boolean isNowGranted) {
        isGranted = isNowGranted;
    }
}
