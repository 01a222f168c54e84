package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.Optional;

/** Assigns the reserved account ids to owner keys. The caller holds a transaction. */
record OwnerTable(JournaledTables tables) {
    /** The faucet costs its caller nothing, so it can take only this many ids. */
    static final int MAX_FAUCET_OWNER_COUNT = 100_000;

    Optional<Integer> findAccountId(VerifyingKey ownerKey) {
        return tables.findRow(
                row -> row.getInt(1), "SELECT account_id FROM owners WHERE owner_key = ?", (Object) ownerKey.toBytes());
    }

    Optional<VerifyingKey> findOwnerKey(int accountId) {
        return tables.findRow(
                row -> new VerifyingKey(row.getBytes(1)),
                "SELECT owner_key FROM owners WHERE account_id = ?",
                accountId);
    }

    VerifyingKey getOwnerKey(int accountId) {
        return findOwnerKey(accountId)
                .orElseThrow(() ->
                        new RegistryRefusalException(RefusalCode.NOT_FOUND, "no owner key has accountId=" + accountId));
    }

    int addOwner(VerifyingKey ownerKey, boolean isFromFaucet) {
        long accountId = getLastAccountId() + 1;
        if (accountId > Limits.LAST_OWNER_KEY_ID) {
            throw new RegistryRefusalException(
                    RefusalCode.SUPPLY_LIMIT, "all account ids up to " + Limits.LAST_OWNER_KEY_ID + " are assigned");
        }
        // Skipped ids do not count. The first test spares the count of the rows while no id is that high.
        if (isFromFaucet
                && accountId >= Limits.FIRST_OWNER_KEY_ID + MAX_FAUCET_OWNER_COUNT
                && tables.queryLong("SELECT count(*) FROM owners") >= MAX_FAUCET_OWNER_COUNT) {
            throw new RegistryRefusalException(
                    RefusalCode.SUPPLY_LIMIT, "the faucet admits no owner after ownerCount=" + MAX_FAUCET_OWNER_COUNT);
        }
        tables.putRow("owners", accountId, ownerKey.toBytes());
        return (int) accountId;
    }

    /** Restores a lost assignment, unless the key or the id has another. */
    void restoreOwner(int accountId, VerifyingKey ownerKey) {
        if (findOwnerKey(accountId).isEmpty() && findAccountId(ownerKey).isEmpty()) {
            tables.putRow("owners", accountId, ownerKey.toBytes());
        }
    }

    /** Keeps the ids that lost entries may have assigned from other keys, because the engine may have opened those accounts. */
    void skipIds(long idCount) {
        tables.putRow("skipped_owner_ids", getLastAccountId() + idCount);
    }

    private long getLastAccountId() {
        return Math.max(
                Limits.FIRST_OWNER_KEY_ID - 1,
                Math.max(
                        tables.queryLong("SELECT max(account_id) FROM owners"),
                        tables.queryLong("SELECT max(last_account_id) FROM skipped_owner_ids")));
    }
}
