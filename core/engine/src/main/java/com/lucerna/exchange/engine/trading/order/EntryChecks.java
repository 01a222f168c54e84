package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.IsolatedMargin;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.TimeInForce;

/** The checks that a new, triggered or amended order passes directly before it executes. */
public final class EntryChecks {

    private final ExchangeState state;
    private final Markets markets;
    private final AccountState accounts;
    private final MarginCalculator margin;
    private final CommandResult result;
    private final StepBudget budget;
    private final IsolatedMargin isolatedMargin;
    final MatchSimulator simulator;
    public final RiskChecks risk;

    public EntryChecks(
            ExchangeState state,
            MarginCalculator margin,
            CommandResult result,
            StepBudget budget,
            IsolatedMargin isolatedMargin) {
        this.isolatedMargin = isolatedMargin;
        this.state = state;
        markets = state.markets;
        accounts = state.accounts;
        this.margin = margin;
        this.result = result;
        this.budget = budget;
        risk = new RiskChecks(state, result);
        simulator = new MatchSimulator(state, margin, result, budget);
    }

    /** Returns the first failure. It gives a market order its price, and cuts a reduce-only order's lots. */
    ResultCode checkEntry(OrderRequest request, long position, Market market) {
        ResultCode code = risk.checkOrder(request, request.lots - request.replacedLots, position, market);
        if (code != ResultCode.OK) {
            return code;
        }
        int side = request.getSide();
        int bandEdgeTicks = market.getBandEdgeTicks(side);
        if (request.hasAttribute(OrderRecord.MARKET_ORDER)) {
            request.priceTicks = bandEdgeTicks;
        }
        if (Sides.getSign(side) * (request.priceTicks - bandEdgeTicks) > 0) {
            return ResultCode.PRICE_BAND;
        }
        boolean isReduceOnly = request.hasAttribute(OrderRecord.REDUCE_ONLY);
        code = isReduceOnly ? checkReduceOnly(request, position) : checkExposure(request, position, market);
        if (code != ResultCode.OK) {
            return code;
        }
        if ((markets.exceedsLevelLimit(market.getBook(side), request.priceTicks) || exceedsReservedOrders(request))
                && OrderRecord.canRest(request.attributes)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        if (request.hasAttribute(OrderRecord.POST_ONLY)
                && wouldCross(market.getBook(Sides.getOpposite(side)), request.priceTicks)) {
            return ResultCode.POST_ONLY_WOULD_CROSS;
        }
        return MarginSettings.isIsolated(request.accountId) && !isReduceOnly
                ? checkFundsAfterTopUp(request, position, market)
                : checkFunds(request, position, market);
    }

    private ResultCode checkFundsAfterTopUp(OrderRequest request, long position, Market market) {
        long amount = isolatedMargin.beginTopUp(
                position,
                market,
                request.getSide(),
                request.priceTicks,
                request.lots,
                request.replacedPriceTicks,
                request.replacedLots,
                request.replacedPriority);
        boolean exceedsLimit = amount > 0
                && OrderRecord.canRest(request.attributes)
                && isolatedMargin.exceedsCollateralLimit(request.accountId, market);
        ResultCode code = exceedsLimit ? ResultCode.LIMIT_EXCEEDED : checkFunds(request, position, market);
        // A fill-or-kill order keeps the top-up with which its dry run filled.
        boolean isUsed = amount > 0
                && code == ResultCode.OK
                && (OrderRecord.canRest(request.attributes)
                        || !state.getRules().returnsOrderMargin()
                        || OrderRecord.unpackTimeInForce(request.attributes) == TimeInForce.FOK.value()
                        || simulator.wouldOpenLots(request, position, market));
        isolatedMargin.endTopUp(request.accountId, amount, isUsed);
        if (code == ResultCode.OK && OrderRecord.canRest(request.attributes)) {
            isolatedMargin.recordAcceptedOrder(request.accountId, market);
        }
        return code;
    }

    /** The checks that depend on the account's cash. */
    private ResultCode checkFunds(OrderRequest request, long position, Market market) {
        int side = request.getSide();
        long account = accounts.getAccount(request.accountId);
        if (!request.hasAttribute(OrderRecord.REDUCE_ONLY)
                && !margin.canAddOpenLots(account, position, market, side, request.lots - request.replacedLots)) {
            return ResultCode.INSUFFICIENT_MARGIN;
        }
        if (state.getRules().checksFillsOnEntry()
                && !margin.coversAllFills(position, market, side, request.priceTicks, request.lots)
                && failsFillCheck(request, position, market)) {
            return ResultCode.INSUFFICIENT_MARGIN;
        }
        boolean isFillOrKill = OrderRecord.unpackTimeInForce(request.attributes) == TimeInForce.FOK.value();
        return isFillOrKill && !simulator.wouldFill(request, position, market)
                ? ResultCode.FILL_OR_KILL_UNFILLED
                : ResultCode.OK;
    }

    /**
     * An order that starts by reducing the position needs only its first fill, which can prevent a liquidation. In post-only mode
     * nothing trades, and the collateral that this mode requires ends with it.
     */
    private boolean failsFillCheck(OrderRequest request, long position, Market market) {
        boolean canReduce = Sides.getReducibleLots(PositionRecord.LOTS.get(position), request.getSide()) > 0;
        if (market.hasMode(MarketMode.POST_ONLY)
                || !simulator.wouldFailFillCheck(request, position, market, canReduce ? 0 : request.lots)) {
            return false;
        }
        budget.chargeOrder(request.accountId, request.attributes, result.getWorkCount());
        return true;
    }

    /** The checks of a new order with a trigger, which holds no margin until it fires. */
    ResultCode checkUntriggered(OrderRequest request, long position, Market market, boolean isTied) {
        ResultCode code = risk.checkOrder(request, /* addedLots= */ 0, position, market);
        if (code != ResultCode.OK) {
            return code;
        }
        if (!state.getRules().limitsUntriggeredOrders()) {
            return ResultCode.OK;
        }
        if (isTied && Sides.getReducibleLots(PositionRecord.LOTS.get(position), request.getSide()) == 0) {
            return ResultCode.REDUCE_ONLY_WOULD_INCREASE;
        }
        if (isTied
                && reachesOrderLimit(
                        request.accountId,
                        request.attributes,
                        state.openOrders.untriggered.tiedOrders.countOrders(position, request.getSide()),
                        EngineLimits.MAX_TIED_ORDERS)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        int untriggeredCount = PositionRecord.UNTRIGGERED_COUNT.get(position);
        boolean isProtective = request.hasAttribute(OrderRecord.REDUCE_ONLY)
                && Sides.getReducibleLots(PositionRecord.LOTS.get(position), request.getSide()) > 0
                && untriggeredCount < EngineLimits.MAX_PROTECTIVE_ORDERS;
        if (reachesOrderLimit(
                        request.accountId, request.attributes, untriggeredCount, EngineLimits.MAX_UNTRIGGERED_ORDERS)
                || (exceedsMemory(request) && !isProtective)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        return margin.hasPositiveEquity(accounts.getAccount(request.accountId))
                        || margin.hasPositiveEquity(
                                accounts.getAccount(state.marginSettings.getHolderId(request.accountId)))
                ? ResultCode.OK
                : ResultCode.INSUFFICIENT_MARGIN;
    }

    /** {@code orderCount} includes cancelled orders, whose removal waits for those of other accounts. */
    boolean reachesOrderLimit(int accountId, int attributes, int orderCount, int maxCount) {
        if (orderCount < maxCount) {
            return false;
        }
        int holderId = state.marginSettings.getHolderId(accountId);
        return (attributes & OrderRecord.REDUCE_ONLY) == 0
                || !state.getRules().discountsCancelledOrders()
                || orderCount - maxCount >= EngineLimits.MAX_REPLACEMENT_ORDERS
                || state.openOrders.voided.findAccountWithCancelledOrders(holderId) != holderId;
    }

    /** It applies to existing levels too, or an account could keep open the levels that a smaller one opens for it. */
    private boolean exceedsReservedOrders(OrderRequest request) {
        return (markets.areSharedLevelsUsed() && state.getRules().reservesPriceLevels() && hasReservedOrders(request))
                || (exceedsMemory(request) && !request.hasAttribute(OrderRecord.REDUCE_ONLY));
    }

    private boolean exceedsMemory(OrderRequest request) {
        return state.hasMemoryPressure && hasReservedOrders(request);
    }

    private boolean hasReservedOrders(OrderRequest request) {
        return AccountRecord.OPEN_ORDER_COUNT.get(accounts.getAccount(request.accountId))
                >= EngineLimits.RESERVED_OPEN_ORDERS;
    }

    /** From rules version 4 only an order that can trade counts. The matcher removes the others. */
    private boolean wouldCross(BookSide oppositeBook, int priceTicks) {
        if (!oppositeBook.isReachedBy(priceTicks)) {
            return false;
        }
        long nowMs = RuleClocks.getLatestMs(state.global);
        long maker = oppositeBook.findFirstOrder(oppositeBook.getBestLevelId());
        if (!state.getRules().ignoresLapsedMakersOnEntry() || state.openOrders.canTrade(maker, nowMs)) {
            return true;
        }
        maker = oppositeBook.getLiveOrders().findLiveOrderAfter(maker, state.openOrders, nowMs);
        return maker != NO_RECORD && !oppositeBook.isWorsePrice(OrderRecord.PRICE_TICKS.get(maker), priceTicks);
    }

    private ResultCode checkReduceOnly(OrderRequest request, long position) {
        if (request.replacedLots > 0) {
            // An amend has cut the quantity already, and the order has its slot among the reduce-only orders.
            return ResultCode.OK;
        }
        int reducibleLots = Sides.getReducibleLots(PositionRecord.LOTS.get(position), request.getSide());
        if (reducibleLots == 0) {
            return ResultCode.REDUCE_ONLY_WOULD_INCREASE;
        }
        request.lots = Math.min(request.lots, reducibleLots);
        int restingCount = 0;
        long order = state.openOrders.findFirstReduceOnly(position, request.getSide());
        for (; order != NO_RECORD; order = state.openOrders.findNextReduceOnly(order)) {
            restingCount += Trimmer.isTrimmedFirst(state, order) ? 0 : 1;
        }
        int maxCount =
                exceedsMemory(request) ? EngineLimits.MAX_PROTECTIVE_ORDERS : EngineLimits.MAX_REDUCE_ONLY_ORDERS;
        boolean isOverLimit = OrderRecord.canRest(request.attributes) && restingCount >= maxCount;
        return isOverLimit ? ResultCode.LIMIT_EXCEEDED : ResultCode.OK;
    }

    /** Returns whether {@code addedLots} more open on a side break the market's limit of a position or of open interest. */
    static boolean exceedsPositionLimit(long position, Market market, int side, long addedLots) {
        long exposureLots = (long) Sides.getSign(side) * PositionRecord.LOTS.get(position)
                + PositionRecord.getOpenLots(position, side)
                + addedLots;
        long maxOpenInterestLots = MarketRecord.MAX_OPEN_INTEREST_LOTS.get(market.record);
        return exposureLots > MarketRecord.MAX_POSITION_LOTS.get(market.record)
                || (maxOpenInterestLots != 0
                        && exposureLots > 0
                        && MarketRecord.OPEN_INTEREST_LOTS.get(market.record) >= maxOpenInterestLots);
    }

    private ResultCode checkExposure(OrderRequest request, long position, Market market) {
        if (!exceedsPositionLimit(position, market, request.getSide(), request.lots - request.replacedLots)) {
            return ResultCode.OK;
        }
        return state.getRules().hasPositionLimitCode() ? ResultCode.POSITION_LIMIT_EXCEEDED : ResultCode.LIMIT_EXCEEDED;
    }
}
