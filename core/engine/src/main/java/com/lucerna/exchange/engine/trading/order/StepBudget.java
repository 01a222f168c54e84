package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;

/** Bounds the match steps, and so the time and the output, of one batch. Short orders are free and always allowed. */
public final class StepBudget {
    public static final int MAX_ORDER_STEPS = 512;
    private static final int FREE_ORDER_STEPS = 16;
    private static final int BATCH_STEPS = 16_384;
    private static final int REDUCE_ONLY_BATCH_STEPS = 32_768;

    /** Counts the charges of all orders. Those of 64 KiB that are not reduce-only cannot be charged this much. */
    private static final int V6_REDUCE_ONLY_BATCH_STEPS = 131_072;

    /** A removal has two events, so these emit less than the batch's steps can. */
    private static final int BATCH_EXTRA_REMOVALS = 32_768;

    private static final int BATCH_QUOTE_REMOVALS = 32_768;

    private final ExchangeState state;
    private final StepCharges charges = new StepCharges(V6_REDUCE_ONLY_BATCH_STEPS, FREE_ORDER_STEPS);
    private final StepCharges reduceOnlyCharges = new StepCharges(REDUCE_ONLY_BATCH_STEPS, FREE_ORDER_STEPS);
    private int extraRemovalCount;
    private int quoteRemovalCount;

    public StepBudget(ExchangeState state) {
        this.state = state;
    }

    public void resetBudget() {
        charges.clear();
        reduceOnlyCharges.clear();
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
        if (count <= FREE_ORDER_STEPS || !state.getRules().limitsQuoteRemovals()) {
            return true;
        }
        boolean hasBudget = quoteRemovalCount < BATCH_QUOTE_REMOVALS;
        quoteRemovalCount += hasBudget ? count : 0;
        return hasBudget;
    }

    /** Returns whether the account's order may take another step after {@code stepCount}. */
    boolean allowsStep(int accountId, int attributes, int stepCount) {
        return stepCount < FREE_ORDER_STEPS || (stepCount < MAX_ORDER_STEPS && hasBudget(accountId, attributes));
    }

    boolean allowsStep(OrderRequest request, int stepCount) {
        return allowsStep(request.accountId, request.attributes, stepCount);
    }

    private boolean hasBudget(int accountId, int attributes) {
        if (hasOwnBudget(attributes)) {
            return reduceOnlyCharges.hasBudget(accountId, REDUCE_ONLY_BATCH_STEPS);
        }
        boolean isReserved =
                (attributes & OrderRecord.REDUCE_ONLY) != 0 && state.getRules().reservesStepsForReduceOnly();
        return charges.hasBudget(accountId, isReserved ? V6_REDUCE_ONLY_BATCH_STEPS : BATCH_STEPS);
    }

    void chargeOrder(int accountId, int attributes, int stepCount) {
        if (stepCount > FREE_ORDER_STEPS && state.getRules().chargesStepsByAccount()) {
            (hasOwnBudget(attributes) ? reduceOnlyCharges : charges).addCharge(accountId, stepCount);
        }
    }

    private boolean hasOwnBudget(int attributes) {
        return (attributes & OrderRecord.REDUCE_ONLY) != 0 && state.getRules().chargesReduceOnlyStepsSeparately();
    }
}
