package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ConditionRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Places, cancels and amends orders. Each method takes the offset of a well-formed message in the input buffer. */
final class OrderCommands {
    private final ExchangeState state;
    private final KnownOrders knownOrders;
    private final OpenOrders openOrders;
    private final InputBuffer input;
    private final EntryChecks entryChecks;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final EventWriter events;
    private final CommandResult result;
    private final OrderRequest request = new OrderRequest();
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final PlaceConditionalOrderDecoder conditional = new PlaceConditionalOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();

    // The conditions of the order that is being placed.
    private int triggerKind;
    private long triggerPriceTicks;
    private long expireTimeMs;

    OrderCommands(
            ExchangeState state,
            InputBuffer input,
            EntryChecks entryChecks,
            Matcher matcher,
            OrderRemover remover,
            EventWriter events,
            CommandResult result) {
        this.state = state;
        this.input = input;
        this.entryChecks = entryChecks;
        this.matcher = matcher;
        this.remover = remover;
        this.events = events;
        this.result = result;
        knownOrders = state.knownOrders;
        openOrders = state.openOrders;
    }

    /** Returns the account's known order with this id or, for id 0, with the ShortText at {@code textOffset}. */
    static long findKnownOrder(KnownOrders orders, InputBuffer input, int accountId, long orderId, int textOffset) {
        if (orderId == 0) {
            long clientOrderId = input.loadClientOrderId(textOffset);
            return clientOrderId == NO_RECORD ? NO_RECORD : orders.findByClientId(accountId, clientOrderId);
        }
        long order = orders.orderById.findRecord(orderId);
        return order != NO_RECORD && OrderRecord.ACCOUNT_ID.get(order) == accountId ? order : NO_RECORD;
    }

    /** Handles PlaceOrder, and PlaceConditionalOrder, whose block starts with that of PlaceOrder. */
    ResultCode placeOrder(int accountId, int offset, boolean isConditional) {
        int blockOffset = offset + Messages.HEADER_BYTES;
        int blockLength = isConditional ? PlaceConditionalOrderDecoder.BLOCK_LENGTH : PlaceOrderDecoder.BLOCK_LENGTH;
        place.wrap(input.bytes, blockOffset, blockLength, PlaceOrderDecoder.SCHEMA_VERSION);
        if (isConditional) {
            conditional.wrap(input.bytes, blockOffset, blockLength, PlaceOrderDecoder.SCHEMA_VERSION);
        }
        triggerKind = isConditional ? conditional.triggerKindRaw() : 0;
        triggerPriceTicks = isConditional ? conditional.triggerPriceTicks() : 0;
        expireTimeMs = isConditional ? conditional.expireTimeMs() : 0;
        int attributes = OrderRecord.packAttributes(
                place.sideRaw(), place.timeInForceRaw(), place.flags().getRaw(), place.selfTradeRaw());
        if ((attributes & OrderRecord.POST_ONLY) != 0 && !OrderRecord.canRest(attributes)) {
            return ResultCode.MALFORMED;
        }
        long clientOrderId = NO_RECORD;
        if (input.getTextLength(place.limit()) > 0) {
            clientOrderId = input.loadClientOrderId(place.limit());
            if (clientOrderId == NO_RECORD) {
                return ResultCode.INVALID_CLIENT_ORDER_ID;
            }
            long knownOrder = knownOrders.findByClientId(accountId, clientOrderId);
            if (knownOrder != NO_RECORD) {
                result.describeOrder(knownOrder, openOrders.getVisibleStatus(knownOrder));
                return ResultCode.DUPLICATE_CLIENT_ORDER_ID;
            }
            attributes |= OrderRecord.HAS_CLIENT_ORDER_ID;
        }
        Market market = state.markets.findMarket(place.marketId());
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        ResultCode code = checkTerms(market, attributes);
        if (code == ResultCode.OK) {
            code = checkAccount(accountId, attributes);
        }
        return code == ResultCode.OK ? admitOrder(accountId, market, attributes, clientOrderId) : code;
    }

