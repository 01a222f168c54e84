package com.lucerna.exchange.webapi.server;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.charset.StandardCharsets;

/** Writes to one WebSocket connection, from any thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
record WebSocketOutput(Channel channel) {
    private static final int MAX_CLOSE_REASON_LENGTH = 100;

    /** Sends the parts as one text frame, or closes a connection whose reader has fallen behind. */
    void sendText(byte[]... parts) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new TextWebSocketFrame(
                    parts.length == 1 ? Unpooled.wrappedBuffer(parts[0]) : Unpooled.copiedBuffer(parts)));
        } else {
            channel.close();
        }
    }

    void close(String reason) {
        String asciiReason = reason.substring(0, Math.min(reason.length(), MAX_CLOSE_REASON_LENGTH))
                .replaceAll("[^ -~]", "?");
        channel.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.POLICY_VIOLATION, asciiReason));
        channel.close();
    }

    static byte[] toAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
