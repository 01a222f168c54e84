package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.BookQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.StopsQueryEncoder;

/** Encodes queries. */
public final class Queries {
    public static final EncodedMessage ACCOUNT = EncodedMessage.encodeMessage(new AccountQueryEncoder(), _ -> {});
    public static final EncodedMessage EXCHANGE = EncodedMessage.encodeMessage(new ExchangeQueryEncoder(), _ -> {});

    private Queries() {}

    public static EncodedMessage encodeAccountsQuery(int minAccountId, int maxAccountId) {
        return EncodedMessage.encodeMessage(
                new AccountsQueryEncoder(),
                query -> query.minAccountId(minAccountId).maxAccountId(maxAccountId));
    }

    public static EncodedMessage encodeOrders(int marketId, int maxCount, byte[] cursor) {
        return EncodedMessage.encodeMessage(
                new OrdersQueryEncoder(),
                query -> query.marketId(marketId).maxCount(maxCount).putCursor(cursor, 0, cursor.length));
    }

    public static EncodedMessage encodeStops(int marketId, int maxCount, byte[] cursor) {
        return EncodedMessage.encodeMessage(
                new StopsQueryEncoder(),
                query -> query.marketId(marketId).maxCount(maxCount).putCursor(cursor, 0, cursor.length));
    }

    public static EncodedMessage encodeOrder(long orderId, String clientOrderId) {
        return EncodedMessage.encodeMessage(
                new OrderQueryEncoder(), query -> query.orderId(orderId).clientOrderId(clientOrderId));
    }

    public static EncodedMessage encodeMarkets(int marketId) {
        return EncodedMessage.encodeMessage(new MarketsQueryEncoder(), query -> query.marketId(marketId));
    }

    public static EncodedMessage encodeDepth(int marketId, int levelCount) {
        return EncodedMessage.encodeMessage(
                new DepthQueryEncoder(), query -> query.marketId(marketId).levelCount(levelCount));
    }

    public static EncodedMessage encodeBook(int marketId, int maxCount, byte[] cursor) {
        return EncodedMessage.encodeMessage(
                new BookQueryEncoder(),
                query -> query.marketId(marketId).maxCount(maxCount).putCursor(cursor, 0, cursor.length));
    }
}
