package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.ExecutionCounters;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.IdempotencyTable;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Places, cancels and amends orders. Each method takes the address of a well-formed message. */
public final class OrderCommands {
    private final ExchangeState state;
    private final ExecutionCounters counters;
    private final long global;
    private final Markets markets;
    private final AccountState accounts;
    private final KnownOrders knownOrders;
    private final OpenOrders openOrders;
    private final IdempotencyTable idempotency;
    private final LegacyRejections legacyRejections;
    private final InputBuffer input;
    final EntryChecks entryChecks;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final EventWriter events;
    private final CommandResult result;
    private final OrderRequest request = new OrderRequest();
    private final CancelMatchingOrderDecoder cancelMatching = new CancelMatchingOrderDecoder();
    private final AmendMatchingOrderDecoder amendMatching = new AmendMatchingOrderDecoder();

    // The conditions of the order that is being placed.
    private final StopTerms stop = new StopTerms();
    private long expireTimeMs;
    private int ownerSessionId;

    public OrderCommands(
            ExchangeState state,
            InputBuffer input,
            EntryChecks entryChecks,
            Matcher matcher,
            OrderRemover remover,
            EventWriter events,
            CommandResult result,
            ExecutionCounters counters) {
        this.counters = counters;
        this.state = state;
        global = state.global;
        markets = state.markets;
        accounts = state.accounts;
        this.input = input;
        this.entryChecks = entryChecks;
        this.matcher = matcher;
        this.remover = remover;
        this.events = events;
        this.result = result;
        knownOrders = state.knownOrders;
        openOrders = state.openOrders;
        idempotency = state.idempotency;
        legacyRejections = new LegacyRejections(knownOrders);
    }

    /** Returns the account's known order that a message selects by its order id or its client order id. */
    public static long findKnownOrder(KnownOrders orders, InputBuffer input, int accountId, long message) {
        long orderId = WireFields.ORDER_ID.get(message);
        if (orderId == 0) {
            long clientOrderId = input.loadClientOrderId(message);
            return clientOrderId == NO_RECORD ? NO_RECORD : orders.findByClientId(accountId, clientOrderId);
        }
        long order = orders.orderById.findRecord(orderId);
        return order != NO_RECORD && orders.getHolderId(order) == accountId ? order : NO_RECORD;
    }

    public ResultCode placeOrder(long session, int accountId, long message) {
        boolean isConditional = WireFields.TEMPLATE_ID.get(message) != PlaceOrderDecoder.TEMPLATE_ID;
        expireTimeMs = isConditional ? WireFields.EXPIRE_TIME_MS.get(message) : 0;

        int attributes = OrderRecord.packAttributes(
                WireFields.SIDE.get(message),
                WireFields.TIME_IN_FORCE.get(message),
                WireFields.FLAGS.get(message),
                WireFields.SELF_TRADE.get(message));
        stop.clearTerms();
        if (((attributes & OrderRecord.POST_ONLY) != 0 && !OrderRecord.canRest(attributes))
                || (isConditional && !stop.loadTerms(message, attributes))) {
            return ResultCode.MALFORMED;
        }
        ownerSessionId = SessionRecord.getOwnerId(session, stop.triggerKind != 0);
        long clientOrderId = NO_RECORD;
        if (WireFields.hasText(message)) {
            clientOrderId = input.loadClientOrderId(message);
            if (clientOrderId == NO_RECORD) {
                return ResultCode.INVALID_CLIENT_ORDER_ID;
            }
            long knownOrder = knownOrders.findByClientId(accountId, clientOrderId);
            if (knownOrder != NO_RECORD) {
                return describeDuplicate(message, accountId, knownOrder);
            }
            attributes |= OrderRecord.HAS_CLIENT_ORDER_ID;
            if (Limits.isWebSlot(SessionRecord.SLOT.get(session))
                    && state.getRules().marksWebOrders()) {
                attributes |= OrderRecord.FROM_WEB_API;
            }
        }
        Market market = markets.findMarket(WireFields.MARKET_ID.get(message));
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        if ((attributes & OrderRecord.FROM_WEB_API) != 0 && state.getRules().deduplicatesWebOrders()) {
            return placeWebOrder(message, accountId, market, attributes, clientOrderId);
        }
        ResultCode code = checkAndAdmitOrder(message, accountId, market, attributes, clientOrderId);
        if (code != ResultCode.OK && state.getRules().reservesOrderIds()) {
            result.setOrderId(GlobalRecord.LAST_ORDER_ID.add(global, 1));
        }
        return code;
    }

