package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.DrainingDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyEndedDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RebalanceDecoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessReplyDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes messages, and describes frames as short lines for comparison. */
final class TestMessages {
    static final byte[] ORDER = encode(new PlaceOrderEncoder(), order -> order.clientOrderId(""));
    static final byte[] CANCEL = encode(new CancelOrderEncoder(), cancel -> cancel.clientOrderId(""));
    static final byte[] REDUCE_ONLY_ORDER = encode(new PlaceOrderEncoder(), order -> {
        order.flags().reduceOnly(true);
        order.clientOrderId("");
    });

    private TestMessages() {}

    static <T extends MessageEncoderFlyweight> byte[] encode(T encoder, Consumer<T> fieldSetter) {
        var writer = new MessageWriter();
        fieldSetter.accept(writer.begin(encoder));
        byte[] message = new byte[MessageWriter.getMessageLength(encoder)];
        // Fields that were never set may lie beyond the buffer, which grows only when it is written.
        writer.getBuffer().checkLimit(message.length);
        writer.getBuffer().getBytes(0, message);
        return message;
    }

    static byte[] encodeRequests(long firstSequence, long confirmedSequence, byte[]... commands) {
        var list = new MessageListWriter();
        for (byte[] command : commands) {
            list.append(new UnsafeBuffer(command), 0, command.length);
        }
        return encode(
                new RequestsEncoder(),
                requests -> requests.firstSequence(firstSequence)
                        .confirmedSequence(confirmedSequence)
                        .putCommands(list.getBuffer(), 0, list.getLength()));
    }

    static byte[] encodeRecord(int route, int key, byte[] message) {
        var record = new UnsafeBuffer(new byte[OutputRecord.HEADER_BYTES + message.length]);
        OutputRecord.putHeader(record, 0, route, key, message.length);
        record.putBytes(OutputRecord.HEADER_BYTES, message);
        return record.byteArray();
    }

    static String describe(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case HelloDecoder.TEMPLATE_ID -> "hello";
            case HeartbeatDecoder.TEMPLATE_ID -> "heartbeat";
            case RebalanceDecoder.TEMPLATE_ID -> "rebalance";
            case DrainingDecoder.TEMPLATE_ID -> "draining";
            case ShardLostInputDecoder.TEMPLATE_ID -> "shard lost";
            case LoginInputDecoder.TEMPLATE_ID ->
                wrapDecoder(new LoginInputDecoder(), buffer, offset).connectionNumber() == 0 ? "login probe" : "login";
            case FillEventDecoder.TEMPLATE_ID -> "fill";
            case ListenKeyEndedDecoder.TEMPLATE_ID ->
                "listen key "
                        + wrapDecoder(new ListenKeyEndedDecoder(), buffer, offset)
                                .generation();
            case LoginReplyDecoder.TEMPLATE_ID ->
                "login " + wrapDecoder(new LoginReplyDecoder(), buffer, offset).status();
            case ResultDecoder.TEMPLATE_ID ->
                "result " + wrapDecoder(new ResultDecoder(), buffer, offset).sequence();
            case BookEventDecoder.TEMPLATE_ID ->
                "event " + wrapDecoder(new BookEventDecoder(), buffer, offset).sequence();
            case ClosingDecoder.TEMPLATE_ID ->
                "closing " + wrapDecoder(new ClosingDecoder(), buffer, offset).reason();
            case ReadRefusedDecoder.TEMPLATE_ID ->
                "read refused "
                        + wrapDecoder(new ReadRefusedDecoder(), buffer, offset).reason();
            case QueryErrorDecoder.TEMPLATE_ID ->
                "error " + wrapDecoder(new QueryErrorDecoder(), buffer, offset).code();
            case TimedDisconnectInputDecoder.TEMPLATE_ID ->
                "disconnect timeMs="
                        + wrapDecoder(new TimedDisconnectInputDecoder(), buffer, offset)
                                .timeMs();
            case DisconnectInputDecoder.TEMPLATE_ID ->
                "disconnect clean="
                        + wrapDecoder(new DisconnectInputDecoder(), buffer, offset)
                                .isCleanLogout();
            case RefusedDecoder.TEMPLATE_ID -> {
                var refused = wrapDecoder(new RefusedDecoder(), buffer, offset);
                yield "refused " + describeRange(refused.firstSequence(), refused.count()) + " " + refused.reason()
                        + " retry=" + refused.retryAfterMs();
            }
            case OutcomeUnknownDecoder.TEMPLATE_ID -> {
                var unknown = wrapDecoder(new OutcomeUnknownDecoder(), buffer, offset);
                yield "unknown " + describeRange(unknown.firstSequence(), unknown.count());
            }
            case RequestsInputDecoder.TEMPLATE_ID -> {
                var input = wrapDecoder(new RequestsInputDecoder(), buffer, offset);
                int count = MessageList.countMessages(
                        buffer, input.limit() + RequestsInputDecoder.commandsHeaderLength(), input.commandsLength());
                yield "requests " + describeRange(input.firstSequence(), count) + " after "
                        + (input.firstSequence() - 1 - input.skippedCount());
            }
            case ReadReplyDecoder.TEMPLATE_ID -> {
                var reply = wrapDecoder(new ReadReplyDecoder(), buffer, offset);
                yield "read at " + reply.position() + ": "
                        + describe(buffer, reply.limit() + ReadReplyDecoder.replyHeaderLength());
            }
            case SubscriptionReplyDecoder.TEMPLATE_ID -> {
                var reply = wrapDecoder(new SubscriptionReplyDecoder(), buffer, offset);
                yield reply.feed() + " " + reply.status() + " " + reply.nextSequence();
            }
            case DepthReplyDecoder.TEMPLATE_ID -> {
                var depth = wrapDecoder(new DepthReplyDecoder(), buffer, offset);
                var text = new StringBuilder("depth " + depth.sequence() + " bids");
                depth.bids().forEach(level -> text.append(' ').append(level.priceTicks()));
                text.append(" asks");
                depth.asks().forEach(level -> text.append(' ').append(level.priceTicks()));
                yield text.toString();
            }
            case WitnessReplyDecoder.TEMPLATE_ID -> {
                var reply = wrapDecoder(new WitnessReplyDecoder(), buffer, offset);
                yield "witness term=" + reply.releasedTerm() + " index=" + reply.releasedLogIndex();
            }
            default -> "template " + Messages.getTemplateId(buffer, offset);
        };
    }

    private static String describeRange(long first, int count) {
        return count == 1 ? Long.toString(first) : first + "-" + (first + count - 1);
    }
}
