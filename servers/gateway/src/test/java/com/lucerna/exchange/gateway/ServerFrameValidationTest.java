package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageDecoders;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyEncoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class ServerFrameValidationTest {
    private static final List<byte[]> MESSAGES = List.of(
            encode(new OrderEventEncoder(), event -> event.clientOrderId("a")),
            encode(new AccountReplyEncoder(), reply -> {
                reply.positionsCount(2).next().next();
                reply.marginsCount(1).next();
            }),
            encode(new OrdersReplyEncoder(), reply -> {
                reply.ordersCount(2).next().clientOrderId("a").next().clientOrderId("bc");
                reply.putCursor(new byte[3], 0, 3);
            }),
            encode(new MarketsReplyEncoder(), reply -> {
                reply.marketsCount(1).next();
                reply.tiersCount(2).next().next();
            }),
            encode(new DepthReplyEncoder(), reply -> {
                reply.bidsCount(2).next().next();
                reply.asksCount(1).next();
            }),
            encode(new BookReplyEncoder(), reply -> {
                reply.ordersCount(1).next();
                reply.putCursor(new byte[3], 0, 3);
            }));

    @Test
    void acceptsAWholeReplyAndNoPrefixOfIt() {
        for (byte[] message : MESSAGES) {
            checkReply(message);
            for (int length = 1; length < message.length; length++) {
                byte[] prefix = Arrays.copyOf(message, length);
                assertThatThrownBy(() -> checkReply(prefix)).isInstanceOf(MalformedFrameException.class);
            }
        }
    }

    @Test
    void acceptsOnlyMutantsThatTheGeneratedDecodersReadInBounds() {
        var mutator = new Mutator(1);
        int acceptedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] mutant = mutator.mutateBytes(mutator.chooseElement(MESSAGES));
            try {
                checkReply(mutant);
            } catch (MalformedFrameException _) {
                continue;
            }
            acceptedCount++;
            assertThat(computeDecodedLength(new UnsafeBuffer(mutant))).isLessThanOrEqualTo(mutant.length);
        }
        assertThat(acceptedCount).isBetween(2_000, 18_000);
    }

    private static void checkReply(byte[] message) {
        byte[] frame = TestOperator.encodeReply(1, 1, message);
        MessageValidator.checkServerFrame(new UnsafeBuffer(frame), 0, frame.length);
    }

    /** Returns 0 for a message without groups and variable-length fields. */
    private static int computeDecodedLength(UnsafeBuffer message) {
        if (message.capacity() == 0) {
            return 0;
        }
        return MessageDecoders.createDecoder(Messages.getTemplateId(message, 0))
                .map(decoder -> Messages.HEADER_BYTES
                        + switch (Messages.wrapDecoder(decoder, message, 0)) {
                            case OrderEventDecoder event -> event.sbeDecodedLength();
                            case AccountReplyDecoder reply -> reply.sbeDecodedLength();
                            case OrdersReplyDecoder reply -> reply.sbeDecodedLength();
                            case MarketsReplyDecoder reply -> reply.sbeDecodedLength();
                            case DepthReplyDecoder reply -> reply.sbeDecodedLength();
                            case BookReplyDecoder reply -> reply.sbeDecodedLength();
                            default -> -Messages.HEADER_BYTES;
                        })
                .orElse(0);
    }
}
