package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Validates and runs the commands that place, amend and cancel orders, and fires triggers. */
final class OrderEntry {
    private static final int MAX_OPEN_ORDERS = 1 << 28;
    private static final int MAX_PRICE_LEVELS = (1 << 25) - 1;
    private static final int MAX_RESTING_REDUCE_ONLY_ORDERS = 32;
    private static final int MAX_UNTRIGGERED_ORDERS = 1024;
    private static final long PARTIAL_FILL_DEFERRAL_MS = 5_000;
    private static final int TRIGGER_BUDGET = 512;
    private static final int TRIGGER_COST = 16;
    private static final int STEP_COST = 8;

    private final ExchangeState state;
    private final EventWriter events;
    private final OrderRegistry registry;
    private final Matching matching;
    private final IdempotencyEntries idempotency;
    private final Margins margins;

    /** The holder whose stop was retried last. */
    int retryCursor;

    OrderEntry(
            ExchangeState state,
            EventWriter events,
            OrderRegistry registry,
            Matching matching,
            IdempotencyEntries idempotency,
            Margins margins) {
        this.margins = margins;
        this.state = state;
        this.events = events;
        this.registry = registry;
        this.matching = matching;
        this.idempotency = idempotency;
    }

    Outcome placeOrder(Account account, Session session, OrderRequest request, EncodedMessage message) {
        boolean isImmediate = request.timeInForce == TimeInForce.IOC || request.timeInForce == TimeInForce.FOK;
        require(!request.isPostOnly || !(request.isMarket || isImmediate), ResultCode.MALFORMED);
        require(!request.isStop || request.triggerKind != TriggerKind.NONE, ResultCode.MALFORMED);
        require(request.isMarket || (request.callbackPpm == 0 && !request.closesPosition), ResultCode.MALFORMED);
        require(request.endsWithPosition ? request.isReduceOnly : !request.closesPosition, ResultCode.MALFORMED);
        require(request.clientOrderId.matches("[!-~]{0,36}"), ResultCode.INVALID_CLIENT_ORDER_ID);
        Order duplicate = account.ordersByClientId.get(request.clientOrderId);
        if (duplicate != null) {
            return Outcome.describeOrder(ResultCode.DUPLICATE_CLIENT_ORDER_ID, duplicate)
                    .withDetails(duplicate.getVisibleReason(), idempotency.compareRequest(duplicate, message));
        }
        Order order = createOrder(account, state.getMarket(request.marketId), request);
        order.sessionId = session.getOwnerId(order.triggerKind);
        order.keyId = state.hasRules(RulesVersion.V5) ? state.senderKeyId : 0;
        order.isFromWebApi = Arithmetic.isInRange(session.slot, 256, 32_767)
                && !order.clientOrderId.isEmpty()
                && state.hasRules(RulesVersion.V3);
        if (!order.isFromWebApi && state.hasRules(RulesVersion.V5)) {
            try {
                return enterOrder(order);
            } catch (Rejection rejection) {
                return Outcome.describeRejection(rejection.getCode(), 0, rejection.getValue())
                        .withOrderId(++state.lastOrderId);
            }
        }
        if (!order.isFromWebApi || !state.hasRules(RulesVersion.V4)) {
            return enterOrder(order);
        }
        ResultCode earlierCode = idempotency
                .findRejection(account, message)
                .orElse(account.rejectionsByTerms.getOrDefault(order.listTerms(), ResultCode.OK));
        if (earlierCode != ResultCode.OK) {
            return Outcome.createFromCode(earlierCode, 0).withDetails(OrderReason.PLACED, Flag.YES);
        }
        require(!idempotency.isFull(), ResultCode.NOT_EXECUTED);
        order.isUnderPressure = state.hasMemoryPressure;
        require(!order.isUnderPressure || registry.hasRoomUnderPressure(order), ResultCode.NOT_EXECUTED);
        try {
            Outcome outcome = enterOrder(order);
            if (state.hasRules(RulesVersion.V5)) {
                idempotency.addResult(order, message, ResultCode.OK);
            }
            return outcome;
        } catch (Rejection rejection) {
            if (state.hasRules(RulesVersion.V5)) {
                require(idempotency.hasRoomForOrderlessEntry(account), ResultCode.NOT_EXECUTED);
                idempotency.addResult(createOrder(account, order.market, request), message, rejection.getCode());
            } else {
                require(registry.hasRoomForRejection(account), ResultCode.NOT_EXECUTED);
                registry.retainRejection(createOrder(account, order.market, request), rejection.getCode());
            }
            throw rejection;
        }
    }

