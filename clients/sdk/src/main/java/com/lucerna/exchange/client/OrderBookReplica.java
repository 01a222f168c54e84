package com.lucerna.exchange.client;

import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A market's order-level book, rebuilt from book pages and market events. */
public final class OrderBookReplica {
    /** {@code priority} is the sequence number of the event that put the order at the back of its level. */
    public record RestingOrder(long orderId, Side side, long priceTicks, long remainingLots, long priority) {}

    private final Long2ObjectHashMap<RestingOrder> orders = new Long2ObjectHashMap<>();
    private final NavigableMap<Long, Long> bidLots = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Long, Long> askLots = new TreeMap<>();
    private final BookEventDecoder bookEvent = new BookEventDecoder();
    private final TradeEventDecoder tradeEvent = new TradeEventDecoder();
    private final int marketId;
    private long sequence;

    public OrderBookReplica(int marketId) {
        this.marketId = marketId;
    }

    /** Adds the orders of a {@code BookReply}, and returns the next cursor, empty at the end. */
    public byte[] addPage(BookReplyDecoder page) {
        byte[] nextCursor = peekNextCursor(page);
        sequence = sequence == 0 ? page.sequence() : sequence;
        for (BookReplyDecoder.OrdersDecoder order : page.orders()) {
            putOrder(new RestingOrder(
                    order.orderId(), order.side(), order.priceTicks(), order.remainingLots(), order.priority()));
        }
        return nextCursor;
    }

    /** Returns the cursor that follows the orders, and leaves {@code page} at its start. */
    static byte[] peekNextCursor(BookReplyDecoder page) {
        page.orders().forEach(_ -> {});
        byte[] cursor = new byte[page.cursorLength()];
        page.getCursor(cursor, 0, cursor.length);
        page.sbeRewind();
        return cursor;
    }

    /** Applies a market event. Events carry absolute sizes, so those that a page already reflects do no harm. */
    public void applyEvent(DirectBuffer buffer, int offset) {
        sequence = StreamEvents.getSequence(buffer, offset);
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == TradeEventDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(tradeEvent, buffer, offset);
            // A deleveraging trade has maker order id 0, which names no order.
            resizeOrder(tradeEvent.makerOrderId(), tradeEvent.makerRemainingLots());
        } else if (templateId == BookEventDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(bookEvent, buffer, offset);
            switch (bookEvent.action()) {
                case ADD ->
                    putOrder(new RestingOrder(
                            bookEvent.orderId(),
                            bookEvent.side(),
                            bookEvent.priceTicks(),
                            bookEvent.remainingLots(),
                            sequence));
                case REDUCE -> resizeOrder(bookEvent.orderId(), bookEvent.remainingLots());
                default -> resizeOrder(bookEvent.orderId(), 0);
            }
        }
    }

    private void resizeOrder(long orderId, long remainingLots) {
        RestingOrder order = removeOrder(orderId);
        if (order != null && remainingLots > 0) {
            putOrder(new RestingOrder(orderId, order.side(), order.priceTicks(), remainingLots, order.priority()));
        }
    }

    private void putOrder(RestingOrder order) {
        removeOrder(order.orderId());
        orders.put(order.orderId(), order);
        addLevelLots(order, order.remainingLots());
    }

    private @Nullable RestingOrder removeOrder(long orderId) {
        RestingOrder order = orders.remove(orderId);
        if (order != null) {
            addLevelLots(order, -order.remainingLots());
        }
        return order;
    }

    private void addLevelLots(RestingOrder order, long lots) {
        NavigableMap<Long, Long> levels = order.side() == Side.BUY ? bidLots : askLots;
        levels.merge(order.priceTicks(), lots, Long::sum);
        levels.remove(order.priceTicks(), 0L);
    }

    /** Returns the sequence number of the last event applied. */
    public long getSequence() {
        return sequence;
    }

    public Depth getDepth(int levelCount) {
        return new Depth(marketId, sequence, listLevels(bidLots, levelCount), listLevels(askLots, levelCount));
    }

    /** Returns the orders of one side in the order in which they would trade. */
    public List<RestingOrder> listOrders(Side side) {
        long priceSign = side == Side.BUY ? -1 : 1;
        return orders.values().stream()
                .filter(order -> order.side() == side)
                .sorted(Comparator.<RestingOrder>comparingLong(order -> priceSign * order.priceTicks())
                        .thenComparingLong(RestingOrder::priority))
                .toList();
    }

    private static List<Depth.Level> listLevels(NavigableMap<Long, Long> levels, int levelCount) {
        return levels.entrySet().stream()
                .limit(levelCount)
                .map(level -> new Depth.Level(level.getKey(), level.getValue()))
                .toList();
    }
}
