package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CandleRowEncoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes the messages that rows and replies hold. */
final class RowMessages {
    /** The lengths of the stored candles, the longest first. Others are sums of these. */
    static final List<Integer> CANDLE_MINUTES = List.of(1440, 60, 15, 1);

    private RowMessages() {}

    static DirectBuffer encodeCandle(Candle candle, long startTimeMs) {
        return encodeMessage(new CandleRowEncoder(), row -> candle.encodeRow(row, startTimeMs));
    }

    static <T extends MessageEncoderFlyweight> DirectBuffer encodeMessage(T encoder, Consumer<T> fieldSetter) {
        var buffer = new ExpandableArrayBuffer();
        fieldSetter.accept(MessageWriter.beginMessage(encoder, buffer, 0));
        return new UnsafeBuffer(buffer.byteArray(), 0, MessageWriter.getMessageLength(encoder));
    }

    /** Returns the partition of {@link Table#CLIENT_ORDER_IDS}. Readers compare the ids of the orders in it. */
    static int hashClientOrderId(byte[] bytes, int length) {
        var hash = new CRC32C();
        hash.update(bytes, 0, length);
        return (int) (hash.getValue() >>> 1);
    }
}