    private Outcome enterOrder(Order order) {
        if (order.callbackPpm != 0 && order.triggerPriceTicks == 0) {
            order.triggerPriceTicks = order.getFollowedTicks();
        }
        validateOrder(order);
        if (order.isReduceOnly && !order.clientOrderId.isEmpty() && state.hasRules(RulesVersion.V3)) {
            order.requestedLots = order.quantityLots;
        }
        if (order.triggerKind == TriggerKind.NONE) {
            admitOrder(order);
            registry.registerOrder(order);
            matching.executeOrder(order, OrderReason.PLACED, 0);
        } else {
            checkUntriggered(order);
            order.extremeTicks = order.triggerPriceTicks == order.getFollowedTicks() ? order.triggerPriceTicks : 0;
            state.hasStopTerms |= order.hasStopTerms();
            PriceQueues.dropSeenPrices(state, order.market);
            registry.registerOrder(order);
            order.status = OrderStatus.UNTRIGGERED;
            if (order.isReachedByQueue()) {
                order.waitBehindQueue();
                matching.deferOrder(order);
            }
            events.emitOrderEvent(order, OrderReason.PLACED);
        }
        return Outcome.describeOrder(ResultCode.OK, order);
    }

    private static Order createOrder(Account account, Market market, OrderRequest request) {
        var order = new Order(account.getTradingAccount(market), market, request.side);
        order.timeInForce = request.timeInForce;
        order.selfTrade = request.selfTrade;
        order.triggerKind = request.triggerKind;
        order.clientOrderId = request.clientOrderId;
        order.isPostOnly = request.isPostOnly;
        order.isReduceOnly = request.isReduceOnly;
        order.isMarket = request.isMarket;
        order.priceTicks = request.isMarket ? 0 : request.priceTicks;
        order.quantityLots = request.quantityLots;
        order.triggerPriceTicks = request.triggerPriceTicks;
        order.expireTimeMs = request.expireTimeMs;
        order.followsLastPrice = request.followsLastPrice;
        order.isPriceProtected = request.isPriceProtected;
        order.endsWithPosition = request.endsWithPosition;
        order.closesPosition = request.closesPosition;
        order.callbackPpm = request.callbackPpm;
        return order;
    }

    /** Checks 5 to 12. */
    private void validateOrder(Order order) {
        Market market = order.market;
        Account account = order.account;
        boolean hasTrigger = order.triggerKind != TriggerKind.NONE;
        require(
                market.mode == MarketMode.OPEN || (market.mode == MarketMode.POST_ONLY && order.isPostOnly),
                ResultCode.MARKET_MODE);
        require(
                order.closesPosition
                        ? order.quantityLots == 0
                        : Arithmetic.isInRange(order.quantityLots, 1, market.parameters.maxOrderLots),
                ResultCode.INVALID_QUANTITY);
        require(order.isMarket || market.isValidPrice(order.priceTicks), ResultCode.INVALID_PRICE);
        require(
                order.timeInForce == TimeInForce.GTD ? order.expireTimeMs > state.latestMs : order.expireTimeMs == 0,
                ResultCode.INVALID_EXPIRY);
        require(market.markTicks != 0, ResultCode.NO_MARK_PRICE);
        require(
                hasTrigger
                        ? market.isValidPrice(order.triggerPriceTicks)
                                && Arithmetic.isInRange(order.callbackPpm, 0, 999_999)
                                && (order.computeOvershoot(order.getFollowedTicks(), order.triggerPriceTicks) >= 0)
                                        == (order.callbackPpm != 0)
                        : order.triggerPriceTicks == 0,
                ResultCode.INVALID_TRIGGER);
        require(!account.isLiquidating, ResultCode.IN_LIQUIDATION);
        if (order.canRest() || hasTrigger) {
            int maxOpenOrders = account.isIsolated() && state.hasRules(RulesVersion.V6)
                    ? Math.min(200, account.getHolder().maxOpenOrders)
                    : account.maxOpenOrders;
            require(
                    account.openOrders.size() - countReplacements(order) < maxOpenOrders
                            && state.openOrders.size() < MAX_OPEN_ORDERS,
                    ResultCode.LIMIT_EXCEEDED);
        }
        require(!registry.isFull(), ResultCode.LIMIT_EXCEEDED);
        require(!order.isFromWebApi || registry.hasRoomForWebOrder(account.getHolder()), ResultCode.LIMIT_EXCEEDED);
        require(state.feeAccount.cash <= ExchangeState.BALANCE_LIMIT, ResultCode.LIMIT_EXCEEDED);
        require(state.hasRoomForPosition() || account.getPosition(order.market).lots != 0, ResultCode.LIMIT_EXCEEDED);
    }

