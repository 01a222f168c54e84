package com.lucerna.exchange.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Closes a connection whose peer does not read. Every encoded message passes it, including the replies that Netty's own
 * handlers write without a check of the channel's writability. The limit is the channel's high water mark, and applies to
 * the output before a write, so a single response may be larger.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write reports to its promise, and a close cannot usefully fail.
final class OutputLimiter extends ChannelOutboundHandlerAdapter {
    /** A queued message holds about this much heap in its promise and listeners, however short it is. */
    static final int MIN_MESSAGE_BYTES = 256;

    static final long MAX_PORT_BYTES = 256 << 20;

    /** The limit of each connection while those of its port together exceed {@link #MAX_PORT_BYTES}. */
    static final int REDUCED_LIMIT_BYTES = 64 << 10;

    private final AtomicLong portQueuedBytes;
    private long queuedBytes;

    /** All connections of a port share {@code portQueuedBytes}. */
    OutputLimiter(AtomicLong portQueuedBytes) {
        this.portQueuedBytes = portQueuedBytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (queuedBytes > context.channel().config().getWriteBufferHighWaterMark()
                || (queuedBytes > REDUCED_LIMIT_BYTES && portQueuedBytes.get() > MAX_PORT_BYTES)) {
            // This bypasses the TLS handler, which would wait until the peer has read its close_notify.
            context.pipeline().firstContext().close();
        }
        if (!context.channel().isOpen()) {
            ReferenceCountUtil.release(message);
            promise.tryFailure(new ClosedChannelException());
            return;
        }
        int messageBytes = Math.max(MIN_MESSAGE_BYTES, message instanceof ByteBuf bytes ? bytes.readableBytes() : 0);
        addQueuedBytes(messageBytes);
        context.write(message, promise.unvoid().addListener(_ -> addQueuedBytes(-messageBytes)));
    }

    private void addQueuedBytes(int byteCount) {
        queuedBytes += byteCount;
        portQueuedBytes.addAndGet(byteCount);
    }
}
