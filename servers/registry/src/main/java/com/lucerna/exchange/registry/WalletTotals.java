package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.DepositReceipt;
import java.util.List;

/**
 * The sum of each wallet's deposits, including lost ones whose numbers went to the insurance fund. Each {@code lastNumber} is at
 * least {@link #getLastReplacedNumber}. The caller holds a transaction.
 */
record WalletTotals(JournaledTables tables, WalletRequests requests) {
    long getLastReplacedNumber() {
        return tables.queryLong("SELECT max(last_number) FROM replaced_wallet_deposits");
    }

    /** Returns the first {@code limit} nonzero totals after {@code afterAccountId}. The inner limit ends the scan of the index. */
    List<DepositReceipt.WalletTotal> listTotals(long lastNumber, long afterAccountId, int limit) {
        return tables.queryRows(
                row -> requests.createTotal(row.getInt(1), row.getLong(2), lastNumber),
                """
                SELECT account_id, sum(amount) FROM (
                    SELECT * FROM (
                        SELECT account_id, sum(amount) AS amount FROM deposits INDEXED BY deposits_by_request
                        WHERE request_id IS NOT NULL AND number <= ?1 AND account_id > ?2
                        GROUP BY account_id ORDER BY account_id LIMIT ?3)
                    UNION ALL SELECT account_id, amount FROM replaced_wallet_deposits WHERE account_id > ?2)
                GROUP BY account_id ORDER BY account_id LIMIT ?3""",
                lastNumber,
                afterAccountId,
                limit);
    }

    /** Raises a wallet's total up to {@code lastNumber} to {@code expected}, and returns the amount that it lacked. */
    long restoreTotal(DepositReceipt.WalletTotal expected, long lastNumber) {
        long replacedAmount = tables.queryLong(
                "SELECT amount FROM replaced_wallet_deposits WHERE account_id = ?", expected.accountId());
        long listedAmount = tables.queryLong(
                "SELECT sum(amount) FROM deposits WHERE account_id = ? AND request_id IS NOT NULL AND number <= ?",
                expected.accountId(),
                lastNumber);
        long missingAmount = Math.max(0, expected.amount() - listedAmount - replacedAmount);
        if (missingAmount > 0) {
            tables.putRow("replaced_wallet_deposits", expected.accountId(), replacedAmount + missingAmount, lastNumber);
        }
        return missingAmount;
    }
}
