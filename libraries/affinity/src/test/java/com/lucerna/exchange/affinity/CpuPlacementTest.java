package com.lucerna.exchange.affinity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Claims are in a namespace of the test's own, and only a thread of the test changes its affinity. */
class CpuPlacementTest {
    private static final int CPU_COUNT = 8;

    private final String namespace = "lucerna-test-" + UUID.randomUUID();
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Map<CpuRequest, CpuPlacement> placementsByRequest = new LinkedHashMap<>();
    private long waitNs;
    private int idlePercent = 100;

    @AfterEach
    void stopThread() {
        thread.close();
    }

    @Test
    void givesEachBusyThreadAnotherCpuUntilFourAreLeft() throws Exception {
        int grantedCount = 0;
        BitSet unclaimedCpus = new BitSet();
        for (int processIndex = 0; processIndex < CPU_COUNT; processIndex++) {
            CpuPlacement placement = createPlacement();
            CpuRequest request = CpuRequest.forServer();
            placement.addRequest(request);
            unclaimedCpus = runIntervals(placement, request, 1_000, 2);
            grantedCount += request.isPollingAllowed() ? 1 : 0;
        }
        assertThat(grantedCount).isEqualTo(4);
        assertThat(unclaimedCpus.stream()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void grantsACpuOnlyWhileTheThreadIsBusy() throws Exception {
        CpuPlacement placement = createPlacement();
        CpuRequest request = CpuRequest.forServer();
        placement.addRequest(request);
        runIntervals(placement, request, 100, 10);
        assertThat(request.isPollingAllowed()).isFalse();
        runIntervals(placement, request, 1_000, 2);
        runIntervals(placement, request, 0, 40);
        assertThat(request.isPollingAllowed()).isTrue();
        runIntervals(placement, request, 0, 1);
        assertThat(request.isPollingAllowed()).isFalse();
        assertThat(runIntervals(placement, request, 0, 1).cardinality()).isEqualTo(CPU_COUNT);
    }

    @Test
    void movesAThreadOffTheCpuOfADiskWriter() throws Exception {
        CpuPlacement placement = createPlacement();
        CpuRequest request = CpuRequest.forServer();
        placement.addRequest(request);
        assertThat(runIntervals(placement, request, 1_000, 2).length()).isEqualTo(7);
        CpuClaim writerClaim = requireNonNull(CpuClaim.tryAcquire(namespace, 7, /* isExclusive= */ false, 1));
        assertThat(runIntervals(placement, request, 1_000, 2).length()).isEqualTo(6);
        writerClaim.release();
        assertThat(runIntervals(placement, request, 1_000, 1).stream()).containsExactly(0, 1, 2, 3, 4, 5, 7);
    }

    @Test
    void exchangesACpuOnWhichTheThreadWaits() throws Exception {
        CpuPlacement placement = createPlacement();
        CpuRequest request = CpuRequest.forServer();
        placement.addRequest(request);
        runIntervals(placement, request, 1_000, 3);
        waitNs += 1_000_000;
        assertThat(runIntervals(placement, request, 1_000, 2).nextClearBit(0)).isEqualTo(7);
        waitNs += 5_000_000;
        assertThat(runIntervals(placement, request, 1_000, 4).stream()).containsExactly(0, 1, 2, 3, 4, 5, 7);
        assertThat(request.isPollingAllowed()).isTrue();
    }

    @Test
    void movesToAnotherCpuOnlyAfterOtherThreadsHadAnIntervalToLeaveIt() throws Exception {
        var grant = new CpuGrant(CpuRequest.forServer(), 1);
        Map<Integer, Integer> cpusByThreadId = new LinkedHashMap<>();
        grant.tryClaimCpu(namespace, 7, /* isExclusive= */ true);
        grant.tryClaimCpu(namespace, 6, /* isExclusive= */ true);
        grant.addThreads(cpusByThreadId);
        assertThat(cpusByThreadId).containsEntry(1, 7);
        assertThat(CpuClaim.readTable(namespace).claimedCpus().stream()).containsExactly(6, 7);

        grant.updateActivity(CpuClaim.readTable(namespace), new ThreadTimes(0, 0));
        grant.addThreads(cpusByThreadId);
        assertThat(cpusByThreadId).containsEntry(1, 6);
        assertThat(CpuClaim.readTable(namespace).claimedCpus().stream()).containsExactly(6);

        grant.tryClaimCpu(namespace, 5, /* isExclusive= */ true);
        grant.releaseCpu();
        assertThat(CpuClaim.readTable(namespace).claimedCpus().stream()).isEmpty();
    }

    @Test
    void givesACpuBackOnlyWhileABusyThreadWaitsOnSaturatedCpus() throws Exception {
        CpuRequest request = addProcesses(1, CpuRequest::forServer).getFirst();
        runProcesses(2);

        idlePercent = 0;
        runProcesses(100);
        assertThat(request.isPollingAllowed()).isTrue();

        addProcesses(1, CpuRequest::forServer);
        runProcesses(16);
        assertThat(request.isPollingAllowed()).isTrue();
        runProcesses(19);
        assertThat(request.isPollingAllowed()).isFalse();

        idlePercent = 100;
        runProcesses(42);
        assertThat(request.isPollingAllowed()).isTrue();
    }

    @Test
    void givesBackTheCpuOfAWriterWhoseDiskInterruptsNoSingleCpu() throws Exception {
        CpuRequest request = addProcesses(1, () -> CpuRequest.forDiskWriter(Path.of("/proc")))
                .getFirst();
        CpuPlacement placement = requireNonNull(placementsByRequest.get(request));
        assertThat(runIntervals(placement, request, 1_000, 2).cardinality()).isEqualTo(CPU_COUNT - 1);

        idlePercent = 0;
        addProcesses(1, CpuRequest::forServer);
        runProcesses(35);
        assertThat(runIntervals(placement, request, 1_000, 1).cardinality()).isEqualTo(CPU_COUNT);
    }

    @Test
    void passesScarceCpusToThreadsOfAHigherPriority() throws Exception {
        List<CpuRequest> auxiliaries = addProcesses(4, CpuRequest::forAuxiliaryServer);
        runProcesses(10);
        assertThat(auxiliaries).allMatch(CpuRequest::isPollingAllowed);

        List<CpuRequest> loads = addProcesses(3, CpuRequest::forLoad);
        runProcesses(15);
        assertThat(loads).allMatch(CpuRequest::isPollingAllowed);
        assertThat(auxiliaries).filteredOn(CpuRequest::isPollingAllowed).hasSize(1);

        List<CpuRequest> servers = addProcesses(2, CpuRequest::forServer);
        runProcesses(15);
        for (int index = 0; index < 50; index++) {
            runProcesses(1);
            assertThat(servers).allMatch(CpuRequest::isPollingAllowed);
            assertThat(loads).filteredOn(CpuRequest::isPollingAllowed).hasSize(2);
            assertThat(auxiliaries).noneMatch(CpuRequest::isPollingAllowed);
        }
    }

    @Test
    void passesTheCpuOfAnOrderPortToAnEngineThatBecomesBusyLater() throws Exception {
        addProcesses(2, CpuRequest::forServer);
        List<CpuRequest> ports = addProcesses(2, () -> CpuRequest.forOrderPort(() -> true));
        runProcesses(2);
        assertThat(ports).allMatch(CpuRequest::isPollingAllowed);

        List<CpuRequest> engines = addProcesses(1, CpuRequest::forServer);
        runProcesses(20);
        assertThat(engines).allMatch(CpuRequest::isPollingAllowed);
        assertThat(ports).filteredOn(CpuRequest::isPollingAllowed).hasSize(1);
    }

    @Test
    void grantsACpuToABusyOrderPortOnlyOnTheLeader() throws Exception {
        var isLeader = new AtomicBoolean();
        CpuRequest port =
                addProcesses(1, () -> CpuRequest.forOrderPort(isLeader::get)).getFirst();
        runProcesses(10);
        assertThat(port.isPollingAllowed()).isFalse();

        isLeader.set(true);
        runProcesses(2);
        assertThat(port.isPollingAllowed()).isTrue();

        isLeader.set(false);
        runProcesses(41);
        assertThat(port.isPollingAllowed()).isFalse();
    }

    @Test
    void keepsMoreIdleTimeOnTheUnclaimedCpusWhileAThreadOfTheOrderPathRunsThere() throws Exception {
        List<CpuRequest> servers = addProcesses(4, CpuRequest::forServer);
        runProcesses(2);
        idlePercent = 10;
        addProcesses(1, CpuRequest::forAuxiliaryServer);
        runProcesses(40);
        assertThat(servers).allMatch(CpuRequest::isPollingAllowed);

        addProcesses(1, CpuRequest::forLoad);
        runProcesses(40);
        assertThat(servers).noneMatch(CpuRequest::isPollingAllowed);
    }

    @Test
    void ignoresAWaitingThreadThatMayUseOnlyOtherCpus() throws Exception {
        var otherCpus = new BitSet();
        otherCpus.set(CPU_COUNT, 2 * CPU_COUNT);
        var otherWaitList = new CpuWaitList(namespace, otherCpus);
        otherWaitList.publishPriority(Optional.of(CpuPriority.SERVER));
        List<CpuRequest> loads = addProcesses(1, CpuRequest::forLoad);
        runProcesses(15);
        assertThat(loads).allMatch(CpuRequest::isPollingAllowed);
        assertThat(otherWaitList.readHighestPriority()).contains(CpuPriority.SERVER);
    }

    @Test
    void stopsAllPollingWhileAnotherProcessNeedsThroughput() throws Exception {
        CpuPlacement placement = createPlacement();
        CpuRequest request = CpuRequest.forServer();
        placement.addRequest(request);
        runIntervals(placement, request, 1_000, 2);

        CpuPlacement other = createPlacement();
        CpuRequest otherRequest = CpuRequest.forServer();
        other.addRequest(otherRequest);
        other.followDemand(() -> CpuDemand.THROUGHPUT);
        other.updateGrants();
        assertThat(runIntervals(placement, request, 1_000, 5).cardinality()).isEqualTo(CPU_COUNT);
        assertThat(request.isPollingAllowed()).isFalse();

        other.followDemand(() -> CpuDemand.BACKGROUND);
        runIntervals(other, otherRequest, 1_000, 5);
        runIntervals(placement, request, 1_000, 2);
        assertThat(request.isPollingAllowed()).isTrue();
        assertThat(otherRequest.isPollingAllowed()).isFalse();
    }

    @Test
    void confinesAThreadButNotTheProcessesThatItStarts() throws Exception {
        BitSet allowedCpus = SchedulerCalls.getAffinity(0);
        var placement = new CpuPlacement(namespace, allowedCpus, createTimesReader(), _ -> new ThreadTimes(0, waitNs));
        var oneCpu = new BitSet();
        oneCpu.set(allowedCpus.nextSetBit(0));
        placement.applyMasks(oneCpu, new int[] {callOnThread(SchedulerCalls::getThreadId)});

        Process child = callOnThread(() -> placement.startUnconfinedProcess(new ProcessBuilder("nproc")));
        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8).strip())
                .isEqualTo(Integer.toString(allowedCpus.cardinality()));
        assertThat(callOnThread(() -> SchedulerCalls.getAffinity(0))).isEqualTo(oneCpu);
    }

