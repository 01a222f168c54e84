package com.lucerna.exchange.webapi.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Stops reading a connection while any pause is in force. Clearing {@code autoRead} alone does not do that, because Netty's
 * decoders request more input by themselves. It is the pipeline's first handler, and any thread may call it.
 */
public final class InputGate extends ChannelOutboundHandlerAdapter {
    private final Channel channel;
    private int pauseCount;

    InputGate(Channel channel) {
        this.channel = channel;
    }

    public synchronized void pauseInput() {
        pauseCount++;
        channel.config().setAutoRead(false);
    }

    public synchronized void resumeInput() {
        channel.config().setAutoRead(--pauseCount == 0);
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (channel.config().isAutoRead()) {
            context.read();
        }
    }
}
