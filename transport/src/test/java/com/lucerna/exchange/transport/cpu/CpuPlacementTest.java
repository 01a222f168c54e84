package com.lucerna.exchange.transport.cpu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.BitSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Claims are in a namespace of the test's own, and only a thread of the test changes its affinity. */
class CpuPlacementTest {
    private static final int CPU_COUNT = 8;

    private final String namespace = "lucerna-test-" + UUID.randomUUID();
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private long sampleCount;
    private long waitNs;
    private long idleTickCount;
    private boolean isSaturated;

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
    void givesACpuBackWhileTheOthersAreSaturated() throws Exception {
        CpuPlacement placement = createPlacement();
        CpuRequest request = CpuRequest.forServer();
        placement.addRequest(request);
        runIntervals(placement, request, 1_000, 2);
        isSaturated = true;
        runIntervals(placement, request, 1_000, 16);
        assertThat(request.isPollingAllowed()).isTrue();
        runIntervals(placement, request, 1_000, 16);
        assertThat(request.isPollingAllowed()).isFalse();
        isSaturated = false;
        runIntervals(placement, request, 1_000, 42);
        assertThat(request.isPollingAllowed()).isTrue();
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
        var placement = new CpuPlacement(namespace, allowedCpus, this::createIdleTimes, _ -> waitNs);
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
        return new CpuPlacement(namespace, cpus, this::createIdleTimes, _ -> waitNs);
    }

    private CpuTimes createIdleTimes() {
        sampleCount++;
        idleTickCount += isSaturated ? 0 : 1;
        return CpuTimes.parseTimes(IntStream.range(0, CPU_COUNT)
                .mapToObj(
                        cpu -> "cpu" + cpu + " " + (sampleCount - idleTickCount) + " 0 0 " + idleTickCount + " 0 0 0 0")
                .toList());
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
