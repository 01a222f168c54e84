package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.Registry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Issues deposit receipts, and restores lost deposits from those that return. The caller holds a transaction. */
final class DepositReceipts {
    /** An accepted loss is one journal entry, which must fit one request to the mirror. Ranges stand for further request ids. */
    private static final int MAX_RESTORED_REQUEST_COUNT = 100_000;

    private final Ledger ledger;
    private final FundingTable fundings;
    private final WalletRequests walletRequests;
    private final WalletTotals walletTotals;
    private final Digest secret;

    /** The order of arrival keeps the order of the fundings. */
    private final Map<Digest, DepositReceipt> lostReceiptsByTag = Collections.synchronizedMap(new LinkedHashMap<>());

    DepositReceipts(
            Ledger ledger,
            FundingTable fundings,
            WalletRequests walletRequests,
            WalletTotals walletTotals,
            Digest secret) {
        this.ledger = ledger;
        this.fundings = fundings;
        this.walletRequests = walletRequests;
        this.walletTotals = walletTotals;
        this.secret = secret;
    }

    List<DepositReceipt> createReceipts(long afterNumber) {
        List<DepositReceipt> receipts = new ArrayList<>();
        List<DepositReceipt.Entry> entries = ledger.getReceiptEntries(afterNumber, Registry.MAX_PAGE_LENGTH);
        for (int index = 0;
                index < entries.size();
                index += receipts.getLast().entries().size()) {
            receipts.add(createReceipt(
                    afterNumber + index,
                    entries.subList(index, Math.min(entries.size(), index + DepositReceipt.MAX_ENTRY_COUNT))));
        }
        return receipts;
    }

    /** Returns a receipt for as many of {@code entries} as the limit on its fundings allows. */
    private DepositReceipt createReceipt(long precedingNumber, List<DepositReceipt.Entry> entries) {
        long lastNumber = precedingNumber + entries.size();
        long endNumber = entries.getLast().isFromWallet() ? lastNumber : fundings.findEndNumber(lastNumber);
        List<DepositReceipt.Funding> entryFundings =
                fundings.listFundings(precedingNumber, endNumber, DepositReceipt.MAX_FUNDING_COUNT).stream()
                        .limit(DepositReceipt.MAX_FUNDING_COUNT)
                        .toList();
        if (entryFundings.size() == DepositReceipt.MAX_FUNDING_COUNT) {
            lastNumber = Math.min(lastNumber, entryFundings.getLast().lastDepositNumber());
        }
        return new DepositReceipt(
                        precedingNumber + 1,
                        ledger.getDepositedTotal(precedingNumber),
                        entries.subList(0, (int) (lastNumber - precedingNumber)),
                        List.of(),
                        entryFundings,
                        Digest.ZERO)
                .withTag(secret);
    }

    DepositReceipt.Page createTotalsPage(long checkpointedNumber, long afterAccountId) {
        long lastNumber = clampSummaryNumber(checkpointedNumber);
        List<DepositReceipt> receipts = new ArrayList<>();
        List<DepositReceipt.WalletTotal> totals = new ArrayList<>();
        int itemCount = 0;
        for (DepositReceipt.WalletTotal total :
                walletTotals.listTotals(lastNumber, afterAccountId, DepositReceipt.MAX_ENTRY_COUNT)) {
            int addedCount = 1 + total.latestDeposits().size();
            if (itemCount + addedCount > DepositReceipt.MAX_SUMMARY_ITEM_COUNT) {
                receipts.add(createSummaryReceipt(lastNumber, totals, List.of()));
                totals.clear();
                itemCount = 0;
            }
            totals.add(total);
            itemCount += addedCount;
        }
        receipts.add(createSummaryReceipt(lastNumber, totals, List.of()));
        return new DepositReceipt.Page(lastNumber, receipts);
    }

    DepositReceipt.Page createFundingsPage(long checkpointedNumber, long afterNumber) {
        long lastNumber = clampSummaryNumber(checkpointedNumber);
        return new DepositReceipt.Page(
                lastNumber,
                fundings.listFundings(afterNumber, lastNumber, DepositReceipt.MAX_ENTRY_COUNT).stream()
                        .gather(Gatherers.windowFixed(DepositReceipt.MAX_SUMMARY_ITEM_COUNT))
                        .map(window -> createSummaryReceipt(lastNumber, List.of(), window))
                        .toList());
    }

    private long clampSummaryNumber(long checkpointedNumber) {
        return Math.clamp(checkpointedNumber, walletTotals.getLastReplacedNumber(), ledger.getLastDepositNumber());
    }

    private DepositReceipt createSummaryReceipt(
            long lastNumber, List<DepositReceipt.WalletTotal> totals, List<DepositReceipt.Funding> earlierFundings) {
        return new DepositReceipt(
                        lastNumber + 1,
                        ledger.getDepositedTotal(lastNumber),
                        List.of(),
                        totals,
                        earlierFundings,
                        Digest.ZERO)
                .withTag(secret);
    }

    void addReceipt(DepositReceipt receipt) {
        if (receipt.getLastNumber() > ledger.getLastDepositNumber() && receipt.verifyTag(secret)) {
            lostReceiptsByTag.put(receipt.tag(), receipt);
        }
    }

