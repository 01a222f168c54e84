package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.PositionRecord;
import java.util.Arrays;

/** Lists the markets in which an account has a position record, so that a query reads no other. */
final class AccountMarkets {
    private final ExchangeState state;
    private final int[] entries = AccountState.createPositionList();

    AccountMarkets(ExchangeState state) {
        this.state = state;
    }

    /** Returns the markets by id. */
    Market[] listMarkets(int accountId) {
        int count = state.accounts.listPositions(state.accounts.getAccount(accountId), entries);
        for (int i = 0; i < count; i++) {
            entries[i] = PositionRecord.MARKET_ID.get(state.accounts.getPositionAt(entries[i]));
        }
        Arrays.sort(entries, 0, count);
        Market[] markets = new Market[count];
        for (int i = 0; i < count; i++) {
            markets[i] = state.markets.getMarket(entries[i]);
        }
        return markets;
    }
}