    /** Returns by how many orders the account may exceed a limit with this one. */
    private int countReplacements(Order order) {
        boolean hasCancelledOrder = order.account.getHolder().findHeldOrders().anyMatch(other -> !other.isActive());
        return order.isReduceOnly && hasCancelledOrder && state.hasRules(RulesVersion.V6) ? 64 : 0;
    }

    private void checkUntriggered(Order order) {
        state.ownership.checkOrder(order, order.keyId, order.quantityLots, 0);
        if (order.endsWithPosition) {
            require(
                    order.account.getPosition(order.market).getReducibleLots(order.side) > 0,
                    ResultCode.REDUCE_ONLY_WOULD_INCREASE);
            require(
                    order.account.findTiedOrders(order.market, order.side).count() < 32 + countReplacements(order),
                    ResultCode.LIMIT_EXCEEDED);
        }
        if (state.hasRules(RulesVersion.V3)) {
            long untriggeredCount = order.account.openOrders.values().stream()
                    .filter(other -> other.market.id == order.market.id && other.status == OrderStatus.UNTRIGGERED)
                    .count();
            boolean isProtective = order.isReduceOnly
                    && untriggeredCount < 4
                    && order.account.getPosition(order.market).getReducibleLots(order.side) > 0;
            require(
                    untriggeredCount < MAX_UNTRIGGERED_ORDERS + countReplacements(order)
                            && (isProtective || hasMemory(order)),
                    ResultCode.LIMIT_EXCEEDED);
            require(
                    order.account.computeEquity() > 0
                            || order.account.getHolder().computeEquity() > 0,
                    ResultCode.INSUFFICIENT_MARGIN);
        }
    }

    /** Runs the entry checks, and then defers the order or gives it its effective price and quantity. */
    private void admitOrder(Order order) {
        Market market = order.market;
        long priceTicks =
                order.isMarket ? market.computeEdgePrice(order.side, market.parameters.priceBandPpm) : order.priceTicks;
        long quantityLots = order.closesPosition && (order.filledLots == 0 || state.hasRules(RulesVersion.V6))
                ? Math.min(
                        order.account.getPosition(market).getReducibleLots(order.side),
                        Integer.MAX_VALUE - order.filledLots)
                : order.getRemainingLots();
        state.ownership.checkOrder(order, order.keyId, quantityLots, quantityLots);
        checkPriceBand(order, priceTicks);
        if (order.isReduceOnly) {
            quantityLots =
                    Math.min(quantityLots, order.account.getPosition(market).getReducibleLots(order.side));
            require(quantityLots > 0, ResultCode.REDUCE_ONLY_WOULD_INCREASE);
            long restingCount = order.account
                    .findRestingOrders(market)
                    .filter(resting -> resting.isReduceOnly && !registry.isTrimmedFirst(resting))
                    .count();
            require(
                    !order.canRest() || restingCount < (hasMemory(order) ? MAX_RESTING_REDUCE_ONLY_ORDERS : 4),
                    ResultCode.LIMIT_EXCEEDED);
        }
        long lots = quantityLots;
        margins.runWithTopUp(order, priceTicks, lots, () -> {
            admitFundedOrder(order, priceTicks, lots);
            return order.canRest()
                    || !order.account.isIsolated()
                    || !state.hasRules(RulesVersion.V6)
                    || order.timeInForce == TimeInForce.FOK
                    || matching.simulateOrder(order, priceTicks, lots).filledLots()
                            > order.account.getPosition(market).getReducibleLots(order.side);
        });
    }

    private void admitFundedOrder(Order order, long priceTicks, long quantityLots) {
        checkAddedRisk(order, priceTicks, quantityLots);
        checkFills(order, priceTicks, quantityLots);
        boolean passesFillOrKill =
                order.timeInForce != TimeInForce.FOK || matching.checkFillOrKill(order, priceTicks, quantityLots);
        if (order.status == OrderStatus.UNTRIGGERED && deferUnderVersion4(order, priceTicks, quantityLots)) {
            return;
        }
        require(passesFillOrKill, ResultCode.FILL_OR_KILL_UNFILLED);
        order.priceTicks = priceTicks;
        order.quantityLots = order.filledLots + quantityLots;
    }

