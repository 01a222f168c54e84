package com.lucerna.exchange.engine.trading.wire;

import com.lucerna.exchange.engine.state.ExchangeState;

/**
 * Counts the outputs of a batch, and bounds them by its inputs instead of by the state that traders have prepared. Each part of a batch
 * has the budget anew. Once it is spent, all work that can wait is left to later slices, so no trader's request is refused for it.
 */
public final class OutputBudget {
    private static final int MAX_BUDGET = 32_768;

    /**
     * Exceeds what the budgets of all parts allow: 8 outputs for each of 60,000 charged match steps, 2 for each of 3 * 32,768 extra
     * removals, and 5 * {@link #MAX_BUDGET} with the last unit of work of each.
     */
    private static final long MAX_BASE_OUTPUTS = 1 << 20;

    /** A command's own work is never deferred. An order causes fewer than 700 outputs with it, and an empty mass quote 257. */
    private static final long MAX_OUTPUTS_PER_INPUT_BYTE = 32;

    private final ExchangeState state;
    private long outputCount;
    private long partStartCount;
    private long maxOutputCount = Long.MAX_VALUE;
    private long adminOutputCount;
    private long budget = Long.MAX_VALUE;

    public OutputBudget(ExchangeState state) {
        this.state = state;
    }

    public void beginBatch(int inputBytes) {
        outputCount = 0;
        partStartCount = 0;
        adminOutputCount = 0;
        setBudget(0);
        // The loss of a gateway ends each of its sessions with one output.
        maxOutputCount = state.getRules().boundsBatchOutput()
                ? MAX_BASE_OUTPUTS + MAX_OUTPUTS_PER_INPUT_BYTE * inputBytes + state.sessions.getSessionCount()
                : Long.MAX_VALUE;
    }

    /** Applies to the rest of the batch. A {@code loggedBudget} that is not positive selects the highest. */
    public void setBudget(int loggedBudget) {
        int validBudget = loggedBudget <= 0 ? MAX_BUDGET : Math.min(loggedBudget, MAX_BUDGET);
        budget = state.getRules().boundsBatchOutput() ? validBudget : Long.MAX_VALUE;
    }

    public void beginPart() {
        partStartCount = outputCount;
    }

    public long getPartOutputCount() {
        return outputCount - partStartCount;
    }

    public boolean isSpent() {
        return getPartOutputCount() >= budget;
    }

    /** Administration commands have a budget of their own, so that traders cannot block one. */
    public boolean isAdminBudgetSpent() {
        return adminOutputCount >= budget;
    }

    public void chargeAdminCommand(long commandOutputCount) {
        adminOutputCount += commandOutputCount;
    }

    void countOutput() {
        outputCount++;
    }

    /** Fails the batch, which an administrator can reject, before its outputs exhaust the heap of every operator. */
    void checkBound() {
        if (outputCount > maxOutputCount) {
            throw new IllegalStateException(
                    "the batch has outputCount=" + outputCount + " above maxOutputCount=" + maxOutputCount);
        }
    }
}
