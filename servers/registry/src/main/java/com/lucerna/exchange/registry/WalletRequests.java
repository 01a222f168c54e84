package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositReceipt.WalletDeposit;
import com.lucerna.exchange.settlement.DepositReceipt.WalletTotal;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.List;
import java.util.Optional;

/**
 * The request ids that each wallet has used. For lost deposits that only a {@link WalletTotal} covers, it has the latest ids and a
 * range that includes the others. The caller holds a transaction.
 */
record WalletRequests(JournaledTables tables) {
    /** Bounds the space that one wallet takes on each operator. */
    private static final int MAX_LATEST_DEPOSIT_COUNT = 100;

    Optional<Deposit> findDeposit(int accountId, long requestId) {
        return tables.findRow(
                row -> new Deposit(row.getLong(1), accountId, row.getLong(2)),
                "SELECT number, amount FROM wallet_requests WHERE account_id = ? AND request_id = ?",
                accountId,
                requestId);
    }

    /** Throws if a lost deposit that {@link #findDeposit} does not return may have had {@code requestId}. */
    void checkOutsideLostRanges(int accountId, long requestId) {
        Optional<String> range =
                tables.findRow(row -> "[" + row.getLong(1) + ", " + row.getLong(2) + "]", """
                SELECT min_request_id, max_request_id FROM lost_request_ranges
                WHERE account_id = ? AND ? BETWEEN min_request_id AND max_request_id
                ORDER BY min_request_id, max_request_id DESC""", accountId, requestId);
        if (range.isPresent()) {
            throw new RegistryRefusalException(
                    RefusalCode.REQUEST_ID_REUSED,
                    "requestId=" + requestId
                            + " may have executed before the registry lost entries, which the statement of accountId="
                            + accountId + " shows; a new deposit needs a requestId outside " + range.get());
        }
    }

    /** Returns the total {@code amount} of a wallet's deposits up to {@code lastNumber}, with their request ids. */
    WalletTotal createTotal(int accountId, long amount, long lastNumber) {
        List<WalletDeposit> latestDeposits = tables.queryRows(
                row -> new WalletDeposit(row.getLong(1), row.getLong(2), row.getLong(3)),
                "SELECT request_id, number, amount FROM wallet_requests WHERE account_id = ? AND number <= ? ORDER BY number DESC LIMIT ?",
                accountId,
                lastNumber,
                MAX_LATEST_DEPOSIT_COUNT);
        return tables.findRow(
                        row -> new WalletTotal(accountId, amount, row.getLong(1), row.getLong(2), latestDeposits),
                        """
                SELECT min(min_request_id), max(max_request_id) FROM (
                    SELECT min_request_id, max_request_id FROM lost_request_ranges WHERE account_id = ?1
                    UNION ALL SELECT request_id, request_id FROM wallet_requests WHERE account_id = ?1 AND number <= ?2)""",
                        accountId,
                        lastNumber)
                .orElseThrow();
    }

    /**
     * Records the request ids of the deposits in {@code total} that the ledger lacks, whose sum is {@code missingAmount}. Returns
     * how many it has recorded one by one, which is at most {@code limit}.
     */
    int restoreRequests(WalletTotal total, long missingAmount, int limit) {
        int accountId = total.accountId();
        List<WalletDeposit> deposits = total.latestDeposits().stream()
                .filter(deposit -> findDeposit(accountId, deposit.requestId()).isEmpty())
                .limit(limit)
                .toList();
        deposits.forEach(deposit ->
                tables.putRow("restored_requests", accountId, deposit.requestId(), deposit.number(), deposit.amount()));
        if (deposits.stream().mapToLong(WalletDeposit::amount).sum() < missingAmount) {
            tables.putRow("lost_request_ranges", accountId, total.minRequestId(), total.maxRequestId());
        }
        return deposits.size();
    }
}
