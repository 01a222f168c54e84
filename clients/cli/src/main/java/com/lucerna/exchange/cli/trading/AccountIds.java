package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.Registry;
import java.util.List;

/** Chooses the id of a new account. A funded wallet's id belongs to its holder before a deposit has created the account. */
final class AccountIds {
    private AccountIds() {}

    /**
     * Returns the first id from the unused {@code firstId} on that has no account, no money in its wallet, and no deposit after
     * {@code depositCursor}.
     */
    static int skipFundedIds(Registry registry, long depositCursor, int firstId, int maxAccountId, Rules rules) {
        int lastId = firstId > maxAccountId ? Limits.MAX_ACCOUNT_ID : firstId;
        for (int id = firstId; id <= lastId; id = rules.skipReservedIds(id + 1)) {
            // Money moves from the wallet to a deposit, so reads in this order cannot miss it.
            if (registry.getWallet(id).balance() == 0 && !hasDeposit(registry, depositCursor, id)) {
                return id;
            }
        }
        throw new UserInputException(
                "no id without a funded wallet follows; deposit from the wallet of account=" + firstId + " first");
    }

    private static boolean hasDeposit(Registry registry, long afterNumber, int accountId) {
        List<Deposit> page = registry.getDeposits(afterNumber, Registry.MAX_PAGE_LENGTH);
        while (page.stream().noneMatch(deposit -> deposit.accountId() == accountId)) {
            if (page.size() < Registry.MAX_PAGE_LENGTH) {
                return false;
            }
            page = registry.getDeposits(page.getLast().number(), Registry.MAX_PAGE_LENGTH);
        }
        return true;
    }
}
