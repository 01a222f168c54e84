package com.lucerna.exchange.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuChooserTest {
    @Test
    void prefersTheMostIdleCpu() {
        double[] idleShares = {0.9, 0.1, 1, 0, 0.9, 0.5};
        assertThat(CpuChooser.listCandidates(createRange(6), 4, 0, cpu -> idleShares[cpu]))
                .containsExactly(2, 4, 0, 5, 1, 3);
    }

    @Test
    void leavesFourCpusOrAFifthUnclaimed() {
        assertThat(CpuChooser.listCandidates(createRange(4), CpuChooser.getMinUnclaimedCount(8), 0, _ -> 1))
                .isEmpty();
        assertThat(CpuChooser.listCandidates(createRange(12), CpuChooser.getMinUnclaimedCount(64), 0, _ -> 1))
                .isEmpty();
        assertThat(CpuChooser.listCandidates(createRange(13), CpuChooser.getMinUnclaimedCount(64), 0, _ -> 1))
                .hasSize(13);
    }

    @Test
    void sparesNoCpuOfABusyMachine() {
        assertThat(CpuChooser.listCandidates(createRange(32), 4, 0, _ -> 0.04)).isEmpty();
    }

    @Test
    void needsLessIdleTimeForAThreadThatAlreadyUsesMostOfACpu() {
        assertThat(CpuChooser.listCandidates(createRange(10), 4, 0.8, _ -> 0.15))
                .hasSize(10);
        assertThat(CpuChooser.listCandidates(createRange(10), 4, 0.2, _ -> 0.15))
                .isEmpty();
    }

    @Test
    void countsTheWaitForADiskAsIdleAndStealAsBusy() {
        CpuTimes earlier = CpuTimes.parseTimes(List.of("cpu  1 1 1 1 1 1 1 1 0 0", "cpu3 10 0 10 10 0 0 0 0 5 0"));
        CpuTimes later = CpuTimes.parseTimes(List.of("cpu3 30 0 20 40 10 0 0 30 25 0", "intr 1 2 3"));
        assertThat(later.computeIdleShare(3, earlier)).isEqualTo(0.4);
        assertThat(later.computeIdleShare(4, earlier)).isZero();
    }

    private static BitSet createRange(int count) {
        var cpus = new BitSet();
        cpus.set(0, count);
        return cpus;
    }
}
