package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.Registry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Restores lost deposits, with their requests and owner keys, from what the exchange's logs hold. Thread-safe. */
final class LoggedDeposits {
    private final JournaledTables tables;
    private final Ledger ledger;
    private final Map<Long, Deposit> depositsByNumber = new ConcurrentHashMap<>();

    LoggedDeposits(JournaledTables tables, Ledger ledger) {
        this.tables = tables;
        this.ledger = ledger;
    }

    void addDeposits(List<Deposit> deposits) {
        for (Deposit deposit : deposits) {
            RequestChecks.checkRange("accountId", deposit.accountId(), 0, Ledger.MAX_ACCOUNT_ID);
            RequestChecks.checkRange("amount", deposit.amount(), 1, Ledger.MAX_TOTAL);
            depositsByNumber.merge(
                    deposit.number(), deposit, (earlier, later) -> earlier.request() == null ? later : earlier);
        }
    }

    /** Returns the last number up to which the logs continue the deposits after {@code afterNumber}. */
    long findLastNumber(long afterNumber) {
        long number = afterNumber;
        while (depositsByNumber.containsKey(number + 1)) {
            number++;
        }
        return number;
    }

    /** Appends the deposits that continue the ledger, and returns how many of them have no request. */
    long restoreDeposits() {
        long afterNumber = tables.computeReadOnly(ledger::getLastDepositNumber);
        List<Deposit> deposits = LongStream.rangeClosed(afterNumber + 1, findLastNumber(afterNumber))
                .mapToObj(number -> Objects.requireNonNull(depositsByNumber.get(number)))
                .toList();
        deposits.stream()
                .gather(Gatherers.windowFixed(Registry.MAX_PAGE_LENGTH))
                .forEach(page -> tables.computeInTransaction(() -> {
                    page.forEach(this::restoreDeposit);
                    return true;
                }));
        depositsByNumber.clear();
        return deposits.stream().filter(deposit -> deposit.request() == null).count();
    }

    /** A funding's digest is not in the log, so its repetition is refused. */
    private void restoreDeposit(Deposit deposit) {
        if (deposit.ownerKey() != null) {
            new OwnerTable(tables).restoreOwner(deposit.accountId(), deposit.ownerKey());
        }
        Deposit.Request request = deposit.request();
        // After a rollback that nobody noticed, the request may have been repeated under another number.
        boolean isNewWalletRequest = request != null
                && request.isFromWallet()
                && new WalletRequests(tables)
                        .findDeposit(deposit.accountId(), request.requestId())
                        .isEmpty();
        ledger.restoreDeposit(new DepositReceipt.Entry(
                deposit.accountId(), deposit.amount(), isNewWalletRequest, request == null ? 0 : request.requestId()));
        if (request != null && !request.isFromWallet()) {
            new FundingTable(tables)
                    .restoreFunding(
                            new FundingTable.Funding(request.requestId(), Digest.ZERO, deposit.number()),
                            deposit.number());
        }
    }
}
