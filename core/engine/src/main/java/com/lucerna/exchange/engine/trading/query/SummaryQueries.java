package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.InsuranceFund;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.ArrayList;
import java.util.List;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The queries about one account, the markets and the exchange. */
final class SummaryQueries {
    private final ExchangeState state;
    private final AccountState accounts;
    private final ReplyWriter reply;
    private final MarginCalculator margin;
    private final InsuranceFund fund;
    private final AccountMarkets accountMarkets;
    private final AccountReplyEncoder accountReply = new AccountReplyEncoder();
    private final MarketsReplyEncoder marketsReply = new MarketsReplyEncoder();
    private final ExchangeReplyEncoder exchangeReply = new ExchangeReplyEncoder();

    SummaryQueries(ExchangeState state, ReplyWriter reply) {
        this.state = state;
        this.reply = reply;
        accountMarkets = new AccountMarkets(state);
        accounts = state.accounts;
        margin = new MarginCalculator(state);
        fund = new InsuranceFund(state, margin);
    }

    MessageEncoderFlyweight describeAccount(int accountId) {
        long account = accounts.getAccount(accountId);
        accounts.prefetchDirectory(account);
        accounts.prefetchNonzeroPositions(account);
        Market[] markets = accountMarkets.listMarkets(accountId);
        long[] shownPositions = new long[markets.length];
        int shownCount = 0;
        int openOrderCount = 0;
        for (Market market : markets) {
            long position = state.marginSettings.getTradingPosition(accountId, market.id);
            openOrderCount += state.openOrders.countUncancelledOrders(position, Sides.BUY)
                    + state.openOrders.countUncancelledOrders(position, Sides.SELL);
            long usedLots = PositionRecord.LOTS.get(position)
                    | PositionRecord.getOpenLots(position, Sides.BUY)
                    | PositionRecord.getOpenLots(position, Sides.SELL);
            // Branch-free, so that the cache misses of a cold account overlap.
            shownPositions[shownCount] = position;
            shownCount += usedLots == 0 ? 0 : 1;
        }
        long totalEquity = margin.computeTotalEquity(accountId);
        long initialMargin = margin.computeInitialMargin(account);
        AccountReplyEncoder encoder = reply.beginReply(accountReply)
                .accountId(accountId)
                .sequence(AccountRecord.SEQUENCE.get(account))
                .cash(accounts.getTotalCash(accountId))
                .equity(totalEquity)
                .initialMargin(initialMargin)
                .maintenanceMargin(margin.maintenanceMargin)
                .withdrawable(margin.computeWithdrawable(account))
                .depositedTotal(AccountRecord.DEPOSITED_TOTAL.get(account))
                .withdrawnTotal(AccountRecord.WITHDRAWN_TOTAL.get(account))
                .openOrderCount(openOrderCount);
        AccountReplyEncoder.PositionsEncoder rows = encoder.positionsCount(shownCount);
        for (int i = 0; i < shownCount; i++) {
            long position = shownPositions[i];
            int marketId = PositionRecord.MARKET_ID.get(position);
            rows.next()
                    .marketId(marketId)
                    .lots(PositionRecord.LOTS.get(position))
                    .cost(PositionRecord.COST.get(position))
                    .markPriceTicks(state.markets.getMarket(marketId).getMarkTicks())
                    .openBuyLots(PositionRecord.getOpenLots(position, Sides.BUY))
                    .openSellLots(PositionRecord.getOpenLots(position, Sides.SELL));
        }
        writeMargins(encoder, accountId);
        return encoder;
    }

