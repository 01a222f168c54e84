package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputEncoder;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the budget that a batch logs for the risk scan in a crash. The {@link BatchWindow} limits the slices in flight, so a slice
 * must be long enough that they cover a round trip of the log, and no longer, because orders wait behind them.
 */
final class SliceScheduler {
    static final int INITIAL_BUDGET = 2_048;
    static final int MIN_BUDGET = 512;
    static final int MAX_BUDGET = 8_192;

    /** An engine that waits for a CPU also seems idle, and must not get longer slices for that. */
    static final long MAX_EXECUTION_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Gives the scan about as much time as the orders of its batch take. */
    private static final int INPUT_BYTES_PER_COST = 6;

    private static final long ADJUSTMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final double MIN_UTILIZATION = 0.85;
    private static final double MAX_UTILIZATION = 0.95;

    private final WorkBudgetInputEncoder encoder = new WorkBudgetInputEncoder();
    private boolean hasPendingWork;
    private int budget = INITIAL_BUDGET;
    private long intervalStartNs;
    private long intervalStartExecutionNs;

    /** Raises the budget while the engine idles with pending work, and lowers it while batches queue for the engine or take too long. */
    void updateBudget(boolean isWorkPending, long lastExecutionNs, long totalExecutionNs, long nowNs) {
        long elapsedNs = nowNs - intervalStartNs;
        if (!isWorkPending || !hasPendingWork) {
            budget = INITIAL_BUDGET;
        } else if (elapsedNs < ADJUSTMENT_INTERVAL_NS) {
            return;
        } else {
            double utilization = (double) (totalExecutionNs - intervalStartExecutionNs) / elapsedNs;
            if (utilization > MAX_UTILIZATION || lastExecutionNs > MAX_EXECUTION_NS) {
                budget = Math.max(MIN_BUDGET, budget - budget / 8);
            } else if (utilization < MIN_UTILIZATION) {
                budget = Math.min(MAX_BUDGET, budget + budget / 4);
            }
        }
        hasPendingWork = isWorkPending;
        intervalStartNs = nowNs;
        intervalStartExecutionNs = totalExecutionNs;
    }

    /** A crash begins with the window full of small batches, which share the budget of the few that follow. */
    int computeBudget(int inputBytes, int outstandingCount) {
        int idleBudget =
                budget * BatchWindow.MIN_BATCH_COUNT / Math.max(BatchWindow.MIN_BATCH_COUNT, outstandingCount + 1);
        return Math.clamp(Math.max(idleBudget, inputBytes / INPUT_BYTES_PER_COST), 1, MAX_BUDGET);
    }

    /** Adds nothing if the budget is the engine's default. */
    void encodeInput(MessageListWriter inputs, int inputBytes, int outstandingCount) {
        int sliceBudget = computeBudget(inputBytes, outstandingCount);
        if (sliceBudget != INITIAL_BUDGET) {
            inputs.end(inputs.begin(encoder).outputBudget(0).sliceBudget(sliceBudget));
        }
    }
}
