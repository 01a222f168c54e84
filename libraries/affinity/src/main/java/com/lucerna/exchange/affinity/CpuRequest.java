package com.lucerna.exchange.affinity;

import com.lucerna.exchange.transport.PollingPolicy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One thread's request for a CPU of its own, which {@link CpuPlacement} grants while the thread is busy. */
public final class CpuRequest implements PollingPolicy {
    private static final int COUNT_INDEX = 15;

    /** The directory on whose disk the thread waits, or null for a thread that polls. */
    final @Nullable Path directory;

    final CpuPriority priority;

    /** While this is false, the thread's work does not count as busy. The placement's thread calls it. */
    final BooleanSupplier isOnOrderPath;

    /** One value, alone on its cache line. */
    private final AtomicLongArray workCount = new AtomicLongArray(2 * COUNT_INDEX + 1);

    private volatile boolean isGranted;

    private CpuRequest(@Nullable Path directory, CpuPriority priority) {
        this(directory, priority, () -> true);
    }

    private CpuRequest(@Nullable Path directory, CpuPriority priority, BooleanSupplier isOnOrderPath) {
        this.isOnOrderPath = isOnOrderPath;
        this.directory = directory;
        this.priority = priority;
    }

    /** For a thread of the order path that polls while it has the CPU. */
    public static CpuRequest forServer() {
        return new CpuRequest(null, CpuPriority.SERVER);
    }

    /** For an operator's thread that serves the gateways. On a follower it only sends statuses, however many. */
    public static CpuRequest forOrderPort(BooleanSupplier isLeader) {
        return new CpuRequest(null, CpuPriority.ORDER_PORT, isLeader);
    }

    /** For a polling thread of a load generator. */
    public static CpuRequest forLoad() {
        return new CpuRequest(null, CpuPriority.LOAD);
    }

    /** For a polling thread that gets only a CPU that no server or load thread needs. */
    public static CpuRequest forAuxiliaryLoad() {
        return new CpuRequest(null, CpuPriority.AUXILIARY_LOAD);
    }

    /** For a polling thread that gets only a CPU that no other kind needs. */
    public static CpuRequest forAuxiliaryServer() {
        return new CpuRequest(null, CpuPriority.AUXILIARY_SERVER);
    }

    /** For a thread that waits for the disk of {@code directory}. It blocks, on a CPU that is kept from halting. */
    public static CpuRequest forDiskWriter(Path directory) {
        return new CpuRequest(directory, CpuPriority.SERVER);
    }

    @Override
    public void registerThread() {
        if (directory != null) {
            new ShortTimeSlice().registerThread();
        }
        CpuPlacement.submitRequest(this);
    }

    @Override
    public void addWork(int itemCount) {
        workCount.setOpaque(COUNT_INDEX, workCount.getPlain(COUNT_INDEX) + itemCount);
    }

    @Override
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