    private void checkFills(Order order, long priceTicks, long lots) {
        if (state.hasRules(RulesVersion.V5) && order.market.mode != MarketMode.POST_ONLY) {
            require(matching.checkFills(order, priceTicks, lots), ResultCode.INSUFFICIENT_MARGIN);
        }
    }

    static void checkPriceBand(Order order, long priceTicks) {
        long edgeTicks = order.market.computeEdgePrice(order.side, order.market.parameters.priceBandPpm);
        require(order.side == Side.BUY ? priceTicks <= edgeTicks : priceTicks >= edgeTicks, ResultCode.PRICE_BAND);
    }

    /** Checks 16 to 18, for an order whose remainder grows by {@code addedLots}, which may be negative. */
    private void checkAddedRisk(Order order, long priceTicks, long addedLots) {
        Market market = order.market;
        if (!order.isReduceOnly) {
            checkExposure(state, order, addedLots);
        }
        require(
                !order.canRest() || (hasRoomForLevel(order, priceTicks) && (order.isReduceOnly || hasMemory(order))),
                ResultCode.LIMIT_EXCEEDED);
        if (order.isPostOnly || market.mode == MarketMode.POST_ONLY) {
            require(
                    market.findReachedOrders(order.side, priceTicks)
                            .noneMatch(maker -> !state.hasRules(RulesVersion.V4) || matching.isStep(maker)),
                    ResultCode.POST_ONLY_WOULD_CROSS);
        }
        if (!order.isReduceOnly) {
            checkInitialMargin(order, addedLots);
        }
    }

    static void checkExposure(ExchangeState state, Order order, long addedLots) {
        Market market = order.market;
        Account account = order.account;
        long exposureLots = account.computeExposureLots(market, order.side) + addedLots;
        long capLots = market.parameters.maxOpenInterestLots;
        ResultCode code =
                state.hasRules(RulesVersion.V5) ? ResultCode.POSITION_LIMIT_EXCEEDED : ResultCode.LIMIT_EXCEEDED;
        require(exposureLots <= market.parameters.maxPositionLots, code);
        require(exposureLots <= 0 || capLots == 0 || state.computeOpenInterestLots(market) < capLots, code);
    }

    static void checkInitialMargin(Order order, long addedLots) {
        Market market = order.market;
        Account account = order.account;
        long addedMargin = account.computeMarketInitialMargin(market, order.side, addedLots)
                - account.computeMarketInitialMargin(market, order.side, 0);
        require(
                addedMargin <= 0
                        || account.computeEquity() >= Math.addExact(account.computeInitialMargin(), addedMargin),
                ResultCode.INSUFFICIENT_MARGIN);
    }

    private boolean hasRoomForLevel(Order order, long priceTicks) {
        if (state.hasRules(RulesVersion.V4) && order.account.openOrders.size() >= 16) {
            return hasFewerLevelsThan(MAX_PRICE_LEVELS / 2);
        }
        return hasFewerLevelsThan(MAX_PRICE_LEVELS)
                || order.market.computeLevels(order.side).containsKey(priceTicks);
    }

    private boolean hasMemory(Order order) {
        return !state.hasMemoryPressure || order.account.openOrders.size() < 16;
    }

    private boolean hasFewerLevelsThan(int levelCount) {
        return state.openOrders.size() < levelCount
                || state.markets.values().stream()
                                .mapToLong(market -> (long)
                                                market.computeLevels(Side.BUY).size()
                                        + market.computeLevels(Side.SELL).size())
                                .sum()
                        < levelCount;
    }

    private Order selectOrder(Account account, long orderId, String clientOrderId) {
        return state.findKnownOrder(account, orderId, clientOrderId)
                .filter(order -> order.isActive() && order.trimReason == null && !order.isExpired(state.earliestMs))
                .orElseThrow(() -> new Rejection(ResultCode.ORDER_NOT_OPEN));
    }

    Outcome cancelOrder(Account account, CancelOrderDecoder command) {
        return cancelOrder(selectOrder(account, command.orderId(), command.clientOrderId()));
    }

    Outcome cancelMatchingOrder(Account account, CancelMatchingOrderDecoder command) {
        Order order = selectOrder(account, command.orderId(), command.clientOrderId());
        require(command.marketId() == 0 || command.marketId() == order.market.id, ResultCode.INVALID_PARAMETER);
        require(
                command.requiresTrigger() == Flag.NO || order.triggerKind != TriggerKind.NONE,
                ResultCode.INVALID_PARAMETER);
        return cancelOrder(order);
    }

