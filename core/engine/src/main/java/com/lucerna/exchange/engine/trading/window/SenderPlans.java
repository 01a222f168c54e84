package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.state.AccountDeltas;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;

/** Sums what each account of one planner sends in a window, and then decides whether it is {@link AccountDeltas certified} or ordered. */
final class SenderPlans {
    /** A sum of costs saturates here, far above the equity of a certified account. */
    private static final long MAX_COST = 1L << 60;

    private final ExchangeState state;
    private final Window window;
    private final long firstTicket;
    private final KeyNumbers accountIds;
    private final int[] positionIndexes = AccountState.createPositionList();

    // By the number of an account.
    private final long[] costs = new long[Window.MAX_COMMAND_COUNT];
    private final int[] orderCounts = new int[Window.MAX_COMMAND_COUNT];
    /** 1 more than the rank of the account's last ticket. */
    private final int[] lastRankEnds = new int[Window.MAX_COMMAND_COUNT];

    /** The number of the account of the last ticket. */
    private int number = KeyNumbers.NO_NUMBER;

    SenderPlans(ExchangeState state, Window window, long firstTicket) {
        this.state = state;
        this.window = window;
        this.firstTicket = firstTicket;
        accountIds = new KeyNumbers(state.store.getHashSeed());
    }

    void clear() {
        accountIds.clear();
        number = KeyNumbers.NO_NUMBER;
    }

    /** Links the ticket to the previous one of its account. */
    void addTicket(long ticket) {
        int accountId = Ticket.ACCOUNT_ID.get(ticket);
        if (number == KeyNumbers.NO_NUMBER || accountIds.getKey(number) != accountId) {
            number = accountIds.findNumber(accountId);
        }
        if (number == KeyNumbers.NO_NUMBER) {
            number = accountIds.addKey(accountId);
            costs[number] = 0;
            orderCounts[number] = 0;
            lastRankEnds[number] = 0;
        }
        Ticket.PREVIOUS_RANK_END.set(ticket, lastRankEnds[number]);
        lastRankEnds[number] = (int) (ticket - firstTicket) / Ticket.BYTES + 1;
    }

    /** Charges the account of the last ticket. */
    void addCost(long cost, int orderCount) {
        costs[number] = Math.min(costs[number] + cost, MAX_COST);
        orderCounts[number] += orderCount;
    }

    void certifySenders() {
        for (int i = 0; i < accountIds.getKeyCount(); i++) {
            long account = state.accounts.getStoredAccount((int) accountIds.getKey(i));
            state.marginSums.renewSums(account);
            state.marginSums.claimInitialMargin(account, positionIndexes);
            if (!AccountDeltas.isCertified(state, account, window.lossPpm, costs[i], orderCounts[i])) {
                AccountRecord.ORDERED_WINDOW.set(account, (int) window.number);
                orderTickets(lastRankEnds[i]);
            }
        }
    }

    private void orderTickets(int lastRankEnd) {
        for (int rankEnd = lastRankEnd; rankEnd != 0; ) {
            long ticket = getTicket(rankEnd);
            rankEnd = Ticket.PREVIOUS_RANK_END.get(ticket);
            Ticket.addFlag(ticket, Ticket.IS_ORDERED);
            Ticket.PREDECESSOR_END.set(ticket, rankEnd == 0 ? 0 : Ticket.COMMAND_INDEX.get(getTicket(rankEnd)) + 1);
            Ticket.PREDECESSOR_WORKER.set(
                    ticket, rankEnd == 0 ? 0 : window.workerByShard[Ticket.SHARD_INDEX.get(getTicket(rankEnd))]);
        }
    }

    private long getTicket(int rankEnd) {
        return firstTicket + (rankEnd - 1L) * Ticket.BYTES;
    }
}
