package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.registry.FundingTable.Funding;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An operator of release b9a7f895 keeps no copy of the journal, but receipts for deposits. This class issues those, and restores
 * lost deposits from the ones that return. The caller holds a transaction, except for {@link #restoreDeposits}.
 */
final class DepositReceipts {
    /** Such an operator returns its receipts when the cause of a failed renewal contains this text. */
    static final String RETURN_SIGNAL = "both copies of the journal lack confirmed entries";

    /** With these two limits a receipt fits a request body of 64 KiB. */
    private static final int MAX_ENTRY_COUNT = 500;

    private static final int MAX_FUNDING_COUNT = 64;

    private final JournaledTables tables;
    private final Ledger ledger;
    private final FundingTable fundings;
    private final WalletRequests walletRequests;
    private final Digest secret;
    private final Map<Digest, DepositReceipt> returnedReceiptsByTag = new ConcurrentHashMap<>();

    DepositReceipts(JournaledTables tables, Ledger ledger, Digest secret) {
        this.tables = tables;
        this.ledger = ledger;
        this.secret = secret;
        fundings = new FundingTable(tables);
        walletRequests = new WalletRequests(tables);
    }

    /** The page's {@code checkpointedNumber} is 0, so that the operator keeps every receipt. */
    DepositReceipt.Page createPage(long afterNumber) {
        RequestChecks.checkRange("after", afterNumber, 0, Long.MAX_VALUE);
        List<DepositReceipt> receipts = new ArrayList<>();
        // A receipt states the total at the deposit before its first, which must not be pruned.
        long prunedNumber = tables.queryLong("SELECT last_number FROM pruned_deposits");
        long startNumber = Math.max(afterNumber, prunedNumber == 0 ? 0 : prunedNumber + 1);
        for (long number = startNumber;
                number < ledger.getLastDepositNumber() && number - startNumber < Registry.MAX_PAGE_LENGTH;
                number = receipts.getLast().getLastNumber()) {
            receipts.add(createReceipt(number));
        }
        return new DepositReceipt.Page(0, receipts);
    }

    private DepositReceipt createReceipt(long precedingNumber) {
        long lastNumber = Math.min(ledger.getLastDepositNumber(), precedingNumber + MAX_ENTRY_COUNT);
        List<Funding> entryFundings = fundings.listFundings(precedingNumber, lastNumber, MAX_FUNDING_COUNT);
        if (entryFundings.size() == MAX_FUNDING_COUNT) {
            lastNumber = Math.min(lastNumber, entryFundings.getLast().lastDepositNumber());
        }
        List<DepositReceipt.Entry> entries = tables.queryRows(
                row -> new DepositReceipt.Entry(
                        row.getInt(1), row.getLong(2), row.getObject(3) != null, row.getLong(3)),
                "SELECT account_id, amount, request_id FROM deposits WHERE number > ? AND number <= ? ORDER BY number",
                precedingNumber,
                lastNumber);
        return new DepositReceipt(
                        precedingNumber + 1,
                        ledger.getDepositedTotal(precedingNumber),
                        entries,
                        List.of(),
                        entryFundings,
                        Digest.ZERO)
                .withTag(secret);
    }

    void addReceipt(DepositReceipt receipt) {
        if (receipt.getLastNumber() > ledger.getLastDepositNumber() && receipt.verifyTag(secret)) {
            returnedReceiptsByTag.put(receipt.tag(), receipt);
        }
    }

    /** Appends the returned deposits that continue the ledger, in one transaction for each receipt. */
    void restoreDeposits() {
        List<DepositReceipt> receipts = returnedReceiptsByTag.values().stream()
                .sorted(Comparator.comparingLong(DepositReceipt::firstNumber))
                .toList();
        checkContiguous(receipts);
        for (DepositReceipt receipt : receipts) {
            tables.computeInTransaction(() -> {
                restoreEntries(receipt);
                return true;
            });
            returnedReceiptsByTag.remove(receipt.tag());
        }
    }

    /** The operators have a gap only where the earlier release's registry has let them replace receipts with a summary. */
    private void checkContiguous(List<DepositReceipt> receipts) {
        long lastNumber = tables.computeReadOnly(ledger::getLastDepositNumber);
        for (DepositReceipt receipt : receipts) {
            if (receipt.firstNumber() > lastNumber + 1) {
                throw new RegistryRefusalException(
                        RefusalCode.INVALID_REQUEST,
                        "the operators run release b9a7f895 and have returned no receipt for deposit_numbers="
                                + (lastNumber + 1) + ".." + (receipt.firstNumber() - 1)
                                + "; only the registry of that release can restore these from their summary");
            }
            lastNumber = Math.max(lastNumber, receipt.getLastNumber());
        }
    }

    /** If {@code receipt} has missed an earlier acceptance, a request may have been repeated since, and is not restored. */
    private void restoreEntries(DepositReceipt receipt) {
        long number = receipt.firstNumber();
        long precedingTotal = receipt.precedingTotal();
        for (DepositReceipt.Entry entry : receipt.entries()) {
            if (number == ledger.getLastDepositNumber() + 1 && precedingTotal == ledger.getDepositedTotal(number - 1)) {
                Optional<Funding> funding = entry.isFromWallet() ? Optional.empty() : receipt.findFunding(number);
                if (hasExecuted(entry, funding)) {
                    ledger.replaceLostDeposits(number, precedingTotal + entry.amount());
                } else {
                    ledger.restoreDeposit(entry);
                    long restoredNumber = number;
                    funding.filter(found ->
                                    restoredNumber == Math.min(found.lastDepositNumber(), receipt.getLastNumber()))
                            .ifPresent(found -> restoreFundings(receipt, found.lastDepositNumber()));
                }
            }
            number++;
            precedingTotal += entry.amount();
        }
    }

    private void restoreFundings(DepositReceipt receipt, long endNumber) {
        receipt.fundings().stream()
                .filter(funding -> funding.lastDepositNumber() == endNumber)
                .forEach(funding -> fundings.restoreFunding(funding, receipt.getLastNumber()));
    }

    private boolean hasExecuted(DepositReceipt.Entry entry, Optional<Funding> funding) {
        return entry.isFromWallet()
                ? walletRequests
                        .findDeposit(entry.accountId(), entry.requestId())
                        .isPresent()
                : funding.filter(found -> fundings.hasCompleteFunding(found.requestId()))
                        .isPresent();
    }
}
