package com.lucerna.exchange.webapi.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputGateTest {
    private final ByteRateLimiter budget = ByteRateLimiter.createForInput();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final InputGate gate = new InputGate(channel, () -> {});

    @BeforeEach
    void addGate() {
        channel.pipeline().addLast(gate);
        channel.freezeTime();
        gate.setBudgetIfAbsent(budget);
    }

    @Test
    void aLoginEndsThePauseThatKeysWithoutOneCaused() {
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[2_000_000]));

        gate.setBudget(ByteRateLimiter.createForInput());

        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void pausesAConnectionUntilItsOwnerHasRepaidItsBytes() {
        assertThat(channel.writeInbound(Unpooled.wrappedBuffer(new byte[2_000_000])))
                .isTrue();

        assertThat(channel.config().isAutoRead()).isFalse();
        channel.advanceTimeBy(750, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void aSmallCallIsNotPausedForTheDebtOfOtherConnections() {
        budget.chargeBytes(20_000_000, System.nanoTime());

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[500]));

        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void theBudgetFollowsTheRateLimit() {
        budget.setRateLimit(10_000);
        for (long timeMs = 0; timeMs < 2_000; timeMs++) {
            assertThat(budget.chargeBytes(20_000, TimeUnit.MILLISECONDS.toNanos(timeMs)))
                    .isZero();
        }

        assertThat(budget.chargeBytes(20_000_000, TimeUnit.SECONDS.toNanos(2)))
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(750));
    }
}