    /** Returns whether {@link #listLostReceipts} may return any. It needs no transaction. */
    boolean hasLostReceipts() {
        return !lostReceiptsByTag.isEmpty();
    }

    /** Returns the receipts with deposits that the ledger lacks, in ascending order. Those of different operators overlap. */
    List<DepositReceipt> listLostReceipts() {
        long lastNumber = ledger.getLastDepositNumber();
        lostReceiptsByTag.values().removeIf(receipt -> receipt.getLastNumber() <= lastNumber);
        return lostReceiptsByTag.values().stream()
                .sorted(Comparator.comparingLong(DepositReceipt::firstNumber))
                .toList();
    }

    /** Extends the ledger to at least {@code lastNumber}, where its total is {@code lastTotal}, and returns a line for each change. */
    List<String> restoreDeposits(long lastNumber, long lastTotal) {
        List<String> report = new ArrayList<>();
        int requestCount = 0;
        for (DepositReceipt receipt : listLostReceipts()) {
            replaceUnknownDeposits(receipt.firstNumber() - 1, receipt.precedingTotal(), report);
            if (receipt.entries().isEmpty()) {
                requestCount += restoreWalletTotals(receipt, MAX_RESTORED_REQUEST_COUNT - requestCount, report);
                receipt.fundings().forEach(funding -> fundings.restoreFunding(funding, receipt.getLastNumber()));
            } else {
                restoreEntries(receipt, report);
            }
        }
        replaceUnknownDeposits(lastNumber, lastTotal, report);
        return report;
    }

    /**
     * Appends the entries that continue the ledger, with their fundings. If {@code receipt} has missed an earlier acceptance, a
     * request may have been repeated since, and its entry is not restored.
     */
    private void restoreEntries(DepositReceipt receipt, List<String> report) {
        Set<Long> restoredEndNumbers = new LinkedHashSet<>();
        long number = receipt.firstNumber();
        long precedingTotal = receipt.precedingTotal();
        for (DepositReceipt.Entry entry : receipt.entries()) {
            if (number == ledger.getLastDepositNumber() + 1 && precedingTotal == ledger.getDepositedTotal(number - 1)) {
                Optional<DepositReceipt.Funding> entryFunding = receipt.findFunding(number);
                if (hasExecuted(entry, entryFunding)) {
                    replaceUnknownDeposits(number, precedingTotal + entry.amount(), report);
                } else {
                    long debitedAmount = ledger.restoreDeposit(entry);
                    entryFunding.ifPresent(funding -> restoredEndNumbers.add(funding.lastDepositNumber()));
                    report.add("restored deposit_number=" + number
                            + formatDebit(entry.accountId(), entry.amount(), debitedAmount));
                }
            }
            number++;
            precedingTotal += entry.amount();
        }
        receipt.fundings().stream()
                .filter(funding -> restoredEndNumbers.contains(funding.lastDepositNumber()))
                .forEach(funding -> fundings.restoreFunding(funding, receipt.getLastNumber()));
    }

    private boolean hasExecuted(DepositReceipt.Entry entry, Optional<DepositReceipt.Funding> entryFunding) {
        return entry.isFromWallet()
                ? walletRequests
                        .findDeposit(entry.accountId(), entry.requestId())
                        .isPresent()
                : entryFunding.stream().anyMatch(funding -> fundings.hasCompleteFunding(funding.requestId()));
    }

    /**
     * Debits each wallet for its deposits before {@code receipt} that were not restored one by one. Returns how many of their request
     * ids it has restored, which is at most {@code maxRequestCount}.
     */
    private int restoreWalletTotals(DepositReceipt receipt, int maxRequestCount, List<String> report) {
        int requestCount = 0;
        long lastNumber = receipt.firstNumber() - 1;
        for (DepositReceipt.WalletTotal total : receipt.walletTotals()) {
            long amount = walletTotals.restoreTotal(total, lastNumber);
            if (amount > 0) {
                requestCount += walletRequests.restoreRequests(total, amount, maxRequestCount - requestCount);
                long debitedAmount = ledger.debitReplacedDeposits(total.accountId(), amount);
                report.add("debited last_deposit_number=" + lastNumber
                        + formatDebit(total.accountId(), amount, debitedAmount));
            }
        }
        return requestCount;
    }

    private String formatDebit(int accountId, long amount, long debitedAmount) {
        long debt = ledger.getWalletDebt(accountId);
        return " account=" + accountId + " amount=" + formatAmount(amount) + " wallet_debit="
                + formatAmount(debitedAmount) + (debt > 0 ? " wallet_debt=" + formatAmount(debt) : "");
    }

    private void replaceUnknownDeposits(long lastNumber, long lastTotal, List<String> report) {
        long knownNumber = ledger.getLastDepositNumber();
        if (lastNumber > knownNumber) {
            ledger.replaceLostDeposits(lastNumber, lastTotal);
            report.add("NOT restored deposit_numbers=" + (knownNumber + 1) + ".." + lastNumber + " total="
                    + formatAmount(ledger.getDepositedTotal(lastNumber) - ledger.getDepositedTotal(knownNumber))
                    + ": those that the exchange has credited stay credited, and the others go to the insurance fund");
        }
    }

    private static String formatAmount(long cashUnits) {
        return Decimals.toCashAmount(cashUnits).toPlainString();
    }
}
