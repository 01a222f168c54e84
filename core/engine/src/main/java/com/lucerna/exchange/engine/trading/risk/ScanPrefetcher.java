package com.lucerna.exchange.engine.trading.risk;

import com.lucerna.exchange.engine.memory.IndexArray;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.order.MakerPrefetcher;
import org.agrona.UnsafeApi;

/** Loads the positions that the risk scan is about to evaluate, for a group of accounts at a time. */
final class ScanPrefetcher {
    private static final int GROUP_ACCOUNT_COUNT = 128;
    private static final int GROUP_POSITION_COUNT = 128;
    private static final int MAX_MAKER_STAGE_COUNT = 32;

    private final Accounts accounts;
    private final Markets markets;
    private final MakerPrefetcher makers;
    private final MarginCalculator margin;

    private final long[] directorySlots = new long[GROUP_POSITION_COUNT + EngineLimits.MAX_MARKET_ID];
    private int firstAccountId;
    private int endAccountId;

    ScanPrefetcher(ExchangeState state, MarginCalculator margin) {
        accounts = state.accounts;
        markets = state.markets;
        makers = new MakerPrefetcher(state);
        this.margin = margin;
    }

    /** Must precede each visit. The ranking phase reads every position, and the scanning phase only those in doubt. */
    void prefetchFrom(int accountId, boolean isRanking) {
        if (accountId < firstAccountId || accountId >= endAccountId) {
            prefetchGroup(accountId, isRanking);
        }
        firstAccountId = accountId;
    }

    private void prefetchGroup(int accountId, boolean isRanking) {
        int maxAccountId = Math.min(accountId + GROUP_ACCOUNT_COUNT - 1, accounts.getMaxAccountId());
        int slotCount = 0;
        for (endAccountId = accountId;
                endAccountId <= maxAccountId && slotCount < GROUP_POSITION_COUNT;
                endAccountId++) {
            long account = accounts.getAccount(endAccountId);
            if (AccountRecord.POSITION_COUNT.get(account) == 0 || (!isRanking && margin.hasSafeBounds(account))) {
                continue;
            }
            for (int marketId = 0;
                    (marketId = Accounts.findNextPositionMarketId(account, marketId)) != Accounts.NO_MARKET; ) {
                directorySlots[slotCount] = accounts.getDirectorySlot(endAccountId, marketId);
                IndexArray.touchSlot(directorySlots[slotCount++]);
            }
        }
        for (int i = 0; i < slotCount; i++) {
            PositionRecord.prefetchBothLines(accounts.getPositionAt(UnsafeApi.getInt(directorySlots[i])));
        }
        if (!isRanking) {
            prefetchMakers(slotCount);
        }
    }

    /** Walks the books in which bankrupt accounts will close all of their positions. */
    private void prefetchMakers(int slotCount) {
        int accountId = 0;
        boolean isBankrupt = false;
        for (int i = 0; i < slotCount; i++) {
            long position = accounts.getPositionAt(UnsafeApi.getInt(directorySlots[i]));
            if (PositionRecord.ACCOUNT_ID.get(position) != accountId) {
                accountId = PositionRecord.ACCOUNT_ID.get(position);
                isBankrupt = !margin.meetsMaintenanceMargin(accounts.getAccount(accountId)) && margin.equity < 0;
            }
            if (isBankrupt) {
                int lots = PositionRecord.LOTS.get(position);
                Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
                makers.addTaker(market.getBook(Sides.getPositionSide(lots)), Math.abs(lots), position);
            }
        }
        makers.finishWalks(MAX_MAKER_STAGE_COUNT);
    }
}
