package com.lucerna.exchange.webapi.access;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stops reading a connection while any pause is in force. Clearing {@code autoRead} alone does not do that, because Netty's
 * decoders request more input by themselves. It is the pipeline's first handler, and any thread may call it.
 */
public final class InputGate extends ChannelDuplexHandler {
    private static final int MIN_READ_BYTES = 64;
    private static final int INITIAL_READ_BYTES = 2 << 10;

    /** One TLS record. Each connection can send this much beyond its budget, and an owner may have thousands. */
    private static final int MAX_READ_BYTES = 16 << 10;

    /**
     * A connection that sends single small calls, such as cancels, is never paused for the debt of others. A flood of them soon
     * fills the sockets, and then arrives in larger reads.
     */
    private static final int MAX_UNPACED_READ_BYTES = 2 << 10;

    private final Channel channel;
    private final Runnable beforeCharge;
    private int pauseCount;
    private @Nullable ByteRateLimiter budget;
    private @Nullable Future<?> pacingTimer;

    /** @param beforeCharge runs before each read is charged, and may change the budget */
    InputGate(Channel channel, Runnable beforeCharge) {
        this.channel = channel;
        this.beforeCharge = beforeCharge;
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, INITIAL_READ_BYTES, MAX_READ_BYTES));
    }

    public synchronized void pauseInput() {
        pauseCount++;
        channel.config().setAutoRead(false);
    }

    public synchronized void resumeInput() {
        channel.config().setAutoRead(--pauseCount == 0);
    }

    /** Also ends a pause that the previous budget caused. */
    synchronized void setBudget(ByteRateLimiter newBudget) {
        budget = newBudget;
        endPacing();
    }

    /** Charges later bytes to {@code newBudget}, or to none. A pause continues, or alternating keys would escape it. */
    synchronized void switchBudget(@Nullable ByteRateLimiter newBudget) {
        budget = newBudget;
    }

    synchronized void setBudgetIfAbsent(ByteRateLimiter newBudget) {
        budget = Objects.requireNonNullElse(budget, newBudget);
    }

    /** The bytes that overdraw the budget still pass, so a quiet connection's next call never waits. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        beforeCharge.run();
        chargeBytes(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    private synchronized void chargeBytes(int byteCount) {
        long pauseNs = budget == null ? 0 : budget.chargeBytes(byteCount, System.nanoTime());
        if (pauseNs > 0 && byteCount > MAX_UNPACED_READ_BYTES && pacingTimer == null) {
            pauseInput();
            pacingTimer = channel.eventLoop().schedule(this::endPacing, pauseNs, TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void endPacing() {
        if (pacingTimer != null) {
            pacingTimer.cancel(/* mayInterruptIfRunning= */ false);
            pacingTimer = null;
            resumeInput();
        }
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (channel.config().isAutoRead()) {
            context.read();
        }
    }
}
