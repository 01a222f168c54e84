package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Voids the receipt of an operator whose last entries the journal has replaced. That happens if every replica lost entries that only
 * a minority had stored, and the majority confirmed the journal without them. Nobody was shown those entries. Thread-safe.
 */
final class AbandonedBranches {
    private final SqliteRegistry registry;
    private final JournalConfirmation confirmation;
    private final Map<PeerIdentity, JournalReceipt> lostReceipts = new HashMap<>();
    private final Set<JournalReceipt> divergedReceipts = new HashSet<>();

    AbandonedBranches(SqliteRegistry registry, JournalConfirmation confirmation) {
        this.registry = registry;
        this.confirmation = confirmation;
    }

    synchronized void addLostReceipt(PeerIdentity operator, JournalReceipt receipt) {
        lostReceipts.put(operator, receipt);
    }

    /** Only its entries tell whether a receipt beyond the journal's end continues the journal. */
    synchronized void addReturnedPages(PeerIdentity operator, List<JournalPage> pages) {
        JournalReceipt receipt = lostReceipts.get(operator);
        if (receipt != null && registry.isOfOtherBranch(pages)) {
            divergedReceipts.add(receipt);
        }
    }

    /** Does nothing until a majority's receipts match the journal. */
    synchronized void abandonLostReceipt() {
        registry.findLostReceipt()
                .filter(receipt ->
                        receipt.entryCount() <= registry.getEntryCount() || divergedReceipts.contains(receipt))
                .filter(_ -> confirmation.hasReached(JournalConfirmation.Stage.RECEIPTS_MATCH))
                .ifPresent(receipt -> {
                    registry.abandonReceipt(receipt);
                    LoggerFactory.getLogger(AbandonedBranches.class)
                            .warn(
                                    "a majority of the operators has confirmed other entries than those of a receipt for entryCount={} lastDepositNumber={}, which is now void",
                                    receipt.entryCount(),
                                    receipt.lastDepositNumber());
                });
    }
}
