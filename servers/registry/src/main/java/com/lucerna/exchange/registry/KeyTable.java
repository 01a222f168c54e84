package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RequestChecks.checkRange;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.Registry;

/** The revoked API keys and the highest issued one, as operators have reported them. The caller holds a transaction. */
final class KeyTable {
    /** The primary keys of the rows of {@code issued_keys}, one for each range of ids. */
    private static final int ADMINISTRATOR_ROW_ID = 0;

    private static final int ENGINE_ROW_ID = 1;

    private final JournaledTables tables;

    KeyTable(JournaledTables tables) {
        this.tables = tables;
    }

    /** Puts no row for what is already known, because every operator reports each change, and again when it replays it. */
    void addChanges(KeyChanges changes) {
        int rowId = Limits.isEngineId(changes.maxIssuedKeyId()) ? ENGINE_ROW_ID : ADMINISTRATOR_ROW_ID;
        if (changes.maxIssuedKeyId() > getMaxKeyId(rowId)) {
            tables.putRow("issued_keys", rowId, changes.maxIssuedKeyId());
        }
        for (int keyId : changes.revokedKeyIds()) {
            checkRange("keyId", keyId, 1, Integer.MAX_VALUE);
            if (tables.queryLong("SELECT count(*) FROM revoked_keys WHERE key_id = ?", keyId) == 0) {
                tables.putRow("revoked_keys", keyId);
            }
        }
    }

    /** Returns the first page of the revoked keys after {@code afterKeyId}. */
    KeyChanges getChanges(int afterKeyId) {
        return new KeyChanges(
                getMaxKeyId(ADMINISTRATOR_ROW_ID),
                tables.queryRows(
                        row -> row.getInt(1),
                        "SELECT key_id FROM revoked_keys WHERE key_id > ? ORDER BY key_id LIMIT ?",
                        afterKeyId,
                        Registry.MAX_PAGE_LENGTH),
                getMaxKeyId(ENGINE_ROW_ID));
    }

    private int getMaxKeyId(int rowId) {
        return Math.toIntExact(tables.queryLong("SELECT max_key_id FROM issued_keys WHERE row_id = ?", rowId));
    }
}
