package com.lucerna.exchange.transport.cpu;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** Decides whether the machine can spare a CPU, and which. */
final class CpuChooser {
    /** Left to feeds, snapshots, handshakes, the collector, the compiler and other programs. */
    static final int MIN_UNCLAIMED_COUNT = 4;

    private static final int MIN_UNCLAIMED_FRACTION_DENOMINATOR = 5;

    private static final double SATURATED_IDLE_CPU_COUNT = 0.2;

    private CpuChooser() {}

    /** Returns whether the unclaimed CPUs have too little idle time. They need more while a busy thread runs there. */
    static boolean isSaturated(BitSet unclaimedCpus, boolean hasBusyThread, IntToDoubleFunction idleShareByCpu) {
        return unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum()
                < (hasBusyThread ? computeIdleReserve(unclaimedCpus) : SATURATED_IDLE_CPU_COUNT);
    }

    /**
     * Returns the idle time, in CPUs, that the unclaimed ones keep. In a queue with many servers, the probability of a
     * wait depends on the idle servers divided by the square root of their total.
     */
    private static double computeIdleReserve(BitSet unclaimedCpus) {
        return Math.sqrt(unclaimedCpus.cardinality()) / 2;
    }

    static int getMinUnclaimedCount(int allowedCount) {
        return Math.max(MIN_UNCLAIMED_COUNT, allowedCount / MIN_UNCLAIMED_FRACTION_DENOMINATOR);
    }

    /** Returns the CPUs that may be claimed, the most idle first. A thread that polls takes all of its CPU. */
    static List<Integer> listCandidates(
            BitSet unclaimedCpus, int minUnclaimedCount, IntToDoubleFunction idleShareByCpu) {
        if (unclaimedCpus.cardinality() <= minUnclaimedCount
                || unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum() < computeIdleReserve(unclaimedCpus) + 1) {
            return List.of();
        }
        return unclaimedCpus.stream()
                .boxed()
                .sorted(Comparator.comparingDouble(idleShareByCpu::applyAsDouble)
                        .thenComparing(Comparator.naturalOrder())
                        .reversed())
                .toList();
    }
}