    ResultCode cancelOrder(int accountId, int offset) {
        cancel.wrap(
                input.bytes,
                offset + Messages.HEADER_BYTES,
                CancelOrderDecoder.BLOCK_LENGTH,
                CancelOrderDecoder.SCHEMA_VERSION);
        long order = findChangeableOrder(accountId, cancel.orderId(), cancel.limit());
        if (order == NO_RECORD) {
            return ResultCode.ORDER_NOT_OPEN;
        }
        result.describeOrder(order, OrderRecord.STATUS_CANCELLED);
        remover.removeOrder(
                order, state.markets.getMarket(OrderRecord.MARKET_ID.get(order)), OrderReason.CANCEL_REQUESTED);
        return ResultCode.OK;
    }

    ResultCode amendOrder(int accountId, int offset) {
        amend.wrap(
                input.bytes,
                offset + Messages.HEADER_BYTES,
                AmendOrderDecoder.BLOCK_LENGTH,
                AmendOrderDecoder.SCHEMA_VERSION);
        long order = findChangeableOrder(accountId, amend.orderId(), amend.limit());
        if (order == NO_RECORD) {
            return ResultCode.ORDER_NOT_OPEN;
        }
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            return ResultCode.INVALID_TRIGGER;
        }
        Market market = state.markets.getMarket(OrderRecord.MARKET_ID.get(order));
        if (market.hasMode(MarketMode.CANCEL_ONLY) || market.hasMode(MarketMode.HALTED)) {
            return ResultCode.MARKET_MODE;
        }
        long quantityLots = amend.quantityLots();
        if (quantityLots < 0 || quantityLots > MarketRecord.MAX_ORDER_LOTS.get(market.record)) {
            return ResultCode.INVALID_QUANTITY;
        }
        long priceTicks = amend.priceTicks() == 0 ? OrderRecord.PRICE_TICKS.get(order) : amend.priceTicks();
        if (!market.isValidPrice(priceTicks)) {
            return ResultCode.INVALID_PRICE;
        }
        int newLots = quantityLots == 0
                ? OrderRecord.getRemainingLots(order)
                : (int) quantityLots - OrderRecord.FILLED_LOTS.get(order);
        if (newLots <= 0) {
            result.describeOrder(order, OrderRecord.STATUS_CANCELLED);
            remover.removeOrder(order, market, OrderReason.AMENDED);
            return ResultCode.OK;
        }
        return changeTerms(order, market, (int) priceTicks, newLots);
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
        ResultCode code = entryChecks.checkEntry(request, position, market);
        if (code == ResultCode.OK) {
            openOrders.removeFromBook(order, market);
            knownOrders.table.prepareWrite(order);
            OrderRecord.PRICE_TICKS.set(order, priceTicks);
            OrderRecord.QUANTITY_LOTS.add(order, lots - oldLots);
            matcher.executeOrder(order, market, OrderReason.AMENDED, oldPriceTicks);
        }
        return code;
    }

    private long findChangeableOrder(int accountId, long orderId, int textOffset) {
        long order = findKnownOrder(knownOrders, input, accountId, orderId, textOffset);
        boolean isChangeable = order != NO_RECORD
                && OrderRecord.isOpen(order)
                && !openOrders.isVoidedOrExpired(order, state.getNowMs());
        return isChangeable ? order : NO_RECORD;
    }

    private ResultCode checkTerms(Market market, int attributes) {
        if (!market.hasMode(MarketMode.OPEN)
                && !(market.hasMode(MarketMode.POST_ONLY) && (attributes & OrderRecord.POST_ONLY) != 0)) {
            return ResultCode.MARKET_MODE;
        }
        if (place.quantityLots() < 1 || place.quantityLots() > MarketRecord.MAX_ORDER_LOTS.get(market.record)) {
            return ResultCode.INVALID_QUANTITY;
        }
        if ((attributes & OrderRecord.MARKET_ORDER) == 0 && !market.isValidPrice(place.priceTicks())) {
            return ResultCode.INVALID_PRICE;
        }
        if ((attributes & OrderRecord.HAS_EXPIRY) != 0 ? expireTimeMs <= state.getNowMs() : expireTimeMs != 0) {
            return ResultCode.INVALID_EXPIRY;
        }
        if (market.getMarkTicks() == 0) {
            return ResultCode.NO_MARK_PRICE;
        }
        boolean isValidTrigger = triggerKind == 0
                ? triggerPriceTicks == 0
                : market.isValidPrice(triggerPriceTicks)
                        && Market.getTriggerSign(triggerKind) * (triggerPriceTicks - market.getMarkTicks()) > 0;
        return isValidTrigger ? ResultCode.OK : ResultCode.INVALID_TRIGGER;
    }

    private ResultCode checkAccount(int accountId, int attributes) {
        long account = state.accounts.getAccount(accountId);
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
            return ResultCode.IN_LIQUIDATION;
        }
        int maxOpenOrders = AccountRecord.MAX_OPEN_ORDERS.get(account);
        boolean isFull = AccountRecord.OPEN_ORDER_COUNT.get(account)
                        >= (maxOpenOrders == 0 ? EngineLimits.DEFAULT_MAX_OPEN_ORDERS : maxOpenOrders)
                || openOrders.getOpenCount() >= EngineLimits.MAX_OPEN_ORDERS;
        boolean isOverLimit = (isFull && (OrderRecord.canRest(attributes) || triggerKind != 0))
                || state.accounts.getCash(Limits.FEE_ACCOUNT_ID) > EngineLimits.BALANCE_LIMIT;
        return isOverLimit ? ResultCode.LIMIT_EXCEEDED : ResultCode.OK;
    }

    private ResultCode admitOrder(int accountId, Market market, int attributes, long clientOrderId) {
        long position = state.accounts.claimPosition(accountId, market.id);
        int priceTicks = (attributes & OrderRecord.MARKET_ORDER) != 0 ? 0 : (int) place.priceTicks();
        request.setTerms(accountId, attributes, priceTicks, (int) place.quantityLots(), 0);
        if (triggerKind != 0) {
            long order = createOrder(position, market, clientOrderId);
            openOrders.openOrder(order, market, OrderRecord.STATUS_UNTRIGGERED);
            events.emitOrderEvent(order, OrderRecord.STATUS_UNTRIGGERED, OrderReason.PLACED);
            result.describeOrder(order, OrderRecord.STATUS_UNTRIGGERED);
            return ResultCode.OK;
        }
        ResultCode code = entryChecks.checkEntry(request, position, market);
        if (code == ResultCode.OK) {
            matcher.executeOrder(createOrder(position, market, clientOrderId), market, OrderReason.PLACED, 0);
        }
        return code;
    }

    private long createOrder(long position, Market market, long clientOrderId) {
        long order = knownOrders.table.allocateRecord();
        OrderRecord.ORDER_ID.set(order, GlobalRecord.LAST_ORDER_ID.add(state.global, 1));
        OrderRecord.ATTRIBUTES.set(order, request.attributes);
        OrderRecord.MARKET_ID.set(order, market.id);
        OrderRecord.ACCOUNT_ID.set(order, request.accountId);
        OrderRecord.PRICE_TICKS.set(order, request.priceTicks);
        OrderRecord.QUANTITY_LOTS.set(order, request.lots);
        OrderRecord.POSITION.set(order, state.accounts.positions.getIndex(position));
        OrderRecord.CREATE_TIME_MS.set(order, state.getNowMs());
        if (clientOrderId != NO_RECORD) {
            ClientOrderIds.copyId(clientOrderId, OrderRecord.CLIENT_ORDER_ID.getAddress(order));
        }
        if (triggerKind != 0 || expireTimeMs != 0) {
            long condition = knownOrders.claimCondition(order);
            ConditionRecord.TRIGGER_KIND.set(condition, triggerKind);
            ConditionRecord.TRIGGER_PRICE_TICKS.set(condition, (int) triggerPriceTicks);
            ConditionRecord.EXPIRE_TIME_MS.set(condition, expireTimeMs);
        }
        return order;
    }
}
