package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.Registry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Restores lost deposits, with their requests and owner keys, from what the exchange's logs hold. Thread-safe. */
final class LoggedDeposits {
    private final JournaledTables tables;
    private final Ledger ledger;
    private final Map<Long, Deposit> depositsByNumber = new ConcurrentHashMap<>();
    private final Map<Integer, VerifyingKey> ownerKeysByAccountId = new ConcurrentHashMap<>();
    private final AtomicLong ownerCursor = new AtomicLong();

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

    void addOwners(DepositLogs.OwnerPage page) {
        for (DepositLogs.Owner owner : page.owners()) {
            RequestChecks.checkRange(
                    "accountId", owner.accountId(), Limits.FIRST_OWNER_KEY_ID, Limits.LAST_OWNER_KEY_ID);
            ownerKeysByAccountId.putIfAbsent(owner.accountId(), owner.ownerKey());
        }
        ownerCursor.accumulateAndGet(page.depositCursor(), Math::max);
    }

    /** Returns the number up to which {@link #addOwners} has the owner of every deposit. */
    long getOwnerCursor() {
        return ownerCursor.get();
    }

    void restoreOwners() {
        ownerKeysByAccountId.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .gather(Gatherers.windowFixed(Registry.MAX_PAGE_LENGTH))
                .forEach(page -> tables.computeInTransaction(() -> {
                    page.forEach(owner -> new OwnerTable(tables).restoreOwner(owner.getKey(), owner.getValue()));
                    return true;
                }));
        ownerCursor.set(0);
        ownerKeysByAccountId.clear();
    }

    /** Returns the last number up to which the logs continue the deposits after {@code afterNumber}. */
    long findLastNumber(long afterNumber) {
        long number = afterNumber;
        while (depositsByNumber.containsKey(number + 1)) {
            number++;
        }
        return number;
    }

    /** Returns how many of the deposits that continue the ledger have no request. */
    long countUnrequested() {
        return listNextDeposits().filter(deposit -> deposit.request() == null).count();
    }

    /** Appends the deposits that continue the ledger. */
    void restoreDeposits() {
        listNextDeposits()
                .gather(Gatherers.windowFixed(Registry.MAX_PAGE_LENGTH))
                .forEach(page -> tables.computeInTransaction(() -> {
                    page.forEach(this::restoreDeposit);
                    return true;
                }));
        depositsByNumber.clear();
    }

    private Stream<Deposit> listNextDeposits() {
        long afterNumber = tables.computeReadOnly(ledger::getLastDepositNumber);
        return LongStream.rangeClosed(afterNumber + 1, findLastNumber(afterNumber))
                .mapToObj(number -> Objects.requireNonNull(depositsByNumber.get(number)));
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
        ledger.restoreDeposit(
                deposit.accountId(), deposit.amount(), isNewWalletRequest, request == null ? 0 : request.requestId());
        if (request != null && !request.isFromWallet()) {
            new FundingTable(tables).restoreFunding(request.requestId(), deposit.number());
        }
    }
}
