package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.Registry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/** Issues deposit receipts, and restores lost deposits from those that return. The caller holds a transaction. */
final class DepositReceipts {
    private final Ledger ledger;
    private final Digest secret;
    private final Map<Digest, DepositReceipt> lostReceiptsByTag = new ConcurrentHashMap<>();

    DepositReceipts(Ledger ledger, Digest secret) {
        this.ledger = ledger;
        this.secret = secret;
    }

    List<DepositReceipt> createReceipts(long afterNumber) {
        List<DepositReceipt> receipts = new ArrayList<>();
        ledger.getReceiptEntries(afterNumber, Registry.MAX_PAGE_LENGTH).stream()
                .gather(Gatherers.windowFixed(DepositReceipt.MAX_ENTRY_COUNT))
                .forEachOrdered(entries -> {
                    long precedingNumber = receipts.isEmpty()
                            ? afterNumber
                            : receipts.getLast().getLastNumber();
                    receipts.add(new DepositReceipt(
                                    precedingNumber + 1,
                                    ledger.getDepositedTotal(precedingNumber),
                                    entries,
                                    Digest.ZERO)
                            .withTag(secret));
                });
        return receipts;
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
        for (DepositReceipt receipt : listLostReceipts()) {
            long number = receipt.firstNumber();
            long precedingTotal = receipt.precedingTotal();
            replaceUnknownDeposits(number - 1, precedingTotal, report);
            for (DepositReceipt.Entry entry : receipt.entries()) {
                if (number == ledger.getLastDepositNumber() + 1
                        && precedingTotal == ledger.getDepositedTotal(number - 1)) {
                    long debitedAmount = ledger.restoreDeposit(entry);
                    long debt = ledger.getWalletDebt(entry.accountId());
                    report.add("restored deposit_number=" + number + " account=" + entry.accountId() + " amount="
                            + formatAmount(entry.amount()) + " wallet_debit=" + formatAmount(debitedAmount)
                            + (debt > 0 ? " wallet_debt=" + formatAmount(debt) : ""));
                }
                number++;
                precedingTotal += entry.amount();
            }
        }
        replaceUnknownDeposits(lastNumber, lastTotal, report);
        return report;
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
