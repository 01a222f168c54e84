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
    private final WalletTotals walletTotals;
    private final Digest secret;
    private final Map<Digest, DepositReceipt> lostReceiptsByTag = new ConcurrentHashMap<>();

    DepositReceipts(Ledger ledger, WalletTotals walletTotals, Digest secret) {
        this.ledger = ledger;
        this.walletTotals = walletTotals;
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

    DepositReceipt createTotalsReceipt(long checkpointedNumber, long afterAccountId) {
        long lastNumber =
                Math.clamp(checkpointedNumber, walletTotals.getLastReplacedNumber(), ledger.getLastDepositNumber());
        return new DepositReceipt(
                        lastNumber + 1,
                        ledger.getDepositedTotal(lastNumber),
                        List.of(),
                        walletTotals.listTotals(lastNumber, afterAccountId, DepositReceipt.MAX_ENTRY_COUNT),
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
        for (DepositReceipt receipt : listLostReceipts()) {
            long number = receipt.firstNumber();
            long precedingTotal = receipt.precedingTotal();
            replaceUnknownDeposits(number - 1, precedingTotal, report);
            restoreWalletTotals(receipt, report);
            for (DepositReceipt.Entry entry : receipt.entries()) {
                if (number == ledger.getLastDepositNumber() + 1
                        && precedingTotal == ledger.getDepositedTotal(number - 1)) {
                    long debitedAmount = ledger.restoreDeposit(entry);
                    report.add("restored deposit_number=" + number
                            + formatDebit(entry.accountId(), entry.amount(), debitedAmount));
                }
                number++;
                precedingTotal += entry.amount();
            }
        }
        replaceUnknownDeposits(lastNumber, lastTotal, report);
        return report;
    }

    /** Debits each wallet for its deposits before {@code receipt} that were not restored one by one. */
    private void restoreWalletTotals(DepositReceipt receipt, List<String> report) {
        long lastNumber = receipt.firstNumber() - 1;
        for (DepositReceipt.WalletTotal total : receipt.walletTotals()) {
            long amount = walletTotals.restoreTotal(total, lastNumber);
            if (amount > 0) {
                long debitedAmount = ledger.debitReplacedDeposits(total.accountId(), amount);
                report.add("debited last_deposit_number=" + lastNumber
                        + formatDebit(total.accountId(), amount, debitedAmount));
            }
        }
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
