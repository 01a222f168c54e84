package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import java.util.List;

/** Deletes old deposits that no engine can need, because the latest checkpoint includes them. The caller holds a transaction. */
record DepositPruning(JournaledTables tables, Ledger ledger, CheckpointTable checkpoints) {
    private record OldDeposit(long number, int accountId, long requestId, boolean isFromWallet) {}

    /** Deletes {@code pageLength} deposits before the latest {@code retainedCount}, and returns false if there are not as many. */
    boolean prunePage(int retainedCount, int pageLength) {
        // The deposit at the cursor stays, because the next checkpoint can have the same one.
        long cursor = checkpoints
                .findCheckpoint(checkpoints.getLatestEpoch())
                .map(certificate -> certificate.checkpoint().depositCursor())
                .orElse(0L);
        List<OldDeposit> page = tables.queryRows(
                row -> new OldDeposit(row.getLong(1), row.getInt(2), row.getLong(3), row.getObject(3) != null),
                "SELECT number, account_id, request_id FROM deposits WHERE number <= ? ORDER BY number LIMIT ?",
                Math.min(cursor - 1, ledger.getLastDepositNumber() - retainedCount),
                pageLength);
        if (page.size() < pageLength) {
            return false;
        }
        var requests = new WalletRequests(tables);
        long maxAccountId = tables.queryLong("SELECT max_account_id FROM pruned_deposits");
        for (OldDeposit deposit : page) {
            maxAccountId = Math.max(maxAccountId, deposit.accountId());
            if (deposit.isFromWallet()) {
                requests.addPrunedRequest(deposit.accountId(), deposit.requestId());
            }
        }
        tables.putRow("pruned_deposits", 0, page.getLast().number(), maxAccountId);
        return true;
    }
}
