package com.lucerna.exchange.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The state of one {@link CpuRequest}: how busy its thread has been, and the CPU that it has. */
final class CpuGrant {
    /** Work items in one interval that count as busy: 1,000 a second. Timers alone cause far fewer. */
    private static final long MIN_BUSY_WORK_COUNT = CpuPlacement.INTERVAL_MS;
    /** 10 s, so that a failover or a lull does not cost the CPU. */
    private static final int MAX_IDLE_INTERVAL_COUNT = 10_000 / CpuPlacement.INTERVAL_MS;

    /** A longer wait in one interval means that a kernel thread or another program has settled on the CPU. */
    private static final long MAX_WAIT_NS = 1_500_000;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final CpuRequest request;
    private final int threadId;
    private long lastWorkCount;
    /** The total wait at the end of the last interval, if the thread had its present CPU by then. */
    private long lastWaitNs = UNKNOWN;

    private long lastRunnableNs;
    private double runnableShare;
    private boolean isClaimExclusive;
    private boolean isContended;
    /** Whether the thread is busy, and was refused a CPU or had to give it back. */
    private boolean isWaiting;

    private int outrankedIntervalCount;
    private int busyIntervalCount;
    private int idleIntervalCount;
    private @Nullable CpuClaim claim;

    /** The CPU to which the thread moves after this interval, when the threads of all processes have left it. */
    private @Nullable CpuClaim nextClaim;

    private @Nullable HaltPreventer haltPreventer;

    CpuGrant(CpuRequest request, int threadId) {
        this.request = request;
        this.threadId = threadId;
    }

    int getThreadId() {
        return threadId;
    }

    /** Ends an interval. Releases the CPU if the thread is idle, or if a disk writer has moved there. */
    void updateActivity(CpuClaim.Table claims, ThreadTimes times) throws IOException {
        long waitNs = times.waitNs();
        runnableShare = Math.min(1, (times.runNs() + waitNs - lastRunnableNs) / (CpuPlacement.INTERVAL_MS * 1e6));
        lastRunnableNs = times.runNs() + waitNs;
        isContended |= claim != null && request.directory == null && waitNs - lastWaitNs > MAX_WAIT_NS;
        lastWaitNs = waitNs;
        if (claim != null && nextClaim != null) {
            claim.release();
            useClaim(nextClaim);
        }
        long workCount = request.getWorkCount();
        boolean isBusy = workCount - lastWorkCount >= MIN_BUSY_WORK_COUNT && request.isOnOrderPath.getAsBoolean();
        lastWorkCount = workCount;
        isWaiting &= isBusy;
        busyIntervalCount = isBusy ? busyIntervalCount + 1 : 0;
        idleIntervalCount = isBusy ? 0 : idleIntervalCount + 1;
        if (claim != null
                && (idleIntervalCount > MAX_IDLE_INTERVAL_COUNT
                        || (request.directory == null && claims.sharedCpus().get(claim.cpu())))) {
            releaseCpu();
        }
    }

    /**
     * Gives an exclusive CPU back once the unclaimed ones have been saturated for long, or a thread of a higher
     * priority has waited for long. The limit differs between threads, so that only as many are released as it takes.
     */
    void releaseIfOthersStarve(int saturatedIntervalCount, boolean isOutranked) throws IOException {
        outrankedIntervalCount = isOutranked ? outrankedIntervalCount + 1 : 0;
        int limit = request.priority.releaseIntervalCount + threadId % request.priority.releaseIntervalCount;
        if (claim != null && isClaimExclusive && Math.max(saturatedIntervalCount, outrankedIntervalCount) > limit) {
            releaseCpu();
            isWaiting = true;
            if (saturatedIntervalCount > limit) {
                busyIntervalCount = -MAX_IDLE_INTERVAL_COUNT;
            }
        }
    }

    CpuPriority getPriority() {
        return request.priority;
    }

    /** Returns the share of the last interval in which the thread ran or waited for a CPU. */
    double getRunnableShare() {
        return runnableShare;
    }

    boolean isWaiting() {
        return isWaiting;
    }

    /** Records the outcome of this interval's attempt to get a CPU. */
    void updateWaiting() {
        isWaiting = claim == null;
    }

    /** Gives a polling thread's CPU back, and asks for none in this interval. */
    void stopPolling() throws IOException {
        if (request.directory == null) {
            releaseCpu();
            isWaiting = false;
            busyIntervalCount = 0;
        }
    }

    boolean hasCpu() {
        return claim != null;
    }

    /** Returns whether the thread is busy, and has no CPU or should exchange the one that it has. */
    boolean needsCpu() {
        return (claim == null || isContended) && busyIntervalCount >= request.priority.busyIntervalCount;
    }

    /** Returns the CPU that the thread's disk interrupts, if there is just one. All writers of that disk share it. */
    OptionalInt findDiskCpu() throws IOException {
        return request.directory == null
                ? OptionalInt.empty()
                : DiskInterrupts.findCpu(Path.of("/sys"), (Long) Files.getAttribute(request.directory, "unix:dev"));
    }

    boolean tryClaimCpu(String namespace, int cpu, boolean isExclusive) throws IOException {
        CpuClaim newClaim = CpuClaim.tryAcquire(namespace, cpu, isExclusive, threadId);
        if (newClaim == null) {
            return false;
        }
        isClaimExclusive = isExclusive;
        if (claim == null) {
            useClaim(newClaim);
        } else {
            nextClaim = newClaim;
        }
        return true;
    }

    private void useClaim(CpuClaim newClaim) {
        claim = newClaim;
        nextClaim = null;
        lastWaitNs = UNKNOWN;
        isContended = false;
        request.setGranted(true);
    }

    /** Keeps the CPU of a disk writer from halting, unless another process does. */
    void preventHalts(String namespace) throws IOException {
        if (claim != null && request.directory != null && haltPreventer == null) {
            haltPreventer = HaltPreventer.tryStart(namespace, claim.cpu());
        }
    }

    /** Adds the threads that belong on the claimed CPU. */
    void addThreads(Map<Integer, Integer> cpusByThreadId) {
        if (claim != null) {
            cpusByThreadId.put(threadId, claim.cpu());
            if (haltPreventer != null) {
                cpusByThreadId.put(haltPreventer.getThreadId(), claim.cpu());
            }
        }
    }

    void releaseCpu() throws IOException {
        request.setGranted(false);
        if (haltPreventer != null) {
            haltPreventer.stop();
            haltPreventer = null;
        }
        if (claim != null) {
            claim.release();
            claim = null;
        }
        if (nextClaim != null) {
            nextClaim.release();
            nextClaim = null;
        }
    }
}
