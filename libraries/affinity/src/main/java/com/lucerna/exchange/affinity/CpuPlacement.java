package com.lucerna.exchange.affinity;

import com.lucerna.exchange.transport.Processors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sets the affinity of every thread of this process, four times a second. A busy thread with a {@link CpuRequest} gets
 * a CPU while the machine can spare one, in the order of {@link CpuPriority}. All others run on the CPUs that no process has claimed. Several clusters can
 * therefore share a machine with no configuration (journal/cpu-placement.md).
 */
public final class CpuPlacement {
    /** With this system property set to {@code false}, no thread of the process polls and no affinity changes. */
    public static final String ENABLED_PROPERTY = "lucerna.cpu.placement";

    static final int INTERVAL_MS = 250;

    private static final String MACHINE_NAMESPACE = "lucerna-cpu";
    /** A claim of this number, which no machine's CPU has, stands for {@link CpuDemand#THROUGHPUT}. */
    private static final int THROUGHPUT_MARKER = 9999;

    private static volatile CompletableFuture<Optional<CpuPlacement>> processPlacement =
            CompletableFuture.completedFuture(Optional.empty());

    private final String namespace;
    private final BitSet allowedCpus;
    private final CpuWaitList waitList;
    private final Supplier<CpuTimes> timesReader;
    private final ThreadTimesReader threadTimesReader;
    private final Queue<CpuGrant> grants = new ConcurrentLinkedQueue<>();
    private Map<Integer, BitSet> masksByThreadId = Map.of();
    /** The sample of the previous interval, if a thread had or needed a CPU then. */
    private @Nullable CpuTimes previousTimes;

    private int saturatedIntervalCount;
    private volatile Supplier<CpuDemand> demandSupplier = () -> CpuDemand.LATENCY;
    private @Nullable CpuClaim throughputClaim;

    interface ThreadTimesReader {
        ThreadTimes readTimes(int threadId) throws IOException;
    }

    CpuPlacement(
            String namespace, BitSet allowedCpus, Supplier<CpuTimes> timesReader, ThreadTimesReader threadTimesReader) {
        this.threadTimesReader = threadTimesReader;
        this.timesReader = timesReader;
        this.namespace = namespace;
        this.allowedCpus = allowedCpus;
        waitList = new CpuWaitList(namespace, allowedCpus);
    }

