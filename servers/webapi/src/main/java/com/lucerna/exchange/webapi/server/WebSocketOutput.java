package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.stream.FrameBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Takes the replies and user data events of one WebSocket from any thread. Each counts against the memory budget while it waits for the
 * connection's thread, or for the handshake, before which the streams of a URL start.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketOutput {
    private static final int QUEUE_NODE_BYTES = 64;
    private static final int MAX_FRAMES_PER_RUN = 128;

    private final ConnectionOutput output;
    private final Channel channel;
    private final MemoryBudget.Allocation memory;
    private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private volatile @Nullable String closeReason;

    WebSocketOutput(ConnectionOutput output) {
        this.output = output;
        channel = output.getChannel();
        memory = output.getMemory();
        channel.closeFuture().addListener(_ -> writeFrames());
    }

    /** Writes what has waited for the handshake. Call it on the connection's thread. */
    void completeUpgrade() {
        output.completeUpgrade();
        writeFrames();
    }

    /** Sends the parts as one text frame, unless the connection is closing. */
    void sendText(byte[]... parts) {
        byte[] frame = FrameBuffer.encodeText(parts);
        if (closeReason == null && memory.tryReserve(QUEUE_NODE_BYTES + frame.length)) {
            frames.add(frame);
            requestWrite();
        }
    }

    /** Closes the connection after the texts that were sent before. */
    void close(String reason) {
        if (closeReason == null) {
            closeReason = reason;
            requestWrite();
        }
    }

    private void requestWrite() {
        if (channel.eventLoop().inEventLoop()) {
            writeFrames();
        } else if (!isWriteScheduled.getAndSet(true)) {
            output.runOnLoop(this::runScheduledWrite);
        }
    }

    private void runScheduledWrite() {
        isWriteScheduled.set(false);
        writeFrames();
    }

    private void writeFrames() {
        if (!output.isUpgraded() && channel.isOpen()) {
            return;
        }
        String reason = closeReason;
        int writeCount = 0;
        for (byte[] frame; (frame = frames.poll()) != null; ) {
            memory.release(QUEUE_NODE_BYTES + frame.length);
            if (memory.isClosed()) {
                continue;
            }
            channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
            if (++writeCount == MAX_FRAMES_PER_RUN) {
                if (!isWriteScheduled.getAndSet(true)) {
                    output.runAfterIo(this::runScheduledWrite);
                }
                return;
            }
        }
        if (reason != null && !memory.isClosed()) {
            output.closeWebSocket(reason);
        }
    }

    static byte[] toAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
