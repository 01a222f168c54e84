package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The executed fundings by request id, including those that an accepted loss restored without their wallet amounts. The caller holds a transaction. */
record FundingTable(JournaledTables tables) {
    /** {@code requestDigest} is the SHA-256 of the request's message, or zero if its deposits after {@code lastDepositNumber} were lost. */
    record Funding(long requestId, Digest requestDigest, long lastDepositNumber) {}

    /** Returns the earlier execution of a request. It throws if that had different grants, or was restored only in part. */
    Optional<Funding> findExecution(long requestId, Digest requestDigest) {
        Optional<Funding> earlier = findFunding(requestId);
        if (earlier.isPresent() && !earlier.get().requestDigest().equals(requestDigest)) {
            String cause = isComplete(earlier.get())
                    ? " had different grants"
                    : " has executed, but an accepted loss restored its deposits only up to number="
                            + earlier.get().lastDepositNumber()
                            + "; fund its walletAmounts, and the depositAmounts that the accounts' statements lack, with a new requestId";
            throw new RegistryRefusalException(RefusalCode.REQUEST_ID_REUSED, "requestId=" + requestId + cause);
        }
        return earlier;
    }

    void putFunding(Funding funding) {
        tables.putRow("fundings", funding.requestId(), funding.requestDigest().toString(), funding.lastDepositNumber());
    }

    boolean hasCompleteFunding(long requestId) {
        return findFunding(requestId).filter(FundingTable::isComplete).isPresent();
    }

    /** Records a lost funding whose deposits up to {@code restoredNumber} are restored. Its wallet amounts are unpaid. */
    void restoreFunding(Funding funding, long restoredNumber) {
        if (!hasCompleteFunding(funding.requestId())) {
            putFunding(
                    funding.lastDepositNumber() <= restoredNumber
                            ? funding
                            : new Funding(funding.requestId(), Digest.ZERO, restoredNumber));
            tables.putRow("restored_fundings", funding.requestId(), 0);
        }
    }

    /**
     * Returns the first {@code limit} fundings that created deposits in ({@code afterNumber}, {@code lastNumber}]. Of those that
     * ended at one number, only the first has deposits.
     */
    List<Funding> listFundings(long afterNumber, long lastNumber, int limit) {
        return tables.queryRows(FundingTable::mapFunding, """
                SELECT fundings.*, min(fundings.rowid) FROM fundings CROSS JOIN deposits ON number = last_deposit_number
                WHERE last_deposit_number > ?1 AND deposits.request_id IS NULL AND last_deposit_number <=
                    (SELECT coalesce(min(last_deposit_number), ?2) FROM fundings WHERE last_deposit_number >= ?2)
                GROUP BY last_deposit_number ORDER BY last_deposit_number LIMIT ?3""", afterNumber, lastNumber, limit);
    }

    boolean hasUnpaidWallets(long requestId) {
        return tables.queryLong("SELECT NOT has_paid_wallets FROM restored_fundings WHERE request_id = ?", requestId)
                != 0;
    }

    void markWalletsPaid(long requestId) {
        tables.putRow("restored_fundings", requestId, 1);
    }

    private Optional<Funding> findFunding(long requestId) {
        return tables.findRow(FundingTable::mapFunding, "SELECT * FROM fundings WHERE request_id = ?", requestId);
    }

    private static boolean isComplete(Funding funding) {
        return !funding.requestDigest().equals(Digest.ZERO);
    }

    private static Funding mapFunding(ResultSet row) throws SQLException {
        return new Funding(row.getLong(1), Digest.fromString(row.getString(2)), row.getLong(3));
    }
}
