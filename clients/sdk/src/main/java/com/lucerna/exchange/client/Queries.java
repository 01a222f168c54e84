package com.lucerna.exchange.client;

import static com.lucerna.exchange.client.WireFields.checkMarketId;
import static com.lucerna.exchange.client.WireFields.checkUint16;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.BookQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.KeyQueryEncoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryEncoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryEncoder;
import com.lucerna.exchange.protocol.sbe.StopsQueryEncoder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes the queries of {@link ExchangeSession#read}. A market id of 0 means all markets; an empty cursor starts. */
public final class Queries {
    public static final int MAX_PAGE_SIZE = 1_000;

    private Queries() {}

    public static byte[] encodeAccountQuery() {
        return encodeQuery(new AccountQueryEncoder(), _ -> {});
    }

    /** Needs the admin scope. The reply is an {@link AccountPage}. */
    public static byte[] encodeAccountsQuery(int minAccountId, int maxAccountId) {
        return encodeQuery(
                new AccountsQueryEncoder(),
                query -> query.minAccountId(minAccountId).maxAccountId(maxAccountId));
    }

    public static byte[] encodeOrdersQuery(int marketId, int maxCount, byte[] cursor) {
        return encodeQuery(
                new OrdersQueryEncoder(),
                query -> query.marketId(checkMarketId(marketId))
                        .maxCount(checkUint16("maxCount", maxCount))
                        .putCursor(cursor, 0, cursor.length));
    }

    public static byte[] encodeStopsQuery(int marketId, byte[] cursor) {
        return encodeQuery(
                new StopsQueryEncoder(),
                query -> query.marketId(checkMarketId(marketId)).putCursor(cursor, 0, cursor.length));
    }

    public static byte[] encodeOrderQuery(long orderId, String clientOrderId) {
        return encodeQuery(
                new OrderQueryEncoder(),
                query -> query.orderId(orderId).clientOrderId(WireFields.checkClientOrderId(clientOrderId)));
    }

    public static byte[] encodeQuoteGroupQuery(int groupId) {
        return encodeQuery(new QuoteGroupQueryEncoder(), query -> query.groupId(WireFields.checkGroupId(groupId)));
    }

    /** {@code accountId} 0 selects the session's account. Another needs the admin scope. */
    public static byte[] encodeOwnerQuery(int accountId) {
        return encodeQuery(new OwnerQueryEncoder(), query -> query.accountId(accountId));
    }

    public static byte[] encodeKeyQuery(int keyId) {
        return encodeQuery(new KeyQueryEncoder(), query -> query.keyId(keyId));
    }

    static byte[] encodePublicKeyQuery(int keyId) {
        return encodeQuery(new PublicKeyQueryEncoder(), query -> query.keyId(keyId));
    }

    public static byte[] encodeMarketsQuery(int marketId) {
        return encodeQuery(new MarketsQueryEncoder(), query -> query.marketId(checkMarketId(marketId)));
    }

    public static byte[] encodeDepthQuery(int marketId, int levelCount) {
        return encodeQuery(
                new DepthQueryEncoder(),
                query -> query.marketId(checkMarketId(marketId)).levelCount(checkUint16("levelCount", levelCount)));
    }

    public static byte[] encodeBookQuery(int marketId, int maxCount, byte[] cursor) {
        return encodeQuery(
                new BookQueryEncoder(),
                query -> query.marketId(checkMarketId(marketId))
                        .maxCount(checkUint16("maxCount", maxCount))
                        .putCursor(cursor, 0, cursor.length));
    }

    public static byte[] encodeExchangeQuery() {
        return encodeQuery(new ExchangeQueryEncoder(), _ -> {});
    }

    private static <T extends MessageEncoderFlyweight> byte[] encodeQuery(T encoder, Consumer<T> fieldSetter) {
        var buffer = new ExpandableArrayBuffer();
        fieldSetter.accept(MessageWriter.beginMessage(encoder, buffer, 0));
        return Arrays.copyOf(buffer.byteArray(), MessageWriter.getMessageLength(encoder));
    }
}
