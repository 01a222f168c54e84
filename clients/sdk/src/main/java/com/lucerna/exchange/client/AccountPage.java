package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountsReplyDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Accounts and their nonzero positions, by ascending id. Amounts are cash units.
 *
 * @param nextAccountId the first id of the next page, or -1 after the last
 */
public record AccountPage(int nextAccountId, List<Account> accounts, List<Position> positions) {
    /** The totals are those of the account's lifetime. */
    public record Account(int accountId, long cash, long equity, long depositedTotal, long withdrawnTotal) {}

    /** {@code lots} and {@code cost} are negative for a short position. */
    public record Position(int accountId, int marketId, long lots, long cost, long markPriceTicks) {}

    public static AccountPage decode(DirectBuffer buffer, int offset) {
        AccountsReplyDecoder reply = Messages.wrapDecoder(new AccountsReplyDecoder(), buffer, offset);
        List<Account> accounts = new ArrayList<>();
        for (var row : reply.accounts()) {
            accounts.add(
                    new Account(row.accountId(), row.cash(), row.equity(), row.depositedTotal(), row.withdrawnTotal()));
        }
        List<Position> positions = new ArrayList<>();
        for (var row : reply.positions()) {
            positions.add(new Position(row.accountId(), row.marketId(), row.lots(), row.cost(), row.markPriceTicks()));
        }
        return new AccountPage(reply.nextAccountId(), List.copyOf(accounts), List.copyOf(positions));
    }
}
