package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.JournalReceipt;
import java.util.Comparator;
import java.util.Optional;

/** Issues receipts, and keeps the latest one that proves a loss of entries. The caller holds a transaction. */
final class Receipts {
    /** An accepted loss shortens the journal, so the entry count orders only the receipts between two of them. */
    private static final Comparator<JournalReceipt> ISSUE_ORDER =
            Comparator.comparingLong(JournalReceipt::lossCount).thenComparingLong(JournalReceipt::entryCount);

    private final JournaledTables tables;
    private final Ledger ledger;
    private final Digest secret;
    private volatile JournalReceipt lostReceipt = JournalReceipt.NONE;

    Receipts(JournaledTables tables, Ledger ledger, Digest secret) {
        this.tables = tables;
        this.ledger = ledger;
        this.secret = secret;
    }

    JournalReceipt createReceipt() {
        long lastNumber = ledger.getLastDepositNumber();
        return new JournalReceipt(
                        getLossCount(),
                        tables.getEntryCount(),
                        tables.getHead().getHashPrefix(),
                        lastNumber,
                        ledger.getDepositedTotal(lastNumber),
                        Digest.ZERO)
                .withTag(secret);
    }

    void checkReceipt(JournalReceipt receipt) {
        if (ISSUE_ORDER.compare(receipt, findLostReceipt().orElse(JournalReceipt.NONE)) > 0 && provesLoss(receipt)) {
            lostReceipt = receipt;
        }
    }

    /** A newer copy of the journal or an accepted loss may have arrived since the receipt did. */
    Optional<JournalReceipt> findLostReceipt() {
        return Optional.of(lostReceipt).filter(this::provesLoss);
    }

    /** Returns whether any receipt has proved a loss since the start. It needs no transaction. */
    boolean hasSeenLoss() {
        return lostReceipt.entryCount() > 0;
    }

    /** Voids all earlier receipts, and those of lost entries with up to {@code lossCount} losses. */
    void acceptLoss(long lossCount) {
        tables.putRow("accepted_losses", Math.max(lossCount, getLossCount()) + 1);
    }

    /** Voids only {@code receipt}, whose last entries nobody was shown. */
    void abandonReceipt(JournalReceipt receipt) {
        tables.putRow("abandoned_receipts", receipt.tag().toString());
    }

    /** A void receipt still protects its deposit numbers: its operator may have been down when the loss was accepted. */
    boolean provesLoss(JournalReceipt receipt) {
        return receipt.entryCount() > 0
                && !tables.getAppliedEntries().containsPrefix(receipt.entryCount(), receipt.hashPrefix())
                && receipt.verifyTag(secret)
                && (receipt.lossCount() >= getLossCount()
                        || receipt.lastDepositNumber() > ledger.getLastDepositNumber())
                && tables.queryLong(
                                "SELECT count(*) FROM abandoned_receipts WHERE tag = ?",
                                receipt.tag().toString())
                        == 0;
    }

    long getLossCount() {
        return tables.queryLong("SELECT max(number) FROM accepted_losses");
    }
}
