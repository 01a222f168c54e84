package com.lucerna.exchange.registry;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.ArrayList;
import java.util.List;

/** Gives up the entries that no replica and no operator has, without reusing their deposit numbers. */
record LossAcceptance(JournaledTables tables, Ledger ledger, Receipts receipts, LoggedDeposits loggedDeposits) {
    private static final int ESTIMATED_LOST_OWNER_COUNT = 50_000;

    List<String> acceptLoss(CreditedDeposits credited, long leaderCursor, long nowMs) {
        if (!tables.computeReadOnly(ledger::hasTotals)) {
            throw createRefusal("the journal lacks its first entries; restore it from a backup");
        }
        JournalReceipt lost = tables.computeReadOnly(receipts::findLostReceipt).orElse(JournalReceipt.NONE);
        JournalReceipt original = tables.computeReadOnly(receipts::createReceipt);
        checkLoss(credited, lost, original);
        checkLogsComplete(credited, lost);
        checkOwnersComplete(credited, leaderCursor);
        long loggedNumber = loggedDeposits.findLastNumber(tables.computeReadOnly(ledger::getLastDepositNumber));
        long unrequestedCount = loggedDeposits.countUnrequested();
        boolean lacksRequestIds =
                unrequestedCount > 0 || Math.max(credited.depositCursor(), lost.lastDepositNumber()) > loggedNumber;
        // These come first, because the registry can serve again as soon as it has the deposits.
        if (lacksRequestIds) {
            tables.computeInTransaction(() -> {
                new WalletRequests(tables).refuseAllButLaterTimes(nowMs);
                return true;
            });
        }
        loggedDeposits.restoreOwners();
        loggedDeposits.restoreDeposits();
        JournalReceipt present = tables.computeReadOnly(receipts::createReceipt);
        CreditedDeposits target = credited.depositCursor() > lost.lastDepositNumber()
                ? credited
                : new CreditedDeposits(lost.lastDepositNumber(), lost.depositedTotal());
        // Each transaction is at most as large as the largest funding, so that an operator can copy and return it.
        for (long number = present.lastDepositNumber();
                number < target.depositCursor();
                number += FundingRequest.MAX_GRANT_COUNT) {
            long laterCount = Math.max(0, target.depositCursor() - number - FundingRequest.MAX_GRANT_COUNT);
            tables.computeInTransaction(() -> {
                ledger.replaceLostDeposits(target.depositCursor() - laterCount, target.depositedTotal() - laterCount);
                return true;
            });
        }
        tables.computeInTransaction(() -> {
            // An entry assigns at most one id. Only a receipt that is beyond the journal's end, covers every credited
            // deposit,
            // and follows every earlier loss, counts all lost entries.
            boolean isCounted = lost.entryCount() > original.entryCount()
                    && lost.lastDepositNumber() >= Math.max(credited.depositCursor(), present.lastDepositNumber())
                    && lost.lossCount() == original.lossCount();
            new OwnerTable(tables)
                    .skipIds(Math.max(0, lost.entryCount() - original.entryCount())
                            + (isCounted ? 0 : ESTIMATED_LOST_OWNER_COUNT));
            receipts.acceptLoss(lost.lossCount());
            return true;
        });
        List<String> report = new ArrayList<>();
        if (present.lastDepositNumber() > original.lastDepositNumber()) {
            report.add("restored deposit_numbers=" + (original.lastDepositNumber() + 1) + ".."
                    + present.lastDepositNumber() + ": their wallets are debited, and a repetition has no effect.");
        }
        if (unrequestedCount > 0) {
            report.add(
                    "deposit_count=" + unrequestedCount
                            + " of these were logged without their request, as before rules version 6: no wallet is debited for them.");
        }
        if (target.depositCursor() > present.lastDepositNumber()) {
            report.add("NOT restored deposit_numbers=" + (present.lastDepositNumber() + 1) + ".."
                    + target.depositCursor() + " total="
                    + Decimals.toCashAmount(target.depositedTotal() - present.depositedTotal())
                            .toPlainString()
                    + ": those that the exchange has credited stay credited, and the others go to the insurance fund."
                    + " No wallet is debited for them.");
        }
        if (lacksRequestIds) {
            report.add(
                    "So that none of those executes again, every new deposit now needs the present Unix time in"
                            + " milliseconds or microseconds as its request id, which the command line and the trading page use.");
        }
        report.add("Wallets have returned to entry_count=" + original.entryCount()
                + ": repeat the later fundings of wallets and the later claims.");
        return report;
    }

    /** An id whose owner is unknown could go to another key, whose deposits would then reach that account. */
    private void checkOwnersComplete(CreditedDeposits credited, long leaderCursor) {
        long knownNumber = Math.max(
                loggedDeposits.getOwnerCursor(),
                loggedDeposits.findLastNumber(tables.computeReadOnly(ledger::getLastDepositNumber)));
        if (!credited.equals(CreditedDeposits.NONE) && knownNumber < leaderCursor) {
            throw createRefusal("the exchange may have credited depositCursor=" + leaderCursor
                    + ", but no source shows the accounts that deposits after number=" + knownNumber
                    + " have opened; name a current backup with --log, or start the operators if they are stopped");
        }
    }

    /** A deposit that is not restored debits no wallet, so only explicit totals give it up. */
    private void checkLogsComplete(CreditedDeposits credited, JournalReceipt lost) {
        long loggedNumber = loggedDeposits.findLastNumber(tables.computeReadOnly(ledger::getLastDepositNumber));
        if (credited.equals(CreditedDeposits.NONE) && loggedNumber < lost.lastDepositNumber()) {
            throw createRefusal("no log has deposit_number=" + (loggedNumber + 1)
                    + "; name an archive or a backup that has it with --log, or give up the deposits from that number on with"
                    + " --deposit-cursor " + lost.lastDepositNumber() + " --deposited-total "
                    + Decimals.toCashAmount(lost.depositedTotal()).toPlainString());
        }
    }

    private void checkLoss(CreditedDeposits credited, JournalReceipt lost, JournalReceipt present) {
        RequestChecks.checkRange("depositCursor", credited.depositCursor(), 0, Ledger.MAX_TOTAL);
        RequestChecks.checkRange("depositedTotal", credited.depositedTotal(), 0, Ledger.MAX_TOTAL);
        long missingCount = credited.depositCursor() - present.lastDepositNumber();

        if (missingCount <= 0
                && lost.equals(JournalReceipt.NONE)
                && loggedDeposits.findLastNumber(present.lastDepositNumber()) == present.lastDepositNumber()) {
            throw createRefusal("no receipt and no log shows that the registry has lost entries");
        }
        if (missingCount > 0
                && (missingCount > Integer.MAX_VALUE
                        || credited.depositedTotal() - present.depositedTotal() < missingCount)) {
            throw createRefusal("depositCursor=" + credited.depositCursor() + " and depositedTotal="
                    + credited.depositedTotal() + " units do not continue the registry's lastDepositNumber="
                    + present.lastDepositNumber() + " and depositedTotal=" + present.depositedTotal());
        }
    }

    private static RegistryRefusalException createRefusal(String message) {
        return new RegistryRefusalException(RefusalCode.INVALID_REQUEST, message);
    }
}
