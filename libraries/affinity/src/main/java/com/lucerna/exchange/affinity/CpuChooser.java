package com.lucerna.exchange.affinity;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** Decides whether the machine can spare a CPU, and which. */
final class CpuChooser {
    /** Left to feeds, snapshots, handshakes, the collector, the compiler and other programs. */
    static final int MIN_UNCLAIMED_COUNT = 4;

    private static final int MIN_UNCLAIMED_FRACTION_DENOMINATOR = 5;

    /** The idle time, in CPUs, that the unclaimed ones need for background work. */
    private static final double MIN_IDLE_CPU_COUNT = 0.2;
    /** What they need while a busy thread of the order path runs there, so that it usually finds a free one when it wakes. */
    private static final double MIN_IDLE_CPU_COUNT_WITH_BUSY_THREAD = 1;
    /** What a claim must leave. The margin keeps it from being given back at once. */
    private static final double MIN_IDLE_CPU_COUNT_AFTER_CLAIM = 1.2;

    private CpuChooser() {}

    static boolean isSaturated(BitSet unclaimedCpus, boolean hasBusyThread, IntToDoubleFunction idleShareByCpu) {
        return unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum()
                < (hasBusyThread ? MIN_IDLE_CPU_COUNT_WITH_BUSY_THREAD : MIN_IDLE_CPU_COUNT);
    }

    static int getMinUnclaimedCount(int allowedCount) {
        return Math.max(MIN_UNCLAIMED_COUNT, allowedCount / MIN_UNCLAIMED_FRACTION_DENOMINATOR);
    }

    /**
     * Returns the CPUs that may be claimed, the most idle first.
     *
     * @param runnableShare the share of a CPU that the thread needs now; polling takes the rest from the idle time
     */
    static List<Integer> listCandidates(
            BitSet unclaimedCpus, int minUnclaimedCount, double runnableShare, IntToDoubleFunction idleShareByCpu) {
        double idleCountAfterClaim =
                unclaimedCpus.stream().mapToDouble(idleShareByCpu).sum() - (1 - runnableShare);
        if (unclaimedCpus.cardinality() <= minUnclaimedCount || idleCountAfterClaim < MIN_IDLE_CPU_COUNT_AFTER_CLAIM) {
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