    private Outcome cancelOrder(Order order) {
        registry.removeOrder(order, OrderReason.CANCEL_REQUESTED);
        return Outcome.describeOrder(ResultCode.OK, order);
    }

    Outcome amendOrder(Account account, AmendOrderDecoder command) {
        Order order = selectOrder(account, command.orderId(), command.clientOrderId());
        return amendOrder(order, command.priceTicks(), command.quantityLots());
    }

    Outcome amendMatchingOrder(Account account, AmendMatchingOrderDecoder command) {
        Order order = selectOrder(account, command.orderId(), command.clientOrderId());
        require(command.marketId() == order.market.id && command.side() == order.side, ResultCode.INVALID_PARAMETER);
        require(
                command.triggerPriceTicks() == -1 || command.triggerPriceTicks() == order.triggerPriceTicks,
                ResultCode.INVALID_PARAMETER);
        return amendOrder(order, command.priceTicks(), command.quantityLots());
    }

    private Outcome amendOrder(Order order, long requestedTicks, long requestedLots) {
        Market market = order.market;
        require(order.status == OrderStatus.OPEN, ResultCode.INVALID_TRIGGER);
        require(!order.isExpired(state.latestMs) && !order.isSuspended, ResultCode.INVALID_EXPIRY);
        require(market.isAcceptingOrders(), ResultCode.MARKET_MODE);
        require(Arithmetic.isInRange(requestedLots, 0, market.parameters.maxOrderLots), ResultCode.INVALID_QUANTITY);
        long priceTicks = requestedTicks == 0 ? order.priceTicks : requestedTicks;
        long quantityLots = requestedLots == 0 ? order.quantityLots : requestedLots;
        require(market.isValidPrice(priceTicks), ResultCode.INVALID_PRICE);
        if (order.isReduceOnly) {
            quantityLots = Math.min(
                    quantityLots,
                    order.filledLots + order.account.getPosition(market).getReducibleLots(order.side));
        }
        if (quantityLots <= order.filledLots) {
            registry.removeOrder(order, OrderReason.AMENDED);
        } else if (priceTicks == order.priceTicks && quantityLots <= order.quantityLots) {
            registry.shrinkOrder(order, quantityLots, OrderReason.AMENDED);
        } else {
            state.ownership.checkOrder(
                    order, state.senderKeyId, quantityLots - order.filledLots, quantityLots - order.quantityLots);
            checkPriceBand(order, priceTicks);
            long lots = quantityLots - order.filledLots;
            margins.runWithTopUp(order, priceTicks, lots, () -> {
                checkAddedRisk(order, priceTicks, lots - order.getRemainingLots());
                checkFills(order, priceTicks, lots);
                return true;
            });
            long listedPriceTicks = order.priceTicks;
            market.getBook(order.side).remove(order);
            order.priceTicks = priceTicks;
            order.quantityLots = quantityLots;
            order.keyId = state.hasRules(RulesVersion.V5) ? state.senderKeyId : 0;
            matching.executeOrder(order, OrderReason.AMENDED, listedPriceTicks);
        }
        return Outcome.describeOrder(ResultCode.OK, order);
    }

    Outcome massCancelOrders(Account account, int marketId, SideFilter sides, boolean sparesStops) {
        state.selectMarkets(marketId);
        return Outcome.createFromCode(
                ResultCode.OK, registry.voidOrders(account, marketId, sides, OrderReason.MASS_CANCEL, sparesStops));
    }

    Outcome massCancelOnce(Account account, MassCancelOnceDecoder command) {
        Market market = state.getMarket(command.marketId());
        var key = new IdempotencyEntries.TransferKey(
                account.id, "mass cancel", " " + (command.callId() | Long.MIN_VALUE));
        Optional<Outcome> firstOutcome = idempotency.findTransfer(key, "");
        boolean isKnown = firstOutcome.isPresent();
        if (!isKnown && !state.hasMemoryPressure && idempotency.hasRoomForTransfer(account, false)) {
            idempotency.addTransfer(key, "", Outcome.createFromCode(ResultCode.OK, state.lastOrderId), false);
        }
        boolean isLateRepeat = isKnown && state.nowMs > command.repeatDeadlineMs();
        boolean sparesStops = command.sparesStops() == Flag.YES;
        if (!isLateRepeat && command.isDryRun() == Flag.NO) {
            return massCancelOrders(account, market.id, SideFilter.BOTH, sparesStops);
        }
        return Outcome.createFromCode(
                        isLateRepeat ? ResultCode.ALREADY_EXISTS : ResultCode.OK,
                        account.findHeldOrders()
                                .filter(order -> !order.isVoided && order.market.id == market.id)
                                .filter(order -> !sparesStops || order.triggerKind == TriggerKind.NONE)
                                .count())
                .withOrderId(isLateRepeat ? firstOutcome.orElseThrow().value() : 0);
    }

