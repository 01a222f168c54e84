package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.Optional;

/**
 * The request ids that each wallet has used. For lost deposits of which an earlier release restored only the sum, it has the latest ids and a
 * range that includes the others. The caller holds a transaction.
 */
record WalletRequests(JournaledTables tables) {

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
}
