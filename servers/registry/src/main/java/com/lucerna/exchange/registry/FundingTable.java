package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.sql.ResultSet;
import java.sql.SQLException;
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

    private boolean hasCompleteFunding(long requestId) {
        return findFunding(requestId).filter(FundingTable::isComplete).isPresent();
    }

    /** Records a lost funding whose deposits up to {@code restoredNumber} are restored. Its wallet amounts are unpaid. */
    void restoreFunding(long requestId, long restoredNumber) {
        if (!hasCompleteFunding(requestId)) {
            putFunding(new Funding(requestId, Digest.ZERO, restoredNumber));
            tables.putRow("restored_fundings", requestId, 0);
        }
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
