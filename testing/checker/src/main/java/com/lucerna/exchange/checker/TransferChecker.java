package com.lucerna.exchange.checker;

import java.util.HashMap;
import java.util.Map;

/** Checks the deposits, withdrawals and claims of accounts that only this process uses. Thread-safe. */
public final class TransferChecker {
    private final ViolationLog violations;
    private final Map<Integer, Totals> totalsByAccount = new HashMap<>();

    private static final class Totals {
        long deposited;
        long withdrawn;
        long paid;
    }

    public TransferChecker(ViolationLog violations) {
        this.violations = violations;
    }

    /** Records a deposit that the registry confirmed. */
    public synchronized void recordDeposit(int accountId, long amount) {
        getTotals(accountId).deposited += amount;
    }

    /** Checks an accepted withdrawal request, whose result names the account's lifetime total. */
    public synchronized void checkWithdrawal(int accountId, long amount, long reportedTotal) {
        Totals totals = getTotals(accountId);
        totals.withdrawn += amount;
        if (totals.withdrawn != reportedTotal) {
            violations.report(
                    Promise.P2,
                    "accountId=" + accountId + " has acknowledged withdrawals of total=" + totals.withdrawn
                            + " but a result names total=" + reportedTotal);
        }
    }

    /**
     * Checks a claim's receipt.
     *
     * @param coveredTotal the account's withdrawals that executed at or before the latest registered checkpoint
     * @param walletPaidTotal what the registry says that it has ever paid to the account
     */
    public synchronized void checkClaim(int accountId, long coveredTotal, long paidAmount, long walletPaidTotal) {
        Totals totals = getTotals(accountId);
        // A receipt can be lost, so the wallet's total may exceed the sum of the receipts.
        totals.paid = Math.max(totals.paid + paidAmount, walletPaidTotal);
        if (totals.paid > coveredTotal) {
            violations.report(
                    Promise.P7,
                    "accountId=" + accountId + " was paid total=" + totals.paid
                            + " but registered checkpoints cover total=" + coveredTotal);
        }
    }

    /** Checks an account's final read. {@code initialDeposit} is what it was funded with. */
    public synchronized void checkAccount(
            int accountId, long initialDeposit, long depositedTotal, long withdrawnTotal) {
        Totals totals = totalsByAccount.getOrDefault(accountId, new Totals());
        if (depositedTotal != initialDeposit + totals.deposited || withdrawnTotal != totals.withdrawn) {
            violations.report(
                    Promise.P11,
                    "accountId=" + accountId + " reads deposited=" + depositedTotal
                            + " withdrawn=" + withdrawnTotal + " but its history has deposited="
                            + (initialDeposit + totals.deposited) + " withdrawn=" + totals.withdrawn);
        }
    }

    private Totals getTotals(int accountId) {
        return totalsByAccount.computeIfAbsent(accountId, _ -> new Totals());
    }
}