    /** Returns the live markets that have queued prices. */
    List<Market> findQueueingMarkets() {
        dropSeenPrices();
        return state.markets.values().stream()
                .filter(market -> market.isLive(state.steadyMs) && !state.pausesTriggers())
                .filter(market -> !market.queuedMarksTicks.isEmpty() || !market.queuedLastPricesTicks.isEmpty())
                .toList();
    }

    private void dropSeenPrices() {
        state.markets.values().forEach(market -> PriceQueues.dropSeenPrices(state, market));
    }

    /** Returns the orders whose trigger is due, in firing order. */
    List<Order> findDueTriggers() {
        dropSeenPrices();
        if (state.pausesTriggers()) {
            return List.of();
        }
        return state.openOrders.values().stream()
                .filter(order -> !order.isDeferred && isDue(order))
                .sorted(Comparator.<Order>comparingInt(order -> order.market.id)
                        .thenComparing(order -> order.followsLastPrice)
                        .thenComparing(order -> order.triggerKind)
                        .thenComparingLong(order -> -order.computeFiringOvershoot()))
                .toList();
    }

    /** Returns the trailing stops that have a price to follow, in the order in which they do. */
    List<Order> findTrailingMoves() {
        dropSeenPrices();
        return state.openOrders.values().stream()
                .filter(order -> order.computeTrailingOvershoot() >= 0
                        && order.status == OrderStatus.UNTRIGGERED
                        && !order.isDeferred
                        && order.market.isLive(state.steadyMs)
                        && !state.pausesTriggers())
                .sorted(Comparator.<Order>comparingInt(order -> order.market.id)
                        .thenComparing(order -> order.followsLastPrice)
                        .thenComparing(order -> order.triggerKind, Comparator.reverseOrder())
                        .thenComparingLong(order -> -order.computeTrailingOvershoot()))
                .toList();
    }

    /** Returns the waiting orders whose earlier prices have gone, in the order in which their deferrals end. */
    List<Order> findReadyOrders() {
        dropSeenPrices();
        return state.openOrders.values().stream()
                .filter(order -> order.isReady() && order.market.isLive(state.steadyMs) && !state.pausesTriggers())
                .sorted(Comparator.<Order>comparingInt(order -> order.market.id)
                        .thenComparing(order -> order.followsLastPrice)
                        .thenComparingLong(order -> order.firstPriceNumber)
                        .thenComparingLong(order -> order.id))
                .toList();
    }

    private boolean isDue(Order order) {
        return order.status == OrderStatus.UNTRIGGERED
                && order.market.isLive(state.steadyMs)
                && order.isTriggerReached()
                && (state.getUncertaintyMs() == 0
                        || registry.findLapseReason(order).isEmpty()
                        || latchesTrigger(order));
    }

    private boolean latchesTrigger(Order order) {
        return state.hasRules(RulesVersion.V7) && order.isExpired(state.latestMs) && !matching.isRemovable(order);
    }

    /** Returns the orders that were deferred in an earlier round, in the order of their retries. */
    List<Order> findRetries() {
        if (state.pausesTriggers()) {
            return List.of();
        }
        return state.openOrders.values().stream()
                .filter(order -> order.isDeferred && order.deferralRound < state.retryRound)
                .sorted(Comparator.<Order>comparingLong(order -> order.deferralRound)
                        .thenComparingLong(order -> order.id))
                .toList();
    }

