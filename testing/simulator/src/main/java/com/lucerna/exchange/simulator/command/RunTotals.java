package com.lucerna.exchange.simulator.command;

import com.lucerna.exchange.simulator.scenario.Fault;
import com.lucerna.exchange.simulator.scenario.RunResult;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Sums the results of seeds. Thread-safe. */
final class RunTotals {
    private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
    private long seedCount;
    private long failedCount;
    private long simulatedMs;
    private long acknowledgedCount;
    private long refusedCount;
    private long unknownCount;
    private long liquidationCount;
    private long checkpointCount;
    private long committedUpgradeCount;
    private long abortedUpgradeCount;

    synchronized void addResult(RunResult result) {
        seedCount++;
        failedCount += result.isPassed() ? 0 : 1;
        simulatedMs += result.simulatedMs();
        acknowledgedCount += result.acknowledgedCount();
        refusedCount += result.refusedCount();
        unknownCount += result.unknownCount();
        liquidationCount += result.liquidationCount();
        checkpointCount += result.checkpointCount();
        committedUpgradeCount += result.committedUpgradeCount();
        abortedUpgradeCount += result.abortedUpgradeCount();
        result.faultCounts().forEach((fault, count) -> faultCounts.merge(fault, count, Integer::sum));
    }

    synchronized boolean hasFailure() {
        return failedCount > 0;
    }

    synchronized String formatProgress(long totalSeedCount) {
        return String.format(Locale.ROOT, "%,d of %,d seeds run, %,d failed", seedCount, totalSeedCount, failedCount);
    }

    synchronized String formatSummary(Duration elapsed) {
        return String.format(
                Locale.ROOT,
                """
                seeds:       %,d passed, %,d failed, in %.1f s (%,d s simulated)
                requests:    %,d acknowledged, %,d refused, %,d unknown at first
                risk:        %,d liquidations
                faults:      %,d of %d kinds
                checkpoints: %,d registered
                upgrades:    %,d completed, %,d aborted""",
                seedCount - failedCount,
                failedCount,
                (double) elapsed.toMillis() / 1000,
                simulatedMs / 1000,
                acknowledgedCount,
                refusedCount,
                unknownCount,
                liquidationCount,
                faultCounts.values().stream().mapToLong(Integer::longValue).sum(),
                faultCounts.size(),
                checkpointCount,
                committedUpgradeCount,
                abortedUpgradeCount);
    }
}
