package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;

/** Bounds the match steps, and so the time and the output, of one batch. Short orders are free and always allowed. */
public final class StepBudget {
    public static final int MAX_ORDER_STEPS = 512;
    private static final int FREE_ORDER_STEPS = 16;
    private static final int ACCOUNT_STEPS = 2_048;
    private static final int BATCH_STEPS = 16_384;

    /** Applies to reduce-only orders. The other orders of a batch of 64 KiB cannot be charged this much. */
    private static final int REDUCE_ONLY_BATCH_STEPS = 131_072;

    /** A removal has two events, so these emit less than the batch's steps can. */
    private static final int BATCH_EXTRA_REMOVALS = 32_768;

    private static final int BATCH_QUOTE_REMOVALS = 32_768;

    private static final int NO_ACCOUNT = -1;

    private final ExchangeState state;
    // The charged orders of the batch.
    private final int[] accountIds = new int[REDUCE_ONLY_BATCH_STEPS / FREE_ORDER_STEPS];
    private final int[] stepCounts = new int[accountIds.length];
    private int orderCount;
    private int totalStepCount;
    private int extraRemovalCount;
    private int quoteRemovalCount;
    // The last result of sumSteps, which holds until the next charge.
    private int summedAccountId = NO_ACCOUNT;
    private int summedStepCount;

    public StepBudget(ExchangeState state) {
        this.state = state;
    }

    public void resetBudget() {
        orderCount = 0;
        totalStepCount = 0;
        extraRemovalCount = 0;
        quoteRemovalCount = 0;
        summedAccountId = NO_ACCOUNT;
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
        if (count <= FREE_ORDER_STEPS || !state.getRules().limitsQuoteRemovals()) {
            return true;
        }
        boolean hasBudget = quoteRemovalCount < BATCH_QUOTE_REMOVALS;
        quoteRemovalCount += hasBudget ? count : 0;
        return hasBudget;
    }

    /** Returns whether the account's order may take another step after {@code stepCount}. */
    boolean allowsStep(int accountId, int attributes, int stepCount) {
        return stepCount < FREE_ORDER_STEPS
                || (stepCount < MAX_ORDER_STEPS && hasBudget(accountId, getBatchSteps(attributes)));
    }

    boolean allowsStep(OrderRequest request, int stepCount) {
        return allowsStep(request.accountId, request.attributes, stepCount);
    }

    private int getBatchSteps(int attributes) {
        return (attributes & OrderRecord.REDUCE_ONLY) != 0 && state.getRules().reservesStepsForReduceOnly()
                ? REDUCE_ONLY_BATCH_STEPS
                : BATCH_STEPS;
    }

    void chargeOrder(int accountId, int stepCount) {
        if (stepCount > FREE_ORDER_STEPS && state.getRules().chargesStepsByAccount()) {
            addCharge(accountId, stepCount);
        }
    }

    private boolean hasBudget(int accountId, int batchSteps) {
        return totalStepCount < ACCOUNT_STEPS || (totalStepCount < batchSteps && sumSteps(accountId) < ACCOUNT_STEPS);
    }

    private void addCharge(int accountId, int stepCount) {
        if (totalStepCount < REDUCE_ONLY_BATCH_STEPS) {
            accountIds[orderCount] = accountId;
            stepCounts[orderCount++] = stepCount;
            totalStepCount += stepCount;
            summedAccountId = NO_ACCOUNT;
        }
    }

    private int sumSteps(int accountId) {
        if (accountId != summedAccountId) {
            summedAccountId = accountId;
            summedStepCount = 0;
            for (int i = 0; i < orderCount; i++) {
                summedStepCount += accountIds[i] == accountId ? stepCounts[i] : 0;
            }
        }
        return summedStepCount;
    }
}
