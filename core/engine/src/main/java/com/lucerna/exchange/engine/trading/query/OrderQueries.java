package com.lucerna.exchange.engine.trading.query;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.QuoteGroupRecord;
import com.lucerna.exchange.engine.state.QuoteGroups;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.order.OrderCommands;
import com.lucerna.exchange.engine.trading.wire.InputBuffer;
import com.lucerna.exchange.protocol.QuoteLimits;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The queries about an account's orders. */
final class OrderQueries {
    private static final int MAX_ROW_COUNT = 500;
    // The cursor is uint16 market id, uint8 side, int64 order id.
    private static final int CURSOR_SIDE_OFFSET = 2;
    private static final int CURSOR_ORDER_ID_OFFSET = 3;
    private static final int CURSOR_LENGTH = 11;

    private final ExchangeState state;
    private final Table orders;
    private final InputBuffer input;
    private final ReplyWriter reply;
    private final AccountMarkets accountMarkets;
    private final UnsafeBuffer cursor = new UnsafeBuffer(new byte[CURSOR_LENGTH]);
    private final UnsafeBuffer clientOrderId = new UnsafeBuffer(0, 0);
    private final long[] rowOrders = new long[MAX_ROW_COUNT];

    private int rowCount;
    private final QuoteGroupReplyEncoder quoteGroupReply = new QuoteGroupReplyEncoder();
    private final OrdersReplyEncoder ordersReply = new OrdersReplyEncoder();

    OrderQueries(ExchangeState state, InputBuffer input, ReplyWriter reply) {
        this.state = state;
        this.input = input;
        this.reply = reply;
        accountMarkets = new AccountMarkets(state);
        orders = state.knownOrders.table;
    }

    MessageEncoderFlyweight describeOrder(int accountId, long query) {
        if (!state.accounts.hasAccount(accountId)) {
            return reply.writeError(ResultCode.UNKNOWN_ACCOUNT);
        }
        rowOrders[0] = OrderCommands.findKnownOrder(state.knownOrders, input, accountId, query);
        rowCount = rowOrders[0] == NO_RECORD ? 0 : 1;
        return writeRows(accountId).putCursor(cursor, 0, 0);
    }

    MessageEncoderFlyweight describeQuoteGroup(int accountId, int groupId) {
        if (!state.accounts.hasAccount(accountId)) {
            return reply.writeError(ResultCode.UNKNOWN_ACCOUNT);
        }
        if (groupId >= QuoteLimits.GROUP_COUNT) {
            return reply.writeError(ResultCode.INVALID_PARAMETER);
        }
        long group = state.quoteGroups.getGroup(QuoteGroups.computeKey(accountId, groupId));
        return reply.beginReply(quoteGroupReply)
                .windowMs(QuoteGroupRecord.WINDOW_MS.get(group))
                .freezeMs(QuoteGroupRecord.FREEZE_MS.get(group))
                .maxNotional(QuoteGroupRecord.MAX_NOTIONAL.get(group))
                .maxNetNotional(QuoteGroupRecord.MAX_NET_NOTIONAL.get(group))
                .notional(QuoteGroups.getNotional(group, state.getSteadyMs()))
                .netNotional(QuoteGroups.getNetNotional(group, state.getSteadyMs()))
                .isFrozen(QuoteGroups.isFrozen(group, state.getSteadyMs()) ? Flag.YES : Flag.NO);
    }

