package com.lucerna.exchange.engine;

import java.util.List;

/**
 * The totals of a frozen state and the invariants that it breaks. Amounts have 6 decimals.
 *
 * @param depositCursor the number of the last credited deposit
 * @param depositedTotal the sum of all credited deposits
 * @param withdrawnTotal the sum of all accounts' lifetime withdrawals
 * @param violations one message for each broken invariant: money is conserved, and in each market longs equal shorts
 */
public record StateAudit(long depositCursor, long depositedTotal, long withdrawnTotal, List<String> violations) {

    /** One account's lifetime withdrawn amount, which is positive. */
    public record WithdrawalTotal(int accountId, long amount) {}

    public StateAudit {
        violations = List.copyOf(violations);
    }

    /** Returns whether the state may be signed. */
    public boolean isPassed() {
        return violations.isEmpty();
    }
}