    /**
     * Starts placing the threads of this process, in the background so that a short command does not wait for it. Only a
     * main method calls it: a library leaves affinity alone.
     */
    public static void startForProcess() {
        if ("false".equals(System.getProperty(ENABLED_PROPERTY))
                || Processors.COUNT < 2 * CpuChooser.MIN_UNCLAIMED_COUNT
                || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        ThreadFactory threads =
                Thread.ofPlatform().name("cpu-placement").daemon().factory();
        processPlacement = CompletableFuture.supplyAsync(
                () -> {
                    BitSet allowedCpus = SchedulerCalls.getAffinity(0);
                    if (allowedCpus.cardinality() > Processors.COUNT) {
                        // A container has a CPU quota, which polling would use up.
                        return Optional.empty();
                    }
                    var placement = new CpuPlacement(
                            MACHINE_NAMESPACE, allowedCpus, CpuTimes::readTimes, ThreadTimes::readTimes);
                    threads.newThread(placement::placeThreadsForever).start();
                    return Optional.of(placement);
                },
                task -> threads.newThread(task).start());
    }

    /**
     * Registers a request of the calling thread, until that ends. Without a started placement it is never granted. A disk writer
     * also gets real-time priority: its process's polling threads dilute its fair share, so it would often wait for a CPU.
     */
    public static void submitRequest(CpuRequest request) {
        processPlacement.join().ifPresent(placement -> {
            placement.addRequest(request);
            if (request.directory != null && !SchedulerCalls.setRealTimePriority()) {
                LoggerFactory.getLogger(CpuPlacement.class)
                        .info(
                                "thread={} keeps its normal priority; RLIMIT_RTPRIO=1 would shorten its syncs",
                                Thread.currentThread().getName());
            }
        });
    }

    /** Sets what the placement's thread asks in each interval. The default is {@link CpuDemand#LATENCY}. */
    public static void setDemandSupplier(Supplier<CpuDemand> supplier) {
        processPlacement.join().ifPresent(placement -> placement.followDemand(supplier));
    }

    /** Starts a process that may use all CPUs of this one. It would otherwise inherit only the unclaimed CPUs. */
    public static Process startProcess(ProcessBuilder builder) throws IOException {
        Optional<CpuPlacement> placement = processPlacement.join();
        return placement.isEmpty() ? builder.start() : placement.get().startUnconfinedProcess(builder);
    }

    void followDemand(Supplier<CpuDemand> supplier) {
        demandSupplier = supplier;
    }

    void addRequest(CpuRequest request) {
        grants.add(new CpuGrant(request, SchedulerCalls.getThreadId()));
    }

    synchronized Process startUnconfinedProcess(ProcessBuilder builder) throws IOException {
        BitSet mask = SchedulerCalls.getAffinity(0);
        SchedulerCalls.setAffinity(0, allowedCpus);
        try {
            return builder.start();
        } finally {
            SchedulerCalls.setAffinity(0, mask);
        }
    }

    private void placeThreadsForever() {
        try {
            while (true) {
                Thread.sleep(INTERVAL_MS);
                applyMasks(updateGrants(), listThreadIds());
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LoggerFactory.getLogger(CpuPlacement.class).warn("Threads keep their present CPUs from now on", e);
        }
    }

    /** Ends an interval, and returns the CPUs that are left to the threads without a grant. */
    BitSet updateGrants() throws IOException {
        CpuDemand demand = publishDemand();
        CpuClaim.Table claims = CpuClaim.readTable(namespace);
        for (CpuGrant grant : List.copyOf(grants)) {
            try {
                grant.updateActivity(claims, threadTimesReader.readTimes(grant.getThreadId()));
                if (demand != CpuDemand.LATENCY || claims.claimedCpus().get(THROUGHPUT_MARKER)) {
                    grant.stopPolling();
                }
            } catch (IOException _) {
                // The thread has ended.
                grant.releaseCpu();
                grants.remove(grant);
            }
        }
        CpuTimes earlier = previousTimes;
        CpuTimes latest =
                grants.stream().anyMatch(grant -> grant.hasCpu() || grant.needsCpu()) ? timesReader.get() : null;
        previousTimes = latest;
        if (earlier != null && latest != null) {
            claims = redistributeCpus(claims, cpu -> latest.computeIdleShare(cpu, earlier));
        } else {
            saturatedIntervalCount = 0;
        }
        waitList.publishPriority(grants.stream()
                .filter(CpuGrant::isWaiting)
                .map(CpuGrant::getPriority)
                .max(Comparator.naturalOrder()));
        BitSet unclaimedCpus = getUnclaimedCpus(claims);
        // Processes with other allowed CPUs can claim all of this one's.
        return unclaimedCpus.isEmpty() ? allowedCpus : unclaimedCpus;
    }

    /** Releases the CPUs that others need more, claims those that are spare, and returns the resulting claims. */
    private CpuClaim.Table redistributeCpus(CpuClaim.Table initialClaims, IntToDoubleFunction idleShareByCpu)
            throws IOException {
        CpuClaim.Table claims = initialClaims;
        Optional<CpuPriority> waitingPriority = waitList.readHighestPriority();
        // The order path gives up no CPU for the latency of an auxiliary thread.
        boolean hasBusyThread = waitingPriority
                .filter(priority -> priority.compareTo(CpuPriority.LOAD) >= 0)
                .isPresent();
        // Handshakes, feeds and snapshots take whatever they are given, so they alone cause no release.
        boolean isSaturated = waitingPriority.isPresent()
                && CpuChooser.isSaturated(getUnclaimedCpus(claims), hasBusyThread, idleShareByCpu);
        saturatedIntervalCount = isSaturated ? saturatedIntervalCount + 1 : 0;
        for (CpuGrant grant : grants) {
            boolean isOutranked = waitingPriority
                    .filter(priority -> priority.compareTo(grant.getPriority()) > 0)
                    .isPresent();
            grant.releaseIfOthersStarve(saturatedIntervalCount, isOutranked);
            if (grant.needsCpu()) {
                if (!isOutranked) {
                    // An exchange holds two CPUs for one interval.
                    int minUnclaimedCount =
                            CpuChooser.getMinUnclaimedCount(allowedCpus.cardinality()) - (grant.hasCpu() ? 1 : 0);
                    claimCpu(
                            grant,
                            claims,
                            CpuChooser.listCandidates(
                                    getUnclaimedCpus(claims),
                                    minUnclaimedCount,
                                    grant.getRunnableShare(),
                                    idleShareByCpu));
                    claims = CpuClaim.readTable(namespace);
                }
                grant.updateWaiting();
            }
            grant.preventHalts(namespace);
        }
        return claims;
    }

    private CpuDemand publishDemand() throws IOException {
        CpuDemand demand = demandSupplier.get();
        if (demand == CpuDemand.THROUGHPUT && throughputClaim == null) {
            throughputClaim = CpuClaim.tryAcquire(namespace, THROUGHPUT_MARKER, /* isExclusive= */ true, 0);
        } else if (demand != CpuDemand.THROUGHPUT && throughputClaim != null) {
            throughputClaim.release();
            throughputClaim = null;
        }
        return demand;
    }

    private BitSet getUnclaimedCpus(CpuClaim.Table claims) {
        var cpus = (BitSet) allowedCpus.clone();
        cpus.andNot(claims.claimedCpus());
        return cpus;
    }

    private void claimCpu(CpuGrant grant, CpuClaim.Table claims, List<Integer> candidates) throws IOException {
        OptionalInt diskCpu = grant.findDiskCpu();
        if (diskCpu.isPresent() && allowedCpus.get(diskCpu.getAsInt())) {
            if (!candidates.isEmpty() || claims.claimedCpus().get(diskCpu.getAsInt())) {
                grant.tryClaimCpu(namespace, diskCpu.getAsInt(), /* isExclusive= */ false);
            }
            return;
        }
        for (int cpu : candidates) {
            if (grant.tryClaimCpu(namespace, cpu, /* isExclusive= */ true)) {
                return;
            }
        }
    }

    /** Sets the affinity of those of {@code threadIds} that are new or whose CPUs have changed. */
    synchronized void applyMasks(BitSet unclaimedCpus, int[] threadIds) {
        Map<Integer, Integer> cpusByThreadId = new HashMap<>();
        grants.forEach(grant -> grant.addThreads(cpusByThreadId));
        Map<Integer, BitSet> newMasks = new HashMap<>();
        for (int threadId : threadIds) {
            BitSet mask = unclaimedCpus;
            Integer cpu = cpusByThreadId.get(threadId);
            if (cpu != null) {
                mask = new BitSet();
                mask.set(cpu);
            }
            if (mask.equals(masksByThreadId.get(threadId)) || SchedulerCalls.setAffinity(threadId, mask)) {
                newMasks.put(threadId, mask);
            }
        }
        masksByThreadId = newMasks;
    }

    private static int[] listThreadIds() throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            return tasks.mapToInt(task -> Integer.parseInt(task.getFileName().toString()))
                    .toArray();
        }
    }
}
