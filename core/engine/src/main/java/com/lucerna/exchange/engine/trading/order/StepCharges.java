package com.lucerna.exchange.engine.trading.order;

/** The match steps that long orders were charged in one part of a batch, in all and by account. */
final class StepCharges {
    private static final int ACCOUNT_STEPS = 2_048;
    private static final int NO_ACCOUNT = -1;

    private final int maxStepCount;
    // The charged orders.
    private final int[] accountIds;
    private final int[] stepCounts;
    private int orderCount;
    private int totalStepCount;
    // The last result of sumSteps, which holds until the next charge.
    private int summedAccountId = NO_ACCOUNT;
    private int summedStepCount;

    /** Each charge must exceed {@code freeStepCount}, and no limit {@code maxStepCount}. */
    StepCharges(int maxStepCount, int freeStepCount) {
        this.maxStepCount = maxStepCount;
        accountIds = new int[maxStepCount / freeStepCount];
        stepCounts = new int[accountIds.length];
    }

    void clear() {
        orderCount = 0;
        totalStepCount = 0;
        summedAccountId = NO_ACCOUNT;
    }

    /** Returns whether the account is below its limit, and all accounts together below {@code batchSteps}. */
    boolean hasBudget(int accountId, int batchSteps) {
        return totalStepCount < ACCOUNT_STEPS || (totalStepCount < batchSteps && sumSteps(accountId) < ACCOUNT_STEPS);
    }

    void addCharge(int accountId, int stepCount) {
        if (totalStepCount < maxStepCount) {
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
