package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.RegistryUnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps balance proofs from going back, for one term of a leader. The balances are no part of the journal, so an earlier leader may have
 * served later ones than this replica has, but none beyond the checkpoints that the confirmed journal holds. Thread-safe.
 */
final class BalanceFloor {
    private final SqliteRegistry registry;
    private @Nullable Long minEpoch;

    BalanceFloor(SqliteRegistry registry) {
        this.registry = registry;
    }

    /** The first call fixes the floor. The operators' receipts must have confirmed the journal before it. */
    synchronized long fixMinEpoch() {
        if (minEpoch == null) {
            minEpoch = registry.getLatestBalanceEpoch();
        }
        return minEpoch;
    }

    /** Has the precondition of {@link #fixMinEpoch}. */
    void checkBalances() {
        long expectedEpoch = fixMinEpoch();
        if (registry.getBalances().getEpoch() < expectedEpoch) {
            throw new RegistryUnavailableException("this leader lacks the balances of epoch=" + expectedEpoch
                    + " until an operator sends them, or those of the next checkpoint");
        }
    }
}