    private void writeMargins(AccountReplyEncoder encoder, int accountId) {
        MarginSettings settings = state.marginSettings;
        List<Long> shownSettings = new ArrayList<>();
        for (long setting = settings.findFirstSetting(accountId);
                setting != Table.NO_RECORD;
                setting = settings.findNextSetting(setting)) {
            if (MarginSettingRecord.LEVERAGE.get(setting) != 0
                    || MarginSettingRecord.IS_ISOLATED.get(setting) != 0
                    || AccountRecord.CASH.get(settings.getIsolatedAccount(setting)) != 0) {
                shownSettings.add(setting);
            }
        }
        shownSettings.sort((first, second) ->
                MarginSettingRecord.MARKET_ID.get(first) - MarginSettingRecord.MARKET_ID.get(second));
        AccountReplyEncoder.MarginsEncoder rows = encoder.marginsCount(shownSettings.size());
        for (long setting : shownSettings) {
            long isolated = settings.getIsolatedAccount(setting);
            long cash = AccountRecord.CASH.get(isolated);
            rows.next()
                    .marketId(MarginSettingRecord.MARKET_ID.get(setting))
                    .marginMode(MarginSettingRecord.getMode(setting))
                    .leverage(MarginSettingRecord.LEVERAGE.get(setting))
                    .cash(cash)
                    .equity(margin.computeIsolatedEquity(setting))
                    .withdrawable(AccountRecord.EXISTS.get(isolated) == 0 ? 0 : margin.computeWithdrawable(isolated));
        }
    }

    MessageEncoderFlyweight describeMarkets(int marketId) {
        Market[] markets = state.markets.selectMarkets(marketId);
        if (markets == null) {
            return reply.writeError(ResultCode.UNKNOWN_MARKET);
        }
        MarketsReplyEncoder encoder = reply.beginReply(marketsReply);
        MarketsReplyEncoder.MarketsEncoder rows = encoder.marketsCount(markets.length);
        int tierCount = 0;
        for (Market market : markets) {
            describeMarket(market, rows.next());
            tierCount += MarketRecord.TIER_COUNT.get(market.record);
        }
        MarketsReplyEncoder.TiersEncoder tierRows = encoder.tiersCount(tierCount);
        for (Market market : markets) {
            for (int i = 0; i < MarketRecord.TIER_COUNT.get(market.record); i++) {
                MarketRecord.Tier tier = MarketRecord.TIERS.get(i);
                tierRows.next()
                        .marketId(market.id)
                        .minNotional(tier.minNotional().get(market.record))
                        .initialMarginPpm(tier.initialMarginPpm().get(market.record));
            }
        }
        return encoder;
    }

    MessageEncoderFlyweight describeExchange() {
        long global = state.global;
        return reply.beginReply(exchangeReply)
                .position(GlobalRecord.POSITION.get(global))
                .timeMs(state.getNowMs())
                .rulesVersion(state.getRulesVersion())
                .accountCount(accounts.getAccountCount())
                .maxAccountId(accounts.assignedIds.getMaxId(state.getRules()))
                .maxKeyId(state.sessions.assignedKeyIds.getMaxId(state.getRules()))
                .maxEngineAccountId(accounts.assignedIds.getMaxEngineId())
                .maxEngineKeyId(state.sessions.assignedKeyIds.getMaxEngineId())
                .sessionCount(state.sessions.getSessionCount())
                .restingOrderCount(state.markets.countRestingOrders())
                .stateBytes(state.getLiveBytes())
                .depositCursor(GlobalRecord.DEPOSIT_CURSOR.get(global))
                .depositedTotal(GlobalRecord.DEPOSITED_TOTAL.get(global))
                .withdrawnTotal(GlobalRecord.WITHDRAWN_TOTAL.get(global))
                .insuranceCash(accounts.getCash(Limits.INSURANCE_ACCOUNT_ID))
                .insuranceCapPpm((int) fund.getCapPpm())
                .insuranceWindowMs(fund.getWindowMs())
                .insuranceCap(fund.computeCap())
                .feeCash(accounts.getCash(Limits.FEE_ACCOUNT_ID))
                .fillCount(GlobalRecord.FILL_COUNT.get(global))
                .liquidationCount(GlobalRecord.LIQUIDATION_COUNT.get(global))
                .bankruptcyCount(GlobalRecord.BANKRUPTCY_COUNT.get(global))
                .deleverageCount(GlobalRecord.DELEVERAGE_COUNT.get(global))
                .epochAnchorTimeMs(GlobalRecord.EPOCH_ANCHOR_TIME_MS.get(global))
                .epochLengthMs(GlobalRecord.EPOCH_LENGTH_MS.get(global))
                .adminSequence(GlobalRecord.ADMIN_SEQUENCE.get(global))
                .areWithdrawalsPaused(GlobalRecord.ARE_WITHDRAWALS_PAUSED.get(global) != 0 ? Flag.YES : Flag.NO)
                .nextAccountId(state.findNextAccountId());
    }