    private void followPrices() {
        List<Market> queueingMarkets = findQueueingMarkets();
        for (Market market : queueingMarkets) {
            if (Stream.of(findReadyOrders(), findTrailingMoves(), findDueTriggers())
                    .flatMap(List::stream)
                    .noneMatch(order -> order.market.id == market.id)) {
                market.dropOldestPrice(false);
                market.dropOldestPrice(true);
            }
        }
        List<Order> moves = findTrailingMoves();
        List<Order> readyOrders = findReadyOrders();
        boolean changesLists = !queueingMarkets.isEmpty() || !readyOrders.isEmpty();
        for (int moveCount = 0, readyCount = 0; ; ) {
            boolean canMove = moveCount < 1_024 && !moves.isEmpty();
            if (readyCount < 1_024
                    && !readyOrders.isEmpty()
                    && (!canMove || readyOrders.getFirst().market.id <= moves.getFirst().market.id)) {
                readyCount++;
                readyOrders.getFirst().endDeferral();
            } else if (canMove) {
                moveCount++;
                moves.getFirst().extremeTicks =
                        moves.getFirst().listUnseenPrices().getFirst();
            } else {
                break;
            }
            moves = changesLists ? findTrailingMoves() : moves.subList(1, moves.size());
            readyOrders = changesLists ? findReadyOrders() : readyOrders;
        }
        state.retryRound += queueingMarkets.isEmpty() ? 0 : 1;
    }

    void fireTriggers() {
        int budget = TRIGGER_BUDGET;
        int latchCount = 0;
        followPrices();
        for (List<Order> dueOrders = findDueTriggers();
                budget > 0 && !dueOrders.isEmpty();
                dueOrders = findDueTriggers()) {
            Order order = dueOrders.stream()
                    .filter(due -> due.market.id > state.triggerCursor)
                    .findFirst()
                    .orElse(dueOrders.getFirst());

            state.triggerCursor = state.hasRules(RulesVersion.V3) ? order.market.id : 0;
            budget += latchesTrigger(order) && ++latchCount <= 1_024 ? TRIGGER_COST : 0;
            budget -= TRIGGER_COST + STEP_COST * fireTrigger(order);
        }
        budget = state.hasRules(RulesVersion.V6) ? TRIGGER_BUDGET : budget;
        for (List<Order> retries = findRetries(); budget > 0 && !retries.isEmpty(); retries = findRetries()) {
            Order order = retries.getFirst();
            if (state.hasRules(RulesVersion.V6)) {
                order = Collections.min(
                        retries,
                        Comparator.comparingInt(retry ->
                                Math.floorMod(retry.account.getHolder().id - retryCursor - 1, Integer.MAX_VALUE)));
                retryCursor = order.account.getHolder().id;
            }
            budget -= retryOrder(order);
        }
    }

    /** Fires the stops that must precede the account's liquidation, and returns their cost. */
    int fireReducingStops(Account account) {
        int cost = 0;
        int firedCount = 0;
        for (Position position : account.getNonzeroPositions()) {
            List<Order> stops = account.openOrders.values().stream()
                    .filter(order -> order.market.id == position.market.id && order.status == OrderStatus.UNTRIGGERED)
                    .toList();
            cost += stops.size() / 16;
            Side side = Arithmetic.getOpposite(position.getSide());
            for (Order stop : stops) {
                PriceQueues.dropSeenPrices(state, stop.market);
                if (firedCount < 256
                        && stop.side == side
                        && position.getReducibleLots(side) > 0
                        && isDue(stop)
                        && registry.findLapseReason(stop).isEmpty()) {
                    firedCount++;
                    cost += retryOrder(stop);
                }
            }
        }
        return cost;
    }

    /** Returns the cost. */
    private int retryOrder(Order order) {
        PriceQueues.dropSeenPrices(state, order.market);
        order.isTriggerLatched &= order.market.mode != MarketMode.HALTED;
        if (order.isTriggerLatched && !isDue(order)) {
            matching.deferOrder(order);
            return TRIGGER_COST;
        }
        if (order.isDeferred && order.isReachedByQueue() && !isDue(order)) {
            if (order.firstPriceNumber == 0) {
                order.waitBehindQueue();
                if (order.market.isLive(state.steadyMs) && order.computeTrailingOvershoot() >= 0) {
                    order.extremeTicks = order.getFollowedTicks();
                }
            }
            matching.deferOrder(order);
            return TRIGGER_COST;
        }
        order.endDeferral();
        if (!state.hasRules(RulesVersion.V5)) {
            renewVersion4Deferral(order);
        }
        return TRIGGER_COST + (isDue(order) ? STEP_COST * fireTrigger(order) : 0);
    }

    private void renewVersion4Deferral(Order order) {
        if (!order.isTriggerReached()) {
            order.deferralDeadlineMs = Long.MAX_VALUE;
        } else if (!order.market.isLive(state.steadyMs)) {
            matching.deferOrder(order);
        }
    }

