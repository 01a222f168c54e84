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
    /** A thread that polls takes its whole CPU, so the unclaimed ones must have this much idle time together. */
    private static final double MIN_IDLE_CPU_COUNT = 1.5;

    private static final double SATURATED_IDLE_CPU_COUNT = 0.2;

    private CpuChooser() {}

    static boolean isSaturated(BitSet unclaimedCpus, IntToDoubleFunction idleShareByCpu) {
        return unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum() < SATURATED_IDLE_CPU_COUNT;
    }

    static int getMinUnclaimedCount(int allowedCount) {
        return Math.max(MIN_UNCLAIMED_COUNT, allowedCount / MIN_UNCLAIMED_FRACTION_DENOMINATOR);
    }

    /** Returns the CPUs that may be claimed, the most idle first. */
    static List<Integer> listCandidates(
            BitSet unclaimedCpus, int minUnclaimedCount, IntToDoubleFunction idleShareByCpu) {
        if (unclaimedCpus.cardinality() <= minUnclaimedCount
                || unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum() < MIN_IDLE_CPU_COUNT) {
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
