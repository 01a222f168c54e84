package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.ExchangeState;

/** Bounds the match steps, and so the time and the output, of one batch. Short orders are free and always allowed. */
public final class StepBudget {
    static final int MAX_ORDER_STEPS = 512;
    private static final int FREE_ORDER_STEPS = 16;
    private static final int ACCOUNT_STEPS = 2_048;
    private static final int BATCH_STEPS = 16_384;

    /** A removal has two events, so these emit less than the batch's steps can. */
    private static final int BATCH_EXTRA_REMOVALS = 32_768;

    private static final int BATCH_QUOTE_REMOVALS = 32_768;

    private final ExchangeState state;
    // The charged orders of the batch.
    private final int[] accountIds = new int[BATCH_STEPS / FREE_ORDER_STEPS];
    private final int[] stepCounts = new int[accountIds.length];
    private int orderCount;
    private int totalStepCount;
    private int extraRemovalCount;
    private int quoteRemovalCount;

    public StepBudget(ExchangeState state) {
        this.state = state;
    }

    public void resetBudget() {
        orderCount = 0;
        totalStepCount = 0;
        extraRemovalCount = 0;
        quoteRemovalCount = 0;
    }

    /** Returns whether an order may remove one more lapsed order beyond its step limit, and counts that removal. */
    boolean claimExtraRemoval() {
        if (extraRemovalCount == BATCH_EXTRA_REMOVALS || !state.getRules().allowsExtraRemovals()) {
            return false;
        }
        extraRemovalCount++;
        return true;
    }

    /**
     * Returns whether a mass quote may have {@code count} fewer quotes than before, and charges that. Its other changes are
     * bounded by its length.
     */
    boolean claimQuoteRemovals(int count) {
        if (count <= FREE_ORDER_STEPS) {
            return true;
        }
        boolean hasBudget = quoteRemovalCount < BATCH_QUOTE_REMOVALS;
        quoteRemovalCount += hasBudget ? count : 0;
        return hasBudget;
    }

    /** Returns the most steps that the account's next order may take. */
    int getStepLimit(int accountId) {
        return totalStepCount < ACCOUNT_STEPS || (totalStepCount < BATCH_STEPS && sumSteps(accountId) < ACCOUNT_STEPS)
                ? MAX_ORDER_STEPS
                : FREE_ORDER_STEPS;
    }

    void chargeOrder(int accountId, int stepCount) {
        if (stepCount > FREE_ORDER_STEPS
                && totalStepCount < BATCH_STEPS
                && state.getRules().chargesStepsByAccount()) {
            accountIds[orderCount] = accountId;
            stepCounts[orderCount++] = stepCount;
            totalStepCount += stepCount;
        }
    }

    private int sumSteps(int accountId) {
        int sum = 0;
        for (int i = 0; i < orderCount; i++) {
            sum += accountIds[i] == accountId ? stepCounts[i] : 0;
        }
        return sum;
    }
}
