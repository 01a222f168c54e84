package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.stream.EventRings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The bounds on a connection's output, with a socket that takes bytes only when the test says so. */
@SuppressWarnings("FutureReturnValueIgnored") // The tests check the channel.
class ConnectionOutputTest {
    private static final int MIB = 1 << 20;

    private long nowNs;
    private final MemoryBudget budget = new MemoryBudget(64 * MIB, () -> nowNs);

    private final class Connection extends ChannelOutboundHandlerAdapter {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final ConnectionOutput output = new ConnectionOutput(channel, budget);
        final StringBuilder received = new StringBuilder();

        Connection() {
            channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MIB / 2, MIB));
            channel.pipeline().addLast(this, output);
        }

        @Override
        public void flush(ChannelHandlerContext context) {}

        /** Takes what has been forwarded to the socket, and returns whether there was any. */
        boolean readOnce() {
            int previousLength = received.length();
            channel.unsafe().flush();
            channel.runPendingTasks();
            for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; ) {
                received.append(bytes.toString(ISO_8859_1));
                bytes.release();
            }
            return received.length() > previousLength;
        }

        String readAll() {
            while (readOnce()) {}
            return received.toString();
        }

        StreamCursors subscribe(EventRings.Ring... rings) {
            output.completeUpgrade();
            var cursors = new StreamCursors(output, new StreamWriter(channel.eventLoop()), false);
            Stream.of(rings).forEach(ring -> cursors.addCursor(ring.openCursor(), new byte[0]));
            return cursors;
        }
    }

    @Test
    void passesALongReplyInSlices() {
        var connection = new Connection();
        connection.channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[3 * MIB]));

        connection.readOnce();
        assertThat(connection.received).hasSize(ConnectionOutput.SLICE_BYTES);
        assertThat(budget.getUsedBytes()).isGreaterThan(2 * MIB);

        assertThat(connection.readAll()).hasSize(3 * MIB);
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void closesConnectionsThatDoNotReadTheirLongRepliesAndServesOneThatDoes() {
        byte[] reply = new byte[2 * MIB];
        List<Connection> stalled = Stream.generate(Connection::new).limit(100).toList();
        for (Connection connection : stalled) {
            connection.channel.writeAndFlush(Unpooled.wrappedBuffer(reply));
            stalled.forEach(other -> other.channel.runPendingTasks());
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
        }
        nowNs += TimeUnit.SECONDS.toNanos(1);
        var reader = new Connection();
        reader.channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[8 * MIB]));

        assertThat(reader.readAll()).hasSize(8 * MIB);
        assertThat(stalled)
                .filteredOn(connection -> connection.channel.isOpen())
                .hasSizeLessThan(25);
        stalled.forEach(connection -> connection.channel.close());
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void closesAWebSocketWithAReasonAtItsLimitOfShortMessages() {
        var connection = new Connection();
        var webSocket = new WebSocketOutput(connection.output);
        webSocket.completeUpgrade();

        for (int count = 0; count < 2 * MIB / ConnectionOutput.MIN_MESSAGE_BYTES; count++) {
            webSocket.sendText(new byte[1]);
        }

        assertThat(budget.getUsedBytes()).isLessThan(2 * ConnectionOutput.SLICE_BYTES);
        assertThat(connection.readAll()).endsWith("bytes of unread output");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @Test
    void passesABurstAboveTheLimitToASocketThatTakesIt() {
        var channel = new EmbeddedChannel();
        var output = new ConnectionOutput(channel, budget);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MIB / 2, MIB));
        channel.pipeline().addLast(output, new FlushConsolidationHandler(256, true));
        var webSocket = new WebSocketOutput(output);
        for (int count = 0; count < 5_000; count++) {
            webSocket.sendText(new byte[1_000]);
        }
        webSocket.close("done");

        webSocket.completeUpgrade();
        while (channel.isOpen()) {
            channel.runPendingTasks();
        }

        assertThat(channel.outboundMessages()).hasSize(5_001);
    }

    @Test
    void boundsTheUserDataEventsThatWaitForTheConnectionsThread() {
        var connection = new Connection();
        var webSocket = new WebSocketOutput(connection.output);

        for (int count = 0; count < 100; count++) {
            webSocket.sendText(new byte[MIB]);
            assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes());
        }
        connection.channel.runPendingTasks();

        assertThat(connection.channel.isOpen()).isFalse();
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void holdsNoBacklogForASlowSubscriberAndLetsItCatchUp() {
        var rings = new EventRings(budget);
        long ringBytes = budget.getUsedBytes();
        EventRings.Ring ring = rings.createRing();
        var connection = new Connection();
        StreamCursors cursors = connection.subscribe(ring);

        for (int count = 0; count < 30_000; count++) {
            ring.appendEvent(new byte[98]);
            cursors.writeEvents();
        }

        assertThat(budget.getUsedBytes()).isEqualTo(ringBytes);
        assertThat(connection.readAll()).hasSize(30_000 * 100);
    }

    @Test
    void closesASubscriberThatIsTooFarBehindItsStreamsTogether() {
        var rings = new EventRings(budget);
        EventRings.Ring first = rings.createRing();
        EventRings.Ring second = rings.createRing();
        var connection = new Connection();
        StreamCursors cursors = connection.subscribe(first, second);

        first.appendEvent(new byte[StreamCursors.MAX_UNREAD_BYTES / 2]);
        second.appendEvent(new byte[StreamCursors.MAX_UNREAD_BYTES / 2]);
        cursors.writeEvents();

        assertThat(connection.readAll()).endsWith("bytes behind its streams");
        assertThat(connection.channel.isOpen()).isFalse();
    }

    @Test
    void closesASubscriberWhoseNextEventWasDropped() {
        var rings = new EventRings(budget);
        EventRings.Ring ring = rings.createRing();
        var connection = new Connection();
        StreamCursors cursors = connection.subscribe(ring);

        ring.appendEvent(new byte[1]);
        rings.createRing().appendEvent(new byte[8 * MIB]);
        ring.appendEvent(new byte[1]);
        cursors.writeEvents();

        assertThat(connection.readAll()).startsWith("\u0088").endsWith("the oldest event that the gateway keeps");
    }

    @Test
    void countsADownloadAsActivityOnlyWhileItAdvances() {
        var connection = new Connection();
        connection.channel.pipeline().addLast(new IdleCloser(connection.output));
        connection.channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[3 * MIB]));

        for (int count = 0; count < 5; count++) {
            connection.readOnce();
            nowNs += TimeUnit.SECONDS.toNanos(IdleCloser.TIMEOUT_S - 1);
            connection.channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
        }
        assertThat(connection.channel.isOpen()).isTrue();

        nowNs += TimeUnit.SECONDS.toNanos(1);
        connection.channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
        assertThat(connection.channel.isOpen()).isFalse();
    }
}
