package com.lucerna.exchange.checkpoint;

import java.util.List;

/** An account's lifetime withdrawn total, in units of 10^-6. An account that never withdrew has no leaf. */
public record WithdrawalLeaf(int accountId, long withdrawnTotal) {
    public WithdrawalLeaf {
        if (accountId < 0 || withdrawnTotal <= 0) {
            throw new IllegalArgumentException(
                    "invalid withdrawal leaf: accountId=" + accountId + " withdrawnTotal=" + withdrawnTotal);
        }
    }

    public Digest computeHash() {
        return WithdrawalLeaves.copyOf(List.of(this)).hashLeaf(0);
    }
}
