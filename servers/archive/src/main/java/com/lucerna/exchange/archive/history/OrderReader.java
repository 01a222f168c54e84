package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.StopFlagsDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Answers a query of the kind {@code ORDERS}. */
final class OrderReader {
    private final IndexView view;
    private final HistoryFilter filter;
    private final PageBuilder page;
    private final long expiryTimeMs;

    OrderReader(IndexView view, HistoryFilter filter, PageBuilder page, long expiryTimeMs) {
        this.view = view;
        this.filter = filter;
        this.page = page;
        this.expiryTimeMs = expiryTimeMs;
    }

    void readOrders() {
        if (filter.toTimeMs() < expiryTimeMs) {
            // An updated order outlives the rows of FIRST_ORDER_IDS that exclude it from this period, which is a gap.
            return;
        }
        long minId = Math.max(
                Math.max(filter.fromId(), filter.orderId()),
                filter.fromTimeMs() == 0 ? 0 : findFirstOrderId(filter.fromTimeMs()));
        long maxId = Math.min(
                filter.orderId() == 0 ? Long.MAX_VALUE : filter.orderId(),
                filter.toTimeMs() == Long.MAX_VALUE ? Long.MAX_VALUE : findFirstOrderId(filter.toTimeMs() + 1) - 1);
        if (filter.clientOrderId().isEmpty()) {
            List<Integer> marketIds = filter.marketId() == 0
                    ? view.listPartitions(Table.ORDERS, filter.accountId())
                    : List.of(filter.marketId());
            page.scanRange(Table.ORDERS, filter.accountId(), marketIds, minId, maxId, this::addOrder);
            return;
        }
        byte[] clientOrderId = filter.clientOrderId().getBytes(StandardCharsets.US_ASCII);
        page.scanRange(
                Table.CLIENT_ORDER_IDS,
                filter.accountId(),
                List.of(RowMessages.hashClientOrderId(clientOrderId, clientOrderId.length)),
                minId,
                maxId,
                reference -> view.findRow(new RowKey(
                                Table.ORDERS,
                                filter.accountId(),
                                (int) reference.number(),
                                reference.key().major(),
                                0))
                        .filter(row -> filter.hasMarket(row.key().partition())
                                && decodeEvent(row).clientOrderId().equals(filter.clientOrderId()))
                        .ifPresent(this::addOrder));
    }

    private long findFirstOrderId(long timeMs) {
        return view.findNearestRow(new RowKey(Table.FIRST_ORDER_IDS, RowKey.PUBLIC, 0, timeMs, 0), false)
                .map(Row::number)
                .orElse(Long.MAX_VALUE);
    }

    private static OrderEventDecoder decodeEvent(Row row) {
        return Messages.wrapDecoder(new OrderEventDecoder(), row.bytes(), 0);
    }

    /** Returns the filled notional, which the events of rules version 2 lack, or 0 unless the index has every fill. */
    private long sumFills(OrderEventDecoder event) {
        List<FillEventDecoder> fills = new ArrayList<>();
        view.scanRows(
                new RowKey(Table.ORDER_FILLS, filter.accountId(), 0, event.orderId(), 0),
                List.of(0),
                false,
                row -> row.key().major() == event.orderId()
                        && fills.add(Messages.wrapDecoder(new FillEventDecoder(), row.bytes(), 0)));
        long unit = view.findRow(new RowKey(Table.MARKET_UNITS, RowKey.PUBLIC, event.marketId(), 0, 0))
                .map(Row::number)
                .orElse(0L);
        boolean isComplete = fills.stream().mapToLong(FillEventDecoder::lots).sum() == event.filledLots();
        return isComplete
                ? unit
                        * fills.stream()
                                .mapToLong(fill -> fill.lots() * fill.priceTicks())
                                .sum()
                : 0;
    }

    private void addOrder(Row row) {
        OrderEventDecoder event = decodeEvent(row);
        if (!filter.hasKind(event.triggerKindRaw())) {
            return;
        }
        long createTimeMs = OrderTimes.findCreateTimeMs(row.number())
                .or(() -> view.findNearestRow(new RowKey(Table.ID_TIMES, RowKey.PUBLIC, 0, event.orderId(), 0), true)
                        .map(Row::number))
                .filter(timeMs -> timeMs >= expiryTimeMs)
                .orElse(0L);
        page.addMessage(row.key(), RowMessages.encodeMessage(new OrdersReplyEncoder(), reply -> {
            OrdersReplyEncoder.OrdersEncoder order =
                    reply.sequence(event.sequence()).ordersCount(1).next();
            order.orderId(event.orderId())
                    .marketId(event.marketId())
                    .side(event.side())
                    .timeInForce(event.timeInForce())
                    .status(event.status());
            order.flags()
                    .postOnly(event.flags().postOnly())
                    .reduceOnly(event.flags().reduceOnly())
                    .market(event.flags().market());
            order.priceTicks(event.priceTicks())
                    .quantityLots(event.quantityLots())
                    .filledLots(event.filledLots())
                    .filledNotional(
                            event.filledLots() > 0 && event.filledNotional() == 0
                                    ? sumFills(event)
                                    : event.filledNotional());
            order.triggerPriceTicks(event.triggerPriceTicks())
                    .triggerKind(event.triggerKind())
                    .hasTriggered(event.hasTriggered())
                    .expireTimeMs(event.expireTimeMs());
            StopFlagsDecoder stopFlags = event.stopFlags();
            reply.buffer()
                    .putByte(
                            order.callbackPpm(event.callbackPpm())
                                    .extremePriceTicks(event.extremePriceTicks())
                                    .stopFlags()
                                    .offset(),
                            (byte) (stopFlags == null ? 0 : stopFlags.getRaw()));
            order.createTimeMs(createTimeMs)
                    .updateTimeMs(OrderTimes.getUpdateTimeMs(row.number()))
                    .selfTrade(SelfTradeMode.NULL_VAL);
            boolean isClosed = event.status() == OrderStatus.FILLED || event.status() == OrderStatus.CANCELLED;
            order.reason(isClosed ? event.reason() : OrderReason.PLACED).clientOrderId(event.clientOrderId());
            reply.putCursor(new byte[0], 0, 0);
        }));
    }
}
