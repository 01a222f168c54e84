package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsReplyEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Lists all accounts for an administrator. A page's time follows its rows, however sparse the ids are. */
final class AccountPages {
    private static final int FULL_ROW_COUNT = 1_000;

    private final ExchangeState state;
    private final ReplyWriter reply;
    private final MarginCalculator margin;
    private final AccountMarkets accountMarkets;
    private final AccountsReplyEncoder accountsReply = new AccountsReplyEncoder();
    private final List<Long> accounts = new ArrayList<>();
    private final List<Long> positions = new ArrayList<>();

    AccountPages(ExchangeState state, ReplyWriter reply) {
        this.state = state;
        this.reply = reply;
        margin = new MarginCalculator(state);
        accountMarkets = new AccountMarkets(state);
    }

    MessageEncoderFlyweight listAccounts(AccountsQueryDecoder query) {
        int nextAccountId = selectRecords(query.minAccountId(), query.maxAccountId());
        AccountsReplyEncoder encoder = reply.beginReply(accountsReply).nextAccountId(nextAccountId);
        AccountsReplyEncoder.AccountsEncoder accountRows = encoder.accountsCount(accounts.size());
        accounts.forEach(account -> {
            int accountId = AccountRecord.ACCOUNT_ID.get(account);
            accountRows
                    .next()
                    .accountId(accountId)
                    .cash(state.accounts.getTotalCash(accountId))
                    .equity(margin.computeTotalEquity(accountId))
                    .depositedTotal(AccountRecord.DEPOSITED_TOTAL.get(account))
                    .withdrawnTotal(AccountRecord.WITHDRAWN_TOTAL.get(account));
        });
        AccountsReplyEncoder.PositionsEncoder positionRows = encoder.positionsCount(positions.size());
        positions.forEach(position -> {
            int marketId = PositionRecord.MARKET_ID.get(position);
            positionRows
                    .next()
                    .accountId(state.marginSettings.getHolderId(PositionRecord.ACCOUNT_ID.get(position)))
                    .marketId(marketId)
                    .lots(PositionRecord.LOTS.get(position))
                    .cost(PositionRecord.COST.get(position))
                    .markPriceTicks(state.markets.getMarket(marketId).getMarkTicks());
        });
        return encoder;
    }

    /** Returns the first account id of the next page, or {@link IdSet#NO_ID}. */
    private int selectRecords(int minAccountId, int maxAccountId) {
        accounts.clear();
        positions.clear();
        IdSet ids = state.accounts.ids;
        for (int accountId = ids.findIdFrom(Math.clamp(minAccountId, 0, Limits.MAX_ACCOUNT_ID + 1));
                accountId != IdSet.NO_ID && accountId <= Math.min(maxAccountId, Limits.MAX_ACCOUNT_ID);
                accountId = ids.findIdFrom(accountId + 1)) {
            if (accounts.size() + positions.size() >= FULL_ROW_COUNT) {
                return accountId;
            }
            long account = state.accounts.getAccount(accountId);
            accounts.add(account);
            for (Market market : accountMarkets.listMarkets(accountId)) {
                long position = state.marginSettings.getTradingPosition(accountId, market.id);
                if (PositionRecord.LOTS.get(position) != 0) {
                    positions.add(position);
                }
            }
        }
        return IdSet.NO_ID;
    }
}
