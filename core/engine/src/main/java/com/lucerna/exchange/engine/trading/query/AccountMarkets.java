package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.PositionRecord;
import java.util.Arrays;

/** Lists the markets in which a holder or its isolated account has a position record, so that a query reads no other. */
final class AccountMarkets {
    private final ExchangeState state;
    private final int[] entries = AccountState.createPositionList();

    AccountMarkets(ExchangeState state) {
        this.state = state;
    }

    /** Returns the markets by id. */
    Market[] listMarkets(int accountId) {
        int count = state.accounts.listHeldPositions(accountId, entries);
        for (int i = 0; i < count; i++) {
            entries[i] = PositionRecord.MARKET_ID.get(state.accounts.getPositionAt(entries[i]));
        }
        Arrays.sort(entries, 0, count);
        Market[] markets = new Market[count];
        int marketCount = 0;
        for (int i = 0; i < count; i++) {
            if (i == 0 || entries[i] != entries[i - 1]) {
                markets[marketCount++] = state.markets.getMarket(entries[i]);
            }
        }
        return marketCount == count ? markets : Arrays.copyOf(markets, marketCount);
    }
}
