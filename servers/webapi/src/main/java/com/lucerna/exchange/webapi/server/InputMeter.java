package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;

/**
 * Charges the buffers of a connection's decoders to the memory budget, before they get the decrypted bytes. They hold every read of an
 * incomplete message, padding included, because a fragment retains the buffer that it arrived in. The HTTP decoder also keeps its line
 * buffer at the largest size that it has had.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
    /** A buffer grows by doubling. */
    private static final int CAPACITY_FACTOR = 2;

    /** A closing connection has time to read the reason, but not to send more than this. */
    private static final int MAX_DISCARDED_BYTES = 1 << 20;

    private final ConnectionOutput output;
    private final MemoryBudget.Allocation memory;
    private long messageBytes;
    private long lineBufferBytes;
    private long reservedBytes;

    InputMeter(ConnectionOutput output) {
        this.output = output;
        memory = output.getMemory();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        messageBytes += bytes.readableBytes();
        lineBufferBytes = Math.clamp(messageBytes, lineBufferBytes, WebServer.MAX_REQUEST_BYTES);
        if (tryResizeReservation(CAPACITY_FACTOR * Math.max(messageBytes, lineBufferBytes))) {
            context.fireChannelRead(bytes);
        } else {
            bytes.release();
            if (messageBytes > MAX_DISCARDED_BYTES) {
                output.closeSocket();
            }
        }
    }

    private boolean tryResizeReservation(long byteCount) {
        if (byteCount < reservedBytes) {
            memory.release(reservedBytes - byteCount);
        } else if (!memory.tryReserve(byteCount - reservedBytes)) {
            return false;
        }
        reservedBytes = byteCount;
        return true;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        tryResizeReservation(0);
    }

    /** Returns the handler that sees the end of each message. It follows the HTTP aggregator, and precedes that of WebSocket frames. */
    ChannelHandler createMessageObserver() {
        return new ChannelInboundHandlerAdapter() {
            private boolean isFragmented;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof WebSocketFrame frame
                        && !(frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame)) {
                    isFragmented = !frame.isFinalFragment();
                }
                if (!isFragmented) {
                    messageBytes = 0;
                    tryResizeReservation(Math.min(reservedBytes, CAPACITY_FACTOR * lineBufferBytes));
                }
                context.fireChannelRead(message);
            }
        };
    }
}