    MessageEncoderFlyweight listOrders(int accountId, OrdersQueryDecoder query, boolean selectsStops) {
        int cursorLength = query.cursorLength();
        cursor.setMemory(0, CURSOR_LENGTH, (byte) 0);
        query.getCursor(cursor, 0, CURSOR_LENGTH);
        int cursorSide = cursor.getByte(CURSOR_SIDE_OFFSET) & 0xFF;
        if (cursorLength != 0 && (cursorLength != CURSOR_LENGTH || cursorSide > Sides.SELL)) {
            return reply.writeError(ResultCode.MALFORMED);
        }
        if (!state.accounts.hasAccount(accountId)) {
            return reply.writeError(ResultCode.UNKNOWN_ACCOUNT);
        }
        Market[] markets = query.marketId() == 0
                ? accountMarkets.listMarkets(accountId)
                : state.markets.selectMarkets(query.marketId());
        if (markets == null) {
            return reply.writeError(ResultCode.UNKNOWN_MARKET);
        }
        int cursorListKey = cursor.getChar(0, ByteOrder.LITTLE_ENDIAN) << Byte.SIZE | cursorSide;
        long cursorOrderId = cursor.getLong(CURSOR_ORDER_ID_OFFSET, ByteOrder.LITTLE_ENDIAN);
        int rowLimit = ReplyWriter.selectRowLimit(query.maxCount(), MAX_ROW_COUNT);

        if (!selectsStops) {
            prefetchLists(accountId, markets, cursorListKey >>> Byte.SIZE, rowLimit);
        }
        rowCount = 0;
        for (int i = 0; i < 2 * markets.length && rowCount < rowLimit; i++) {
            int marketId = markets[i / 2].id;
            int listKey = marketId << Byte.SIZE | (i % 2);
            if (listKey >= cursorListKey) {
                collectRows(
                        state.marginSettings.getTradingPosition(accountId, marketId),
                        i % 2,
                        listKey == cursorListKey ? cursorOrderId : 0,
                        rowLimit,
                        selectsStops);
            }
        }
        if (rowCount == rowLimit) {
            long lastOrder = rowOrders[rowCount - 1];
            cursor.putChar(0, (char) OrderRecord.MARKET_ID.get(lastOrder), ByteOrder.LITTLE_ENDIAN);
            cursor.putByte(CURSOR_SIDE_OFFSET, (byte) OrderRecord.getSide(lastOrder));
            cursor.putLong(CURSOR_ORDER_ID_OFFSET, OrderRecord.ORDER_ID.get(lastOrder), ByteOrder.LITTLE_ENDIAN);
        }
        return writeRows(accountId).putCursor(cursor, 0, rowCount == rowLimit ? CURSOR_LENGTH : 0);
    }

    /** Walks the lists that will supply the rows in lockstep, so that their cache misses overlap. */
    private void prefetchLists(int accountId, Market[] markets, int cursorMarketId, int rowLimit) {
        int listCount = 0;
        int orderCount = 0;
        for (int i = 0; i < 2 * markets.length && orderCount < rowLimit; i++) {
            long sideBlock = PositionRecord.getSideBlock(
                    state.marginSettings.getTradingPosition(accountId, markets[i / 2].id), i % 2);
            if (markets[i / 2].id > cursorMarketId && PositionRecord.ACTIVE_ORDER_COUNT.get(sideBlock) > 0) {
                orderCount += PositionRecord.ACTIVE_ORDER_COUNT.get(sideBlock);
                rowOrders[listCount++] = PositionRecord.ORDERS.findFirst(orders.getAddress(), sideBlock);
            }
        }
        for (int stepCount = 0; listCount > 1 && stepCount < rowLimit; stepCount += listCount) {
            int keptCount = 0;
            for (int i = 0; i < listCount; i++) {
                Prefetcher.touchRecord(rowOrders[i]);
            }
            for (int i = 0; i < listCount; i++) {
                rowOrders[keptCount] = PositionRecord.ORDERS.findNext(orders.getAddress(), rowOrders[i]);
                keptCount += rowOrders[keptCount] == NO_RECORD ? 0 : 1;
            }
            listCount = keptCount;
        }
    }

    private void collectRows(long position, int side, long cursorOrderId, int rowLimit, boolean selectsStops) {
        long afterOrderId = Math.max(cursorOrderId, PositionRecord.getVoidOrderId(position, side));
        for (long stop = state.openOrders.voided.findSparedStopAfter(position, side, cursorOrderId);
                stop != NO_RECORD && rowCount < rowLimit;
                stop = state.openOrders.voided.findSparedStopAfter(position, side, OrderRecord.ORDER_ID.get(stop))) {
            if (!state.ownedOrders.isInvalidated(stop)) {
                rowOrders[rowCount++] = stop;
            }
        }
        if (selectsStops) {
            collectStops(position, side, afterOrderId, rowLimit);
        } else {
            collectOrders(position, side, afterOrderId, rowLimit);
        }
    }

    private void collectStops(long position, int side, long afterOrderId, int rowLimit) {
        for (long stop = state.stopSides.findStopAfter(position, side, afterOrderId);
                stop != NO_RECORD && rowCount < rowLimit;
                stop = state.stopSides.findStopAfter(position, side, OrderRecord.ORDER_ID.get(stop))) {
            if (!state.ownedOrders.isInvalidated(stop)) {
                rowOrders[rowCount++] = stop;
            }
        }
    }

