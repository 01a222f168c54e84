package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** The checks of a mass quote. They judge the ladder as it would be, and change no order that can trade. */
final class QuoteChecks {
    private final ExchangeState state;
    private final MarginCalculator margin;
    private final OrderRemover remover;
    private final StepBudget budget;
    private final ExecutionCounters counters;
    private final RestingFillCheck restingCheck;
    private final RiskChecks risk;
    private final OrderRequest largestQuote = new OrderRequest();

    QuoteChecks(
            ExchangeState state,
            MarginCalculator margin,
            OrderRemover remover,
            StepBudget budget,
            ExecutionCounters counters,
            RiskChecks risk) {
        this.risk = risk;
        this.state = state;
        this.margin = margin;
        this.remover = remover;
        this.budget = budget;
        this.counters = counters;
        restingCheck = new RestingFillCheck(margin, state.feeTiers);
    }

    static ResultCode checkTerms(LadderSide bids, LadderSide asks, Market market) {
        if (!hasValidLots(bids, market) || !hasValidLots(asks, market)) {
            return ResultCode.INVALID_QUANTITY;
        }
        boolean isCrossed = bids.levelCount > 0 && asks.levelCount > 0 && bids.priceTicks[0] >= asks.priceTicks[0];
        return hasValidPrices(bids, market) && hasValidPrices(asks, market) && !isCrossed
                ? ResultCode.OK
                : ResultCode.INVALID_PRICE;
    }

    private static boolean hasValidLots(LadderSide ladder, Market market) {
        for (int level = 0; level < ladder.levelCount; level++) {
            if (ladder.lots[level] < 1 || ladder.lots[level] > MarketRecord.MAX_ORDER_LOTS.get(market.record)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasValidPrices(LadderSide ladder, Market market) {
        BookSide book = market.getBook(ladder.side);
        for (int level = 0; level < ladder.levelCount; level++) {
            if (!market.isValidPrice(ladder.priceTicks[level])
                    || (level > 0 && !book.isWorsePrice(ladder.priceTicks[level], ladder.priceTicks[level - 1]))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Checks a planned side. One whose quotes only stay, shrink or leave always passes.
     *
     * @param addedCount the change in the number of quotes on both sides
     */
    ResultCode checkEntry(LadderSide ladder, int accountId, int groupKey, Market market, int addedCount) {
        int bestLevel = 0;
        while (bestLevel < ladder.levelCount && !ladder.isEntering(bestLevel)) {
            bestLevel++;
        }
        if (bestLevel == ladder.levelCount) {
            return ResultCode.OK;
        }
        long account = state.accounts.getAccount(accountId);
        // The check of the other side may have freed the group with its last voided quote.
        long group = state.quoteGroups.getGroup(groupKey);
        if (QuoteGroups.isFrozen(group, state.getSteadyMs())) {
            return ResultCode.QUOTES_FROZEN;
        }
        if (!market.hasMode(MarketMode.OPEN) && !market.hasMode(MarketMode.POST_ONLY)) {
            return ResultCode.MARKET_MODE;
        }
        if (market.getMarkTicks() == 0) {
            return ResultCode.NO_MARK_PRICE;
        }
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
            return ResultCode.IN_LIQUIDATION;
        }
        long position = state.accounts.claimPosition(accountId, market.id);
        if (exceedsLimit(account, position, group, addedCount)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        ResultCode riskCode = checkRisk(ladder, accountId, position, market);
        if (riskCode != ResultCode.OK) {
            return riskCode;
        }
        int side = ladder.side;
        int bestTicks = ladder.priceTicks[bestLevel];
        if (Sides.getSign(side) * (bestTicks - market.getBandEdgeTicks(side)) > 0) {
            return ResultCode.PRICE_BAND;
        }
        if (EntryChecks.exceedsPositionLimit(position, market, side, ladder.addedLots)) {
            return ResultCode.POSITION_LIMIT_EXCEEDED;
        }
        if (!margin.canAddOpenLots(account, position, market, side, ladder.addedLots)
                || !passesFillChecks(ladder, bestTicks, position, market)) {
            return ResultCode.INSUFFICIENT_MARGIN;
        }
        return tryClearBook(market, side, bestTicks, groupKey) ? ResultCode.OK : ResultCode.POST_ONLY_WOULD_CROSS;
    }

    private ResultCode checkRisk(LadderSide ladder, int accountId, long position, Market market) {
        largestQuote.setTerms(accountId, ladder.side, 0, ladder.findMaxLots(), 0);
        return risk.checkOrder(largestQuote, ladder.addedLots, position, market);
    }

    /** One side can grow before the other shrinks, so the shared tables must have room for a whole ladder. */
    private boolean exceedsLimit(long account, long position, long group, int addedCount) {
        int maxOrderCount = Math.min(
                AccountRecord.getMaxOpenOrders(account),
                state.hasMemoryPressure ? EngineLimits.RESERVED_OPEN_ORDERS : Integer.MAX_VALUE);
        return (addedCount > 0 && AccountRecord.OPEN_ORDER_COUNT.get(account) + addedCount > maxOrderCount)
                || state.knownOrders.table.getRecordCount() > EngineLimits.MAX_OPEN_ORDERS - 2 * QuoteLimits.MAX_LEVELS
                || state.markets.areSharedLevelsUsed()
                || !state.quoteGroups.hasRoomFor(group)
                || (state.isAtPositionLimit() && PositionRecord.LOTS.get(position) == 0)
                || counters.getFeeCash() > EngineLimits.BALANCE_LIMIT;
    }

    private boolean passesFillChecks(LadderSide ladder, int bestTicks, long position, Market market) {
        // An order of the most lots at the best entering price can have each fill of any entering level.
        if (margin.coversAllFills(position, market, ladder.side, bestTicks, ladder.findMaxLots())) {
            return true;
        }
        for (int level = 0; level < ladder.levelCount && !market.hasMode(MarketMode.POST_ONLY); level++) {
            int priceTicks = ladder.priceTicks[level];
            int lots = ladder.lots[level];
            if (ladder.isEntering(level)
                    && !margin.coversAllFills(position, market, ladder.side, priceTicks, lots)
                    && !restingCheck.passesAnyFill(position, market, ladder.side, priceTicks, lots, 0, 0)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Removes the lapsed orders that {@code priceTicks} reaches, and returns whether only planned quotes are left among those.
     * It removes no planned quote, because the plan holds its address.
     */
    private boolean tryClearBook(Market market, int side, int priceTicks, int groupKey) {
        BookSide book = market.getBook(Sides.getOpposite(side));
        long expiredByMs = state.getRules().removesCrossedWithheldOrders()
                ? RuleClocks.getLatestMs(state.global)
                : RuleClocks.getConfirmedMs(state);
        long order = book.isReachedBy(priceTicks) ? book.findFirstOrder(book.getBestLevelId()) : NO_RECORD;
        while (order != NO_RECORD && !book.isWorsePrice(OrderRecord.PRICE_TICKS.get(order), priceTicks)) {
            long nextOrder = book.findNextOrder(order);
            if (!state.ownedOrders.isCurrentQuote(order, groupKey) || state.openOrders.isVoided(order)) {
                if (!state.openOrders.isVoidedOrExpired(order, expiredByMs) || !budget.claimExtraRemoval()) {
                    return false;
                }
                remover.removeVoidedOrExpired(order, market);
            }
            order = nextOrder;
        }
        return true;
    }
}