    private ResultCode describeDuplicate(long message, int accountId, long order) {
        result.describeOrder(order, openOrders.getVisibleStatus(order), openOrders.getVisibleReason(order));
        result.setRetryFlag(
                idempotency.compareRequest(accountId, hashRequest(message), OrderRecord.ORDER_ID.get(order)));
        return ResultCode.DUPLICATE_CLIENT_ORDER_ID;
    }

    private static long hashRequest(long message) {
        return IdempotencyTable.hashRequest(message, WireFields.ITEM_LENGTH.get(message));
    }

    /**
     * The attempts of one web order come from different sessions in any order, so all get the rejection of the first. An order
     * whose outcome cannot be kept is {@code NOT_EXECUTED}, which says nothing about other attempts.
     */
    private ResultCode placeWebOrder(long message, int accountId, Market market, int attributes, long clientOrderId) {
        long requestHash = hashRequest(message);
        ResultCode code = idempotency.findRejection(accountId, requestHash);
        if (code == null) {
            code = legacyRejections.findRejection(message, accountId, attributes, clientOrderId);
        }
        if (code != null) {
            result.setRetryFlag(Flag.YES);
            return code;
        }
        if (idempotency.isFull() || (state.hasMemoryPressure && isAtPressureLimit(accountId, market, attributes))) {
            return ResultCode.NOT_EXECUTED;
        }
        int pressureAttribute = state.hasMemoryPressure ? OrderRecord.UNDER_PRESSURE : 0;
        code = checkAndAdmitOrder(message, accountId, market, attributes | pressureAttribute, clientOrderId);
        if (!state.getRules().hasIdempotencyTable()) {
            return code == ResultCode.OK
                    ? code
                    : legacyRejections.retainRejection(
                            message, accountId, attributes, clientOrderId, code, state.hasMemoryPressure);
        }
        if (code == ResultCode.OK) {
            idempotency.addOrder(accountId, requestHash, result.getOrderId());
        } else if (idempotency.hasRoomForOrderlessEntry(accountId, state.hasMemoryPressure)) {
            idempotency.addRejection(
                    accountId,
                    requestHash,
                    code,
                    market.id,
                    clientOrderId,
                    LegacyRejections.hashTerms(message, attributes));
        } else {
            return ResultCode.NOT_EXECUTED;
        }
        return code;
    }

    private boolean isAtPressureLimit(int accountId, Market market, int attributes) {
        int positionLots = PositionRecord.LOTS.get(state.marginSettings.getTradingPosition(accountId, market.id));
        boolean canReduce = (attributes & OrderRecord.REDUCE_ONLY) != 0
                && Sides.getReducibleLots(positionLots, OrderRecord.unpackSide(attributes)) > 0;
        return knownOrders.getPressureOrderCount(accountId)
                >= (canReduce
                        ? EngineLimits.REDUCING_CLOSED_WEB_ORDER_LIMIT
                        : EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT);
    }

    private ResultCode checkAndAdmitOrder(
            long message, int accountId, Market market, int attributes, long clientOrderId) {
        ResultCode code = checkTerms(message, market, attributes);
        int tradingId = state.marginSettings.getTradingId(accountId, market.id);
        if (code == ResultCode.OK) {
            code = checkAccount(accountId, tradingId, attributes);
        }
        return code == ResultCode.OK ? admitOrder(message, tradingId, market, attributes, clientOrderId) : code;
    }

    public ResultCode cancelOrder(int accountId, long message) {
        long order = findChangeableOrder(accountId, message);
        if (order == NO_RECORD) {
            return ResultCode.ORDER_NOT_OPEN;
        }
        result.describeOrder(order, OrderRecord.STATUS_CANCELLED, OrderReason.CANCEL_REQUESTED);
        remover.removeOrder(order, markets.getMarket(OrderRecord.MARKET_ID.get(order)), OrderReason.CANCEL_REQUESTED);
        return ResultCode.OK;
    }