    private void collectOrders(long position, int side, long afterOrderId, int rowLimit) {
        long anchor = afterOrderId == 0 ? NO_RECORD : state.knownOrders.orderById.findRecord(afterOrderId);
        boolean isAnchorInList = anchor != NO_RECORD
                && OrderRecord.isOpen(anchor)
                && state.openOrders.getPosition(anchor) == position
                && OrderRecord.getSide(anchor) == side;
        long order = isAnchorInList
                ? PositionRecord.ORDERS.findNext(orders.getAddress(), anchor)
                : state.openOrders.findOrderAfter(position, side, afterOrderId);
        for (;
                order != NO_RECORD && rowCount < rowLimit;
                order = PositionRecord.ORDERS.findNext(orders.getAddress(), order)) {
            if (!state.ownedOrders.isInvalidated(order)) {
                rowOrders[rowCount++] = order;
                OrderRecord.prefetchBothLines(order);
            }
        }
    }

    /** The last event of a cancelled order that awaits its removal is still to come, so the present is the earliest time that it can have. */
    private long getUpdateTimeMs(long order) {
        boolean awaitsRemoval = state.openOrders.getVisibleStatus(order) != OrderRecord.getStatus(order);
        if (awaitsRemoval && state.getRules().reportsTimeOfPendingRemovals()) {
            return state.getNowMs();
        }
        return awaitsRemoval && state.openOrders.isVoided(order) ? 0 : state.lastOrderEvents.getTimeMs(order);
    }

    private OrdersReplyEncoder writeRows(int accountId) {
        OrdersReplyEncoder encoder = reply.beginReply(ordersReply)
                .sequence(AccountRecord.SEQUENCE.get(state.accounts.getAccount(accountId)));
        OrdersReplyEncoder.OrdersEncoder rows = encoder.ordersCount(rowCount);
        for (int i = 0; i < rowCount; i++) {
            long order = rowOrders[i];
            int attributes = OrderRecord.ATTRIBUTES.get(order);
            long extension = state.knownOrders.getExtension(order);
            rows.next()
                    .orderId(OrderRecord.ORDER_ID.get(order))
                    .marketId(OrderRecord.MARKET_ID.get(order))
                    .side(Side.get((short) OrderRecord.unpackSide(attributes)))
                    .timeInForce(TimeInForce.get((short) OrderRecord.unpackTimeInForce(attributes)))
                    .status(OrderStatus.get((short) state.openOrders.getVisibleStatus(order)))
                    .priceTicks(OrderRecord.PRICE_TICKS.get(order))
                    .quantityLots(OrderRecord.QUANTITY_LOTS.get(order))
                    .filledLots(OrderRecord.FILLED_LOTS.get(order))
                    .filledNotional(OrderRecord.FILLED_NOTIONAL.get(order))
                    .triggerPriceTicks(OrderExtensionRecord.TRIGGER_PRICE_TICKS.get(extension))
                    .expireTimeMs(OrderExtensionRecord.EXPIRE_TIME_MS.get(extension))
                    .createTimeMs(OrderRecord.CREATE_TIME_MS.get(order))
                    .updateTimeMs(getUpdateTimeMs(order))
                    .requestedLots(OrderExtensionRecord.REQUESTED_LOTS.get(extension))
                    .reason(state.openOrders.getVisibleReason(order))
                    .selfTrade(SelfTradeMode.get((short) OrderRecord.unpackSelfTradeMode(attributes)))
                    .triggerKind(TriggerKind.get((short) OrderExtensionRecord.TRIGGER_KIND.get(extension)))
                    .hasTriggered(state.lastOrderEvents.hasTriggered(order) ? Flag.YES : Flag.NO)
                    .callbackPpm(OrderExtensionRecord.CALLBACK_PPM.get(extension))
                    .extremePriceTicks(OrderExtensionRecord.EXTREME_TICKS.get(extension));
            encoder.buffer().putByte(rows.stopFlags().offset(), (byte) OrderExtensionRecord.STOP_FLAGS.get(extension));
            rows.flags()
                    .clear()
                    .postOnly((attributes & OrderRecord.POST_ONLY) != 0)
                    .reduceOnly((attributes & OrderRecord.REDUCE_ONLY) != 0)
                    .market((attributes & OrderRecord.MARKET_ORDER) != 0);
            long id = OrderRecord.CLIENT_ORDER_ID.getAddress(order);
            clientOrderId.wrap(id, ClientOrderIds.getLength(id));
            rows.putClientOrderId(clientOrderId, 0, clientOrderId.capacity());
        }
        return encoder;
    }
}
