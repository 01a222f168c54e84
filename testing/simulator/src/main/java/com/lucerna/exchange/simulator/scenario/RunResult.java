package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Violation;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one seed.
 *
 * @param eventCount the number of scheduled events; two runs of one seed have the same
 * @param checkpointCount the checkpoints in the registry at the end
 */
public record RunResult(
        long seed,
        List<Violation> violations,
        long simulatedMs,
        long eventCount,
        long acknowledgedCount,
        long refusedCount,
        long unknownCount,
        long liquidationCount,
        int checkpointCount,
        int committedUpgradeCount,
        int abortedUpgradeCount,
        Map<Fault, Integer> faultCounts) {
    public boolean isPassed() {
        return violations.isEmpty();
    }
}