    /** Returns whether it has deferred the order. */
    private boolean deferUnderVersion4(Order order, long priceTicks, long quantityLots) {
        if (state.rulesVersion != RulesVersion.V4 || !order.account.hasNonLivePosition(state.steadyMs)) {
            return false;
        }
        Matching.DryRun dryRun = matching.simulateOrder(order, priceTicks, quantityLots);
        order.isDeferred = dryRun.stopReason() == OrderReason.MARGIN
                && (dryRun.filledLots() == 0
                        || order.timeInForce == TimeInForce.FOK
                        || (state.steadyMs
                                        < Math.min(
                                                order.market.resumeTimeMs + PARTIAL_FILL_DEFERRAL_MS,
                                                order.deferralDeadlineMs)
                                && order.account.computeEquity() >= order.account.computeMaintenanceMargin()));
        if (order.isDeferred) {
            order.deferralRound = state.retryRound;
            order.deferralDeadlineMs = Math.min(order.deferralDeadlineMs, state.steadyMs + PARTIAL_FILL_DEFERRAL_MS);
            state.workCount += dryRun.stepCount();
        }
        return order.isDeferred;
    }

    private int fireTrigger(Order order) {
        matching.isFiringStop = state.hasRules(RulesVersion.V6);
        int stepCount = enterStop(order);
        matching.isFiringStop = false;
        return stepCount;
    }

    private int enterStop(Order order) {
        order.isTriggerLatched = latchesTrigger(order);
        if (order.isTriggerLatched) {
            matching.deferOrder(order);
            return 0;
        }
        Optional<OrderReason> lapseReason = registry.findLapseReason(order);
        if (lapseReason.isPresent()) {
            registry.removeOrder(order, lapseReason.get());
            return 0;
        }
        if (state.sessions.stream().anyMatch(session -> session.suspendsOrder(state, order))) {
            registry.removeOrder(order, OrderReason.DISCONNECT);
            return 0;
        }
        Market market = order.market;
        long lastTicks = order.followsLastPrice && order.computeFiringOvershoot(order.getFollowedTicks()) < 0
                ? order.findFarthestPriceTicks()
                : market.lastPriceTicks;
        boolean isProtected = order.isPriceProtected
                && market.lastPriceTicks != 0
                && 20 * Math.abs(lastTicks - market.markTicks) > market.markTicks;
        boolean needsNoMargin = state.hasRules(RulesVersion.V6)
                && order.timeInForce != TimeInForce.FOK
                && Arithmetic.getSign(order.side) * order.account.getPosition(market).lots < 0;
        if (isProtected || state.isOutdated(market) || (!needsNoMargin && state.hasOutdatedPosition(order.account))) {
            matching.deferOrder(order);
            return 0;
        }
        long quantityLots = order.quantityLots;
        long filledLots = order.filledLots;
        state.workCount = 0;
        try {
            admitOrder(order);
        } catch (Rejection rejection) {
            OrderReason reason = selectCloseReason(rejection.getCode());
            if (matching.keepsRemainder(order, reason)) {
                matching.deferOrder(order);
            } else {
                registry.removeOrder(order, reason);
            }
            return state.hasRules(RulesVersion.V3) ? state.workCount : 0;
        }
        if (order.isDeferred) {
            return state.workCount;
        }
        order.hasTriggered = true;
        order.status = OrderStatus.OPEN;
        int stepCount = matching.executeOrder(order, OrderReason.TRIGGERED, 0);
        if (order.isDeferred && order.filledLots == filledLots) {
            order.quantityLots = quantityLots;
        }
        return stepCount;
    }

    private OrderReason selectCloseReason(ResultCode code) {
        if (!state.hasRules(RulesVersion.V5)) {
            return OrderReason.TRIGGER_REJECTED;
        }
        return switch (code) {
            case REDUCE_ONLY_WOULD_INCREASE -> OrderReason.REDUCE_ONLY;
            case INSUFFICIENT_MARGIN -> OrderReason.MARGIN;
            case FILL_OR_KILL_UNFILLED -> OrderReason.UNFILLED_REMAINDER;
            case POSITION_LIMIT_EXCEEDED -> OrderReason.LIMIT_EXCEEDED;
            case TRADING_BLOCKED, REDUCE_ONLY_REQUIRED, ORDER_NOTIONAL_LIMIT, POSITION_NOTIONAL_LIMIT ->
                OrderReason.RISK_CONTROL;
            default -> OrderReason.valueOf(code.name());
        };
    }
}
