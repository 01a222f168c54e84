package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session whose window is full of requests with unknown outcomes, at a gateway that reaches no leader. */
final class OutageTest {
    private static final int STEP_MS = 100;

    private final SessionFixture fixture = new SessionFixture();

    @BeforeEach
    void fillWindow() {
        fixture.session.submit(new Commands().cancelOrder(1));
        fixture.advanceTime(1);
        fixture.orderLink.deliver(
                new OutcomeUnknownEncoder(),
                unknown -> unknown.firstSequence(1).count(1).isCutOff(Flag.YES));
    }

    @Test
    void sendsHeartbeatsWhileItsRequestsCannotBeSent() {
        for (int elapsedMs = 0; elapsedMs < 11_000; elapsedMs += STEP_MS) {
            fixture.session.submit(new Commands().cancelOrder(2));
            advanceOutage();
        }

        assertThat(fixture.orderLink.takeFrames(HeartbeatDecoder.TEMPLATE_ID)).hasSize(2);
    }

    @Test
    void triesAnotherGatewayEverySecondWithCancelOnDisconnect() {
        int lastAttemptMs = 0;
        for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs += STEP_MS) {
            lastAttemptMs = advanceOutage() ? elapsedMs : lastAttemptMs;
            assertThat(elapsedMs - lastAttemptMs).isLessThanOrEqualTo(1_000);
        }
    }

    /** Advances by one step, and returns whether the session has tried the other gateway, which refuses it. */
    private boolean advanceOutage() {
        int linkCount = fixture.network.links.size();
        fixture.orderLink.deliver(new HeartbeatEncoder(), _ -> {});
        fixture.advanceTime(STEP_MS);
        boolean hasTried = fixture.network.links.size() > linkCount;
        if (hasTried) {
            fixture.answerLogin(LoginStatus.UNAVAILABLE);
        }
        return hasTried;
    }
}