    private <T> T callOnThread(Callable<T> task) throws Exception {
        return thread.submit(task).get();
    }

    private CpuPlacement createPlacement() {
        var cpus = new BitSet();
        cpus.set(0, CPU_COUNT);
        return new CpuPlacement(namespace, cpus, createTimesReader(), _ -> new ThreadTimes(0, waitNs));
    }

    private Supplier<CpuTimes> createTimesReader() {
        long[] busyAndIdleTicks = new long[2];
        return () -> {
            busyAndIdleTicks[0] += 100 - idlePercent;
            busyAndIdleTicks[1] += idlePercent;
            return CpuTimes.parseTimes(IntStream.range(0, CPU_COUNT)
                    .mapToObj(
                            cpu -> "cpu" + cpu + " " + busyAndIdleTicks[0] + " 0 0 " + busyAndIdleTicks[1] + " 0 0 0 0")
                    .toList());
        };
    }

    /** Adds processes with one thread each, which is busy in {@link #runProcesses}. */
    private List<CpuRequest> addProcesses(int processCount, Supplier<CpuRequest> requestFactory) {
        List<CpuRequest> requests =
                Stream.generate(requestFactory).limit(processCount).toList();
        for (CpuRequest request : requests) {
            CpuPlacement placement = createPlacement();
            placement.addRequest(request);
            placementsByRequest.put(request, placement);
        }
        return requests;
    }

    private void runProcesses(int intervalCount) throws IOException {
        for (int index = 0; index < intervalCount; index++) {
            for (var process : placementsByRequest.entrySet()) {
                runIntervals(process.getValue(), process.getKey(), 1_000, 1);
            }
        }
    }

    private static BitSet runIntervals(CpuPlacement placement, CpuRequest request, int workCount, int intervalCount)
            throws IOException {
        BitSet unclaimedCpus = new BitSet();
        for (int index = 0; index < intervalCount; index++) {
            request.addWork(workCount);
            unclaimedCpus = placement.updateGrants();
        }
        return unclaimedCpus;
    }
}
