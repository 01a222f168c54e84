package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.protocol.Limits;

/** What one thread's fills have added to exchange-wide sums since the last {@link #publishSums()}. */
public final class ExecutionCounters {
    private final long global;
    private final AccountState accounts;
    private final long feeAccount;
    private long fillCount;
    private long feeAmount;

    public ExecutionCounters(ExchangeState state) {
        global = state.global;
        accounts = state.accounts;
        feeAccount = accounts.getAccount(Limits.FEE_ACCOUNT_ID);
    }

    public void countFill() {
        fillCount++;
    }

    public void addFee(long amount) {
        feeAmount += amount;
    }

    /** Includes this thread's unpublished fees. */
    public long getFeeCash() {
        return AccountRecord.CASH.get(feeAccount) + feeAmount;
    }

    /** Must end each batch, and precede any other use of the fee account's record. */
    public void publishSums() {
        GlobalRecord.FILL_COUNT.add(global, fillCount);
        accounts.addCash(feeAccount, feeAmount);
        fillCount = 0;
        feeAmount = 0;
    }
}
