package com.lucerna.exchange.webapi.access;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stops reading a connection while any pause is in force. Clearing {@code autoRead} alone does not do that, because Netty's
 * decoders request more input by themselves. It is the pipeline's first handler, and any thread may call it.
 */
public final class InputGate extends ChannelDuplexHandler {
    private final Channel channel;
    private int pauseCount;
    private volatile @Nullable InputBudget budget;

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

    void setBudget(InputBudget ownerBudget) {
        budget = ownerBudget;
    }

    /** The bytes that overdraw the budget still pass, so a quiet connection's next call never waits. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        InputBudget ownerBudget = budget;
        long pauseNs = ownerBudget == null
                ? 0
                : ownerBudget.chargeBytes(((ByteBuf) message).readableBytes(), System.nanoTime());
        if (pauseNs > 0) {
            pauseInput();
            var _ = context.executor().schedule(this::resumeInput, pauseNs, TimeUnit.NANOSECONDS);
        }
        context.fireChannelRead(message);
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (channel.config().isAutoRead()) {
            context.read();
        }
    }
}
