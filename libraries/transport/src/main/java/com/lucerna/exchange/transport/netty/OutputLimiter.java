package com.lucerna.exchange.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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

    /** A connection with more output than this is closed if those of its port together exceed {@link #MAX_PORT_BYTES}. */
    static final int BACKLOG_BYTES = 64 << 10;

    /** What the connections of one port share. */
    static final class PortOutput {
        final AtomicLong queuedBytes = new AtomicLong();
        private final LinkedHashSet<OutputLimiter> backlogsByAge = new LinkedHashSet<>();

        private synchronized void setBacklog(OutputLimiter limiter, boolean hasBacklog) {
            if (hasBacklog) {
                backlogsByAge.add(limiter);
            } else {
                backlogsByAge.remove(limiter);
            }
        }

        private synchronized @Nullable OutputLimiter takeOldestBacklog() {
            return backlogsByAge.isEmpty() ? null : backlogsByAge.removeFirst();
        }

        /** Closes the oldest backlogs first, so that peers that do not read cannot deny a large response to one that does. */
        private void closeExcessBacklogs() {
            long excessBytes = queuedBytes.get() - MAX_PORT_BYTES;
            for (OutputLimiter oldest; excessBytes > 0 && (oldest = takeOldestBacklog()) != null; ) {
                excessBytes -= oldest.queuedBytes.get();
                oldest.closeConnection();
            }
        }
    }

    private final PortOutput port;
    private final ChannelPipeline pipeline;
    private final AtomicLong queuedBytes = new AtomicLong();

    OutputLimiter(PortOutput port, ChannelPipeline pipeline) {
        this.port = port;
        this.pipeline = pipeline;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (queuedBytes.get() > context.channel().config().getWriteBufferHighWaterMark()) {
            closeConnection();
        }
        port.closeExcessBacklogs();
        if (!context.channel().isOpen()) {
            ReferenceCountUtil.release(message);
            promise.tryFailure(new ClosedChannelException());
            return;
        }
        int messageBytes = Math.max(MIN_MESSAGE_BYTES, message instanceof ByteBuf bytes ? bytes.readableBytes() : 0);
        addQueuedBytes(messageBytes);
        context.write(message, promise.unvoid().addListener(_ -> addQueuedBytes(-messageBytes)));
    }

    /** This bypasses the TLS handler, which would wait until the peer has read its close_notify. */
    private void closeConnection() {
        ChannelHandlerContext first = pipeline.firstContext();
        if (first != null) {
            first.close();
        }
    }

    private void addQueuedBytes(int byteCount) {
        port.queuedBytes.addAndGet(byteCount);
        long previousBytes = queuedBytes.getAndAdd(byteCount);
        boolean hasBacklog = previousBytes + byteCount > BACKLOG_BYTES;
        if (hasBacklog != (previousBytes > BACKLOG_BYTES)) {
            port.setBacklog(this, hasBacklog);
        }
    }
}
