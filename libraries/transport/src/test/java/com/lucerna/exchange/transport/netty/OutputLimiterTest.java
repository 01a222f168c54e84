package com.lucerna.exchange.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A write that is never flushed stands for output that the peer does not read. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests check the channel.
class OutputLimiterTest {
    private static final int LIMIT_BYTES = 1 << 20;

    private final OutputLimiter.PortOutput port = new OutputLimiter.PortOutput();
    private final AtomicLong portQueuedBytes = port.queuedBytes;

    @Test
    void chargesShortMessagesForTheirHeap() {
        assertThat(countWritesUntilClosed(2)).isEqualTo(LIMIT_BYTES / OutputLimiter.MIN_MESSAGE_BYTES + 2);
        assertThat(portQueuedBytes).hasValue(0);
    }

    @Test
    void lowersTheLimitWhileThePortIsOverItsOwn() {
        portQueuedBytes.set(OutputLimiter.MAX_PORT_BYTES);

        assertThat(countWritesUntilClosed(1_024)).isEqualTo(OutputLimiter.BACKLOG_BYTES / 1_024 + 2);
    }

    @Test
    void closesTheOldestOfManyConnectionsThatEachHoldOneLargeResponse() {
        byte[] response = new byte[4 << 20];
        List<EmbeddedChannel> channels =
                Stream.generate(this::createChannel).limit(100).toList();

        channels.forEach(channel -> channel.write(Unpooled.wrappedBuffer(response)));

        assertThat(portQueuedBytes).hasValue(OutputLimiter.MAX_PORT_BYTES + response.length);
        assertThat(channels.subList(0, 35)).noneMatch(EmbeddedChannel::isOpen);
        assertThat(channels.subList(35, 100)).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void passesResponsesAboveTheLimitToAPeerThatReads() {
        EmbeddedChannel channel = createChannel();
        for (int count = 0; count < 3; count++) {
            channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[2 * LIMIT_BYTES]));
        }

        assertThat(channel.outboundMessages()).hasSize(3);
        assertThat(portQueuedBytes).hasValue(0);
    }

    private int countWritesUntilClosed(int messageBytes) {
        EmbeddedChannel channel = createChannel();
        int writeCount = 0;
        for (; channel.isOpen() && writeCount < LIMIT_BYTES; writeCount++) {
            channel.write(Unpooled.wrappedBuffer(new byte[messageBytes]));
        }
        return writeCount;
    }

    private EmbeddedChannel createChannel() {
        var channel = new EmbeddedChannel();
        channel.pipeline().addLast(new OutputLimiter(port, channel.pipeline()));
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(LIMIT_BYTES / 2, LIMIT_BYTES));
        return channel;
    }
}
