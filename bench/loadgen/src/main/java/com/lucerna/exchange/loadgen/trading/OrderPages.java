package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OrderTerms;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;

/** Decodes replies that list orders. */
public final class OrderPages {
    private OrderPages() {}

    /** Passes the id and the terms of each resting order to {@code consumer}, and returns the page's cursor. */
    static byte[] decodePage(DirectBuffer buffer, int offset, LongLongConsumer consumer) {
        OrdersReplyDecoder reply = Messages.wrapDecoder(new OrdersReplyDecoder(), buffer, offset);
        for (OrdersReplyDecoder.OrdersDecoder order : reply.orders()) {
            if (order.status() == OrderStatus.OPEN) {
                consumer.accept(
                        order.orderId(),
                        OrderTerms.pack(order.side() == Side.BUY, order.priceTicks(), order.quantityLots()));
            }
            order.skipClientOrderId();
        }
        byte[] cursor = new byte[reply.cursorLength()];
        reply.getCursor(cursor, 0, cursor.length);
        return cursor;
    }

    /** Returns the terms in the reply to a query for one order, or {@link OrderTerms#CLOSED}. */
    public static long decodeTerms(DirectBuffer buffer, int offset) {
        long[] result = {OrderTerms.CLOSED};
        decodePage(buffer, offset, (_, terms) -> result[0] = terms);
        return result[0];
    }
}
