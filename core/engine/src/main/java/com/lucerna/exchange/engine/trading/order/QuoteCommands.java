package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionDecoder;

/** Mass quotes and the settings of their protection. */
public final class QuoteCommands {
    private static final long MAX_DURATION_MS = 86_400_000;

    private final ExchangeState state;
    private final QuoteGroups groups;
    private final OrderCommands orders;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final EventWriter events;
    private final CommandResult result;
    private final StepBudget budget;
    private final QuoteChecks checks;
    private final LadderSide bids;
    private final LadderSide asks;
    private final OrderRequest request = new OrderRequest();

    public QuoteCommands(
            ExchangeState state,
            MarginCalculator margin,
            OrderCommands orders,
            Matcher matcher,
            OrderRemover remover,
            EventWriter events,
            CommandResult result,
            StepBudget budget,
            ExecutionCounters counters) {
        this.state = state;
        groups = state.quoteGroups;
        this.orders = orders;
        this.matcher = matcher;
        this.remover = remover;
        this.events = events;
        this.result = result;
        this.budget = budget;
        checks = new QuoteChecks(state, margin, remover, budget, counters, orders.entryChecks.risk);
        bids = new LadderSide(Sides.BUY, state);
        asks = new LadderSide(Sides.SELL, state);
    }

    public ResultCode replaceQuotes(long session, int accountId, MassQuoteDecoder command) {
        Market market = state.markets.findMarket(command.marketId());
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        if (state.marginSettings.getTradingId(accountId, market.id) != accountId) {
            return ResultCode.MARGIN_MODE;
        }
        if (command.groupId() >= QuoteLimits.GROUP_COUNT || !tryLoadLevels(command)) {
            return ResultCode.INVALID_PARAMETER;
        }
        long lastOrderId = GlobalRecord.LAST_ORDER_ID.get(state.global);
        int levelCount = bids.levelCount + asks.levelCount;
        result.setOrderId(levelCount == 0 ? 0 : lastOrderId + 1);
        ResultCode code = applyLadder(session, accountId, command.groupId(), market);
        GlobalRecord.LAST_ORDER_ID.set(state.global, lastOrderId + levelCount);
        return code;
    }

