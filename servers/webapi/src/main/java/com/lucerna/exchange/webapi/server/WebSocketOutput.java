package com.lucerna.exchange.webapi.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Writes to one WebSocket connection, from any thread. The streams of a URL start before the handshake, so output waits for it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketOutput {
    private static final int MAX_CLOSE_REASON_LENGTH = 100;

    private final Channel channel;
    private final List<Runnable> deferredWrites = new ArrayList<>();
    private long deferredBytes;
    private volatile boolean isUpgraded;

    WebSocketOutput(Channel channel) {
        this.channel = channel;
    }

    Channel channel() {
        return channel;
    }

    boolean isUpgraded() {
        return isUpgraded;
    }

    /** Writes what has waited for the handshake. Call it on the connection's thread. */
    synchronized void completeUpgrade() {
        deferredWrites.forEach(Runnable::run);
        deferredWrites.clear();
        isUpgraded = true;
    }

    /** Sends the parts as one text frame, or closes a connection whose reader has fallen behind. */
    void sendText(byte[]... parts) {
        ByteBuf text = parts.length == 1 ? Unpooled.wrappedBuffer(parts[0]) : Unpooled.copiedBuffer(parts);
        if (isUpgraded) {
            writeText(text);
        } else {
            deferWrite(text.readableBytes(), () -> writeText(text));
        }
    }

    private void writeText(ByteBuf text) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new TextWebSocketFrame(text));
        } else {
            channel.close();
        }
    }

    void close(String reason) {
        String asciiReason = reason.substring(0, Math.min(reason.length(), MAX_CLOSE_REASON_LENGTH))
                .replaceAll("[^ -~]", "?");
        deferWrite(MAX_CLOSE_REASON_LENGTH, () -> {
            channel.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.POLICY_VIOLATION, asciiReason));
            channel.close();
        });
    }

    private synchronized void deferWrite(int byteCount, Runnable write) {
        if (isUpgraded) {
            write.run();
        } else if (deferredBytes > channel.config().getWriteBufferHighWaterMark()) {
            channel.close();
        } else {
            deferredBytes += byteCount;
            deferredWrites.add(write);
        }
    }

    static byte[] toAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