    public ResultCode amendOrder(int accountId, long message) {
        long order = findChangeableOrder(accountId, message);
        if (order == NO_RECORD) {
            return ResultCode.ORDER_NOT_OPEN;
        }
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            return ResultCode.INVALID_TRIGGER;
        }
        if (!openOrders.canTrade(order, RuleClocks.getLatestMs(global))) {
            return ResultCode.INVALID_EXPIRY;
        }
        Market market = markets.getMarket(OrderRecord.MARKET_ID.get(order));
        if (!market.hasMode(MarketMode.OPEN) && !market.hasMode(MarketMode.POST_ONLY)) {
            return ResultCode.MARKET_MODE;
        }
        long quantityLots = WireFields.AMEND_QUANTITY_LOTS.get(message);
        if (quantityLots < 0 || quantityLots > MarketRecord.MAX_ORDER_LOTS.get(market.record)) {
            return ResultCode.INVALID_QUANTITY;
        }
        long requestedTicks = WireFields.AMEND_PRICE_TICKS.get(message);
        long priceTicks = requestedTicks == 0 ? OrderRecord.PRICE_TICKS.get(order) : requestedTicks;
        if (!market.isValidPrice(priceTicks)) {
            return ResultCode.INVALID_PRICE;
        }
        int newLots = quantityLots == 0
                ? OrderRecord.getRemainingLots(order)
                : (int) quantityLots - OrderRecord.FILLED_LOTS.get(order);
        if (newLots <= 0) {
            result.describeOrder(order, OrderRecord.STATUS_CANCELLED, OrderReason.AMENDED);
            remover.removeOrder(order, market, OrderReason.AMENDED);
            return ResultCode.OK;
        }
        return changeTerms(order, market, (int) priceTicks, newLots);
    }

    public ResultCode cancelMatchingOrder(int accountId, long message) {
        CancelMatchingOrderDecoder command = input.wrapDecoder(cancelMatching, message);
        long order = findChangeableOrder(accountId, message);
        boolean isMismatch = order != NO_RECORD
                && ((command.marketId() != 0 && command.marketId() != OrderRecord.MARKET_ID.get(order))
                        || (command.requiresTrigger() == Flag.YES && getTriggerPriceTicks(order) == 0));
        return isMismatch ? ResultCode.INVALID_PARAMETER : cancelOrder(accountId, message);
    }

    /** The message starts with the fields of {@code AmendOrder}. */
    public ResultCode amendMatchingOrder(int accountId, long message) {
        AmendMatchingOrderDecoder command = input.wrapDecoder(amendMatching, message);
        long order = findChangeableOrder(accountId, message);
        boolean isMismatch = order != NO_RECORD
                && (command.marketId() != OrderRecord.MARKET_ID.get(order)
                        || command.side().value() != OrderRecord.getSide(order)
                        || (command.triggerPriceTicks() != Limits.ANY_TRIGGER_PRICE
                                && command.triggerPriceTicks() != getTriggerPriceTicks(order)));
        return isMismatch ? ResultCode.INVALID_PARAMETER : amendOrder(accountId, message);
    }

    private int getTriggerPriceTicks(long order) {
        return OrderExtensionRecord.TRIGGER_PRICE_TICKS.get(knownOrders.getExtension(order));
    }

    private ResultCode changeTerms(long order, Market market, int priceTicks, int requestedLots) {
        long position = openOrders.getPosition(order);
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        int oldPriceTicks = OrderRecord.PRICE_TICKS.get(order);
        int oldLots = OrderRecord.getRemainingLots(order);
        int lots = (attributes & OrderRecord.REDUCE_ONLY) == 0
                ? requestedLots
                : Math.min(
                        requestedLots,
                        Sides.getReducibleLots(PositionRecord.LOTS.get(position), OrderRecord.getSide(order)));
        if (priceTicks == oldPriceTicks && lots <= oldLots) {
            remover.reduceOrder(order, market, oldLots - lots, OrderReason.AMENDED);
            result.describeOrder(order, OrderRecord.STATUS_OPEN);
            return ResultCode.OK;
        }
        int modeAttributes = market.hasMode(MarketMode.POST_ONLY) ? OrderRecord.POST_ONLY : 0;
        request.setTerms(OrderRecord.ACCOUNT_ID.get(order), attributes | modeAttributes, priceTicks, lots, oldLots);
        request.replacedPriceTicks = oldPriceTicks;
        request.replacedPriority = OrderRecord.PRIORITY.get(order);
        ResultCode code = entryChecks.checkEntry(request, position, market);
        if (code == ResultCode.OK) {
            removeAndSetTerms(order, market, priceTicks, lots);
            storeKeyOfStop(order);
            matcher.executeOrder(order, market, OrderReason.AMENDED, oldPriceTicks);
        }
        return code;
    }

    /** Takes a resting order out of the book without an event, and gives it a new price and remainder. */
    private void removeAndSetTerms(long order, Market market, int priceTicks, int remainingLots) {
        openOrders.removeFromBook(order, market);
        knownOrders.table.prepareWrite(order);
        OrderRecord.PRICE_TICKS.set(order, priceTicks);
        OrderRecord.QUANTITY_LOTS.set(order, OrderRecord.FILLED_LOTS.get(order) + remainingLots);
    }

    private long findChangeableOrder(int accountId, long message) {
        long order = findKnownOrder(knownOrders, input, accountId, message);
        boolean isChangeable = order != NO_RECORD
                && OrderRecord.isOpen(order)
                && !openOrders.isVoidedOrExpired(order, RuleClocks.getEarliestMs(global));
        return isChangeable ? order : NO_RECORD;
    }

    private ResultCode checkTerms(long message, Market market, int attributes) {
        if (!market.hasMode(MarketMode.OPEN)
                && !(market.hasMode(MarketMode.POST_ONLY) && (attributes & OrderRecord.POST_ONLY) != 0)) {
            return ResultCode.MARKET_MODE;
        }
        long lots = WireFields.QUANTITY_LOTS.get(message);
        if (stop.closesPosition() ? lots != 0 : (lots < 1 || lots > MarketRecord.MAX_ORDER_LOTS.get(market.record))) {
            return ResultCode.INVALID_QUANTITY;
        }
        if ((attributes & OrderRecord.MARKET_ORDER) == 0 && !market.isValidPrice(WireFields.PRICE_TICKS.get(message))) {
            return ResultCode.INVALID_PRICE;
        }
        if ((attributes & OrderRecord.HAS_EXPIRY) != 0
                ? expireTimeMs <= RuleClocks.getLatestMs(global)
                : expireTimeMs != 0) {
            return ResultCode.INVALID_EXPIRY;
        }
        if (market.getMarkTicks() == 0) {
            return ResultCode.NO_MARK_PRICE;
        }
        return stop.hasValidTrigger(market) ? ResultCode.OK : ResultCode.INVALID_TRIGGER;
    }

    private ResultCode checkAccount(int holderId, int tradingId, int attributes) {
        long account = accounts.getAccount(tradingId);
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
            return ResultCode.IN_LIQUIDATION;
        }
        int maxOpenOrders = tradingId != holderId && state.getRules().sharesOrderLimitWithHolder()
                ? Math.min(
                        AccountRecord.getMaxOpenOrders(accounts.getAccount(holderId)), EngineLimits.MAX_ISOLATED_ORDERS)
                : AccountRecord.getMaxOpenOrders(account);
        boolean isFull = entryChecks.reachesOrderLimit(
                        tradingId, attributes, AccountRecord.OPEN_ORDER_COUNT.get(account), maxOpenOrders)
                || markets.countOpenOrders() >= EngineLimits.MAX_OPEN_ORDERS;
        boolean isOverLimit = (isFull && (OrderRecord.canRest(attributes) || stop.triggerKind != 0))
                || knownOrders.isFull()
                || ((attributes & OrderRecord.FROM_WEB_API) != 0
                        && knownOrders.isFullOfWebOrders(
                                holderId, AccountRecord.getMaxOpenOrders(accounts.getAccount(holderId))))
                || counters.getFeeCash() > EngineLimits.BALANCE_LIMIT;
        return isOverLimit ? ResultCode.LIMIT_EXCEEDED : ResultCode.OK;
    }

    private ResultCode admitOrder(long message, int accountId, Market market, int attributes, long clientOrderId) {
        long position = accounts.claimPosition(accountId, market.id);
        if (state.isAtPositionLimit() && PositionRecord.LOTS.get(position) == 0) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        int priceTicks = (attributes & OrderRecord.MARKET_ORDER) != 0 ? 0 : (int) WireFields.PRICE_TICKS.get(message);
        request.setTerms(accountId, attributes, priceTicks, (int) WireFields.QUANTITY_LOTS.get(message), 0);
        if (stop.triggerKind != 0) {
            ResultCode code = entryChecks.checkUntriggered(request, position, market, stop.endsWithPosition());
            if (code != ResultCode.OK) {
                return code;
            }
            long order = createOrder(message, position, market, clientOrderId);
            openOrders.openOrder(order, market, OrderRecord.STATUS_UNTRIGGERED);
            events.emitOrderEvent(order, OrderRecord.STATUS_UNTRIGGERED, OrderReason.PLACED);
            result.describeOrder(order, OrderRecord.STATUS_UNTRIGGERED);
            return ResultCode.OK;
        }
        ResultCode code = entryChecks.checkEntry(request, position, market);
        if (code == ResultCode.OK) {
            matcher.executeOrder(createOrder(message, position, market, clientOrderId), market, OrderReason.PLACED, 0);
        }
        return code;
    }

    /** Returns a new writable order, which {@code sessionId} owns unless that is 0. */
    long allocateOrder(OrderRequest request, long position, Market market, int sessionId) {
        accounts.activateAccount(accounts.getAccount(request.accountId));
        long order = knownOrders.table.allocateRecord();
        OrderRecord.ORDER_ID.set(order, GlobalRecord.LAST_ORDER_ID.add(global, 1));
        OrderRecord.ATTRIBUTES.set(order, request.attributes);
        OrderRecord.MARKET_ID.set(order, market.id);
        OrderRecord.ACCOUNT_ID.set(order, request.accountId);
        OrderRecord.PRICE_TICKS.set(order, request.priceTicks);
        OrderRecord.QUANTITY_LOTS.set(order, request.lots);
        OrderRecord.POSITION.set(order, accounts.getPositionIndex(position));
        OrderRecord.CREATE_TIME_MS.set(order, GlobalRecord.TIME_MS.get(global));
        state.ownedOrders.setSession(order, sessionId);
        return order;
    }

    private long createOrder(long message, long position, Market market, long clientOrderId) {
        long order = allocateOrder(request, position, market, ownerSessionId);
        if (clientOrderId != NO_RECORD) {
            ClientOrderIds.copyId(clientOrderId, OrderRecord.CLIENT_ORDER_ID.getAddress(order));
            if ((request.attributes & OrderRecord.REDUCE_ONLY) != 0
                    && state.getRules().storesRequestedLots()) {
                OrderExtensionRecord.REQUESTED_LOTS.set(
                        knownOrders.claimExtension(order), (int) WireFields.QUANTITY_LOTS.get(message));
            }
        }
        if (stop.triggerKind != 0 || expireTimeMs != 0) {
            long extension = knownOrders.claimExtension(order);
            if (stop.triggerKind != 0) {
                stop.storeTerms(extension, market, global);
            }
            OrderExtensionRecord.EXPIRE_TIME_MS.set(extension, expireTimeMs);
            storeKeyOfStop(order);
        }
        return order;
    }

    /** A stop is subject to the risk controls of the last key that passed the entry checks for it. */
    private void storeKeyOfStop(long order) {
        if (getTriggerPriceTicks(order) != 0 && state.getRules().storesKeysOfStops()) {
            long extension = knownOrders.getExtension(order);
            knownOrders.extensions.prepareWrite(extension);
            OrderExtensionRecord.KEY_ID.set(extension, entryChecks.risk.keyId);
        }
    }
}