    private void describeMarket(Market market, MarketsReplyEncoder.MarketsEncoder row) {
        long record = market.record;
        row.marketId(market.id)
                .mode(MarketMode.get((short) MarketRecord.MODE.get(record)))
                .putSymbol(MarketRecord.SYMBOL.get(record), 0)
                .tickSizeNanos(MarketRecord.TICK_SIZE_NANOS.get(record))
                .lotSizeNanos(MarketRecord.LOT_SIZE_NANOS.get(record))
                .makerFeePpm(MarketRecord.MAKER_FEE_PPM.get(record))
                .takerFeePpm(MarketRecord.TAKER_FEE_PPM.get(record))
                .priceBandPpm(MarketRecord.PRICE_BAND_PPM.get(record))
                .liquidationSlippagePpm(MarketRecord.LIQUIDATION_SLIPPAGE_PPM.get(record))
                .liquidationPenaltyPpm(MarketRecord.LIQUIDATION_PENALTY_PPM.get(record))
                .maxFundingRatePpm(MarketRecord.MAX_FUNDING_RATE_PPM.get(record))
                .fundingIntervalMs(MarketRecord.FUNDING_INTERVAL_MS.get(record))
                .indexTimeoutMs(MarketRecord.INDEX_TIMEOUT_MS.get(record))
                .impactNotional(MarketRecord.IMPACT_NOTIONAL.get(record))
                .maxOrderLots(MarketRecord.MAX_ORDER_LOTS.get(record))
                .maxPositionLots(MarketRecord.MAX_POSITION_LOTS.get(record))
                .sequence(MarketRecord.SEQUENCE.get(record))
                .indexPriceTicks(MarketRecord.INDEX_PRICE_TICKS.get(record))
                .markPriceTicks(market.getMarkTicks())
                .lastPriceTicks(MarketRecord.LAST_PRICE_TICKS.get(record))
                .fundingRatePpb(MarketRecord.FUNDING_RATE_PPB.get(record))
                .nextFundingTimeMs(MarketRecord.NEXT_FUNDING_TIME_MS.get(record))
                .openInterestLots(MarketRecord.OPEN_INTEREST_LOTS.get(record))
                .restingOrderCount((long) market.getBook(Sides.BUY).getOrderCount()
                        + market.getBook(Sides.SELL).getOrderCount())
                .maxPriceTicks(MarketRecord.MAX_PRICE_TICKS.get(record))
                .maxOpenInterestLots(MarketRecord.MAX_OPEN_INTEREST_LOTS.get(record))
                .maxBasisPpm(MarketRecord.MAX_BASIS_PPM.get(record))
                .minSourceCount(MarketRecord.MIN_SOURCE_COUNT.get(record))
                .listingNumber(MarketRecord.LISTING_NUMBER.get(market.record))
                .maxIndexMovePpm(MarketRecord.MAX_INDEX_MOVE_PPM.get(record))
                .unconfirmedPriceTicks(MarketRecord.UNCONFIRMED_PRICE_TICKS.get(record))
                .unconfirmedMoveCount(MarketRecord.UNCONFIRMED_MOVE_COUNT.get(record))
                .insuranceDrawn(fund.getDrawnAmount(market))
                .indexTimeMs(RuleClocks.convertToLogTimeMs(state.global, MarketRecord.INDEX_TIME_MS.get(record)));
    }
}