    private ResultCode applyLadder(long session, int accountId, int groupId, Market market) {
        ResultCode code = QuoteChecks.checkTerms(bids, asks, market);
        if (code != ResultCode.OK) {
            return code;
        }
        int groupKey = QuoteGroups.computeKey(accountId, groupId);
        int sessionId = SessionRecord.getOwnerId(session, /* hasTrigger= */ false);
        long group = groups.getGroup(groupKey);
        long position = state.accounts.getPosition(accountId, market.id);
        bids.listQuotes(group, position, market.id);
        asks.listQuotes(group, position, market.id);
        bids.prefetchLevels(market.id);
        asks.prefetchLevels(market.id);
        bids.planChanges(sessionId);
        asks.planChanges(sessionId);
        int addedCount = bids.addedCount + asks.addedCount;
        if (!budget.claimQuoteRemovals(-addedCount)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        code = checks.checkEntry(bids, accountId, groupKey, market, addedCount);
        if (code == ResultCode.OK) {
            code = checks.checkEntry(asks, accountId, groupKey, market, addedCount);
        }
        if (code != ResultCode.OK) {
            return code;
        }
        int changeCount = removeQuotes(bids, market) + removeQuotes(asks, market);
        // The side that moves away goes first, so that no event shows a crossed book.
        boolean areAsksFirst = bids.levelCount > 0 && market.getBook(Sides.SELL).isReachedBy(bids.priceTicks[0]);
        changeCount += applyLevels(areAsksFirst ? asks : bids, accountId, groupKey, sessionId, market);
        changeCount += applyLevels(areAsksFirst ? bids : asks, accountId, groupKey, sessionId, market);
        if (changeCount > 0) {
            state.openOrders.updateExposure(state.accounts.getPosition(accountId, market.id));
        }
        result.setValue(changeCount);
        return ResultCode.OK;
    }

    /** Returns false if a side has too many levels. */
    private boolean tryLoadLevels(MassQuoteDecoder command) {
        bids.levelCount = 0;
        asks.levelCount = 0;
        MassQuoteDecoder.BidsDecoder bidRows = command.bids();
        if (bidRows.count() > QuoteLimits.MAX_LEVELS) {
            return false;
        }
        while (bidRows.hasNext()) {
            bids.addLevel(bidRows.next().priceTicks(), bidRows.lots());
        }
        MassQuoteDecoder.AsksDecoder askRows = command.asks();
        if (askRows.count() > QuoteLimits.MAX_LEVELS) {
            return false;
        }
        while (askRows.hasNext()) {
            asks.addLevel(askRows.next().priceTicks(), askRows.lots());
        }
        return true;
    }

    private int removeQuotes(LadderSide ladder, Market market) {
        for (int i = 0; i < ladder.removedCount; i++) {
            long quote = ladder.removedQuotes[i];
            remover.removeOrder(
                    quote,
                    market,
                    state.ownedOrders.isInvalidated(quote) ? OrderReason.DISCONNECT : OrderReason.CANCEL_REQUESTED);
        }
        return ladder.removedCount;
    }

    /** Returns the number of quotes that it placed or changed. */
    private int applyLevels(LadderSide ladder, int accountId, int groupKey, int sessionId, Market market) {
        BookSide book = market.getBook(ladder.side);
        int changeCount = 0;
        for (int level = 0; level < ladder.levelCount; level++) {
            long quote = ladder.levelQuotes[level];
            int lots = ladder.lots[level];
            if (quote == NO_RECORD) {
                request.setTerms(accountId, ladder.side | OrderRecord.POST_ONLY, ladder.priceTicks[level], lots, 0);
                quote = orders.allocateOrder(
                        request, state.accounts.getPosition(accountId, market.id), market, sessionId);
                state.ownedOrders.setGroup(quote, groups.claimGroup(groupKey));
                matcher.restOrder(quote, market, OrderReason.PLACED);
            } else if (ladder.isEntering(level)) {
                long priority = events.emitBookEvent(market, BookAction.ADD, quote, ladder.priceTicks[level], lots);
                state.openOrders.requeueQuote(quote, book, ladder.priceTicks[level], lots, priority);
                events.emitOrderEvent(quote, OrderRecord.STATUS_OPEN, OrderReason.AMENDED);
            } else if (lots < OrderRecord.getRemainingLots(quote)) {
                remover.reduceOrder(quote, market, OrderRecord.getRemainingLots(quote) - lots, OrderReason.AMENDED);
            } else {
                continue;
            }
            changeCount++;
        }
        return changeCount;
    }

    public ResultCode setProtection(int accountId, SetQuoteProtectionDecoder command) {
        boolean isValid = command.groupId() < QuoteLimits.GROUP_COUNT
                && isInRange(command.windowMs(), MAX_DURATION_MS)
                && isInRange(command.freezeMs(), command.windowMs() == 0 ? 0 : MAX_DURATION_MS)
                && isInRange(command.maxNotional(), EngineLimits.BALANCE_LIMIT)
                && isInRange(command.maxNetNotional(), EngineLimits.BALANCE_LIMIT)
                && (command.windowMs() == 0) == (command.maxNotional() + command.maxNetNotional() == 0);
        if (!isValid) {
            return ResultCode.INVALID_PARAMETER;
        }
        int key = QuoteGroups.computeKey(accountId, command.groupId());
        if (command.windowMs() != 0 && !groups.hasRoomFor(groups.getGroup(key))) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        groups.setProtection(
                key, command.windowMs(), command.freezeMs(), command.maxNotional(), command.maxNetNotional());
        return ResultCode.OK;
    }

    public ResultCode resetProtection(int accountId, int groupId) {
        if (groupId >= QuoteLimits.GROUP_COUNT) {
            return ResultCode.INVALID_PARAMETER;
        }
        groups.resetProtection(groups.getGroup(QuoteGroups.computeKey(accountId, groupId)));
        return ResultCode.OK;
    }

    private static boolean isInRange(long value, long maxValue) {
        return value >= 0 && value <= maxValue;
    }
}
