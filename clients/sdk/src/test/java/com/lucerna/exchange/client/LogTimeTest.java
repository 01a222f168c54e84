package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimate of log time, from which requests expire. The exchange's clock equals the fixture's unless a test steps it. */
final class LogTimeTest {
    private final SessionFixture fixture = new SessionFixture();

    @Test
    void heartbeatThatWaitedThroughAPauseDoesNotLowerIt() {
        deliverHeartbeat(fixture.getNowMs() + 100);
        fixture.pauseThread(1_500);

        assertThat(measureErrorMs()).isBetween(-2L, 0L);
    }

    @Test
    void includesAPauseSinceTheLastDutyCycle() {
        fixture.pauseThread(1_500);

        assertThat(fixture.session.getSession().getLogTimeMs()).isEqualTo(fixture.getNowMs());
    }

    @Test
    void expiredResultCorrectsItAfterADelayedHeartbeat() {
        deliverHeartbeat(fixture.getNowMs() - 1_500);
        deliverExpiry(1);

        assertThat(measureErrorMs()).isBetween(-2L, 0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 60_000})
    void followsAStepAtOnce(long stepMs) {
        deliverHeartbeat(fixture.getNowMs() + stepMs);

        assertThat(measureErrorMs()).isBetween(stepMs - 2, stepMs + 2);
    }

    @Test
    void ignoresTheTimeOfAnExpiredResultOnceTwoHeartbeatsAgreeOnABackwardStep() {
        deliverHeartbeat(fixture.getNowMs() - 60_000);
        deliverHeartbeat(fixture.getNowMs() - 60_000);
        deliverExpiry(1);

        assertThat(measureErrorMs()).isBetween(-60_002L, -59_998L);
    }

    @Test
    void expiredResultCorrectsItAfterTwoDelayedHeartbeats() {
        deliverHeartbeat(fixture.getNowMs() - 6_500);
        deliverHeartbeat(fixture.getNowMs() - 1_500);

        deliverExpiry(1);

        assertThat(measureErrorMs()).as("the error after two late heartbeats").isBetween(-2L, 0L);
    }

    /** The first poll after a pause may select nothing, and a full socket takes several. */
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void heartbeatsThatAreReadSomeDutyCyclesAfterAPauseDoNotLowerIt(int cycleCount) {
        long pauseStartMs = fixture.getNowMs();
        fixture.pauseThread(7_000);
        fixture.advanceTime(cycleCount);

        deliverHeartbeat(pauseStartMs + 500);
        assertThat(measureErrorMs()).isBetween(-2L, 0L);
        deliverHeartbeat(pauseStartMs + 5_500);
        assertThat(measureErrorMs()).isBetween(-2L, 0L);
    }

    @Test
    void followsABackwardStepOnceAPauseIsOver() {
        fixture.pauseThread(7_000);
        fixture.advanceTime(1_100);
        deliverHeartbeat(fixture.getNowMs() - 3_000);

        assertThat(measureErrorMs()).isBetween(-3_002L, -2_998L);
    }

    private void deliverHeartbeat(long timeMs) {
        fixture.orderLink.deliver(new HeartbeatEncoder(), heartbeat -> heartbeat.timeMs(timeMs));
    }

    private void deliverExpiry(long sequence) {
        fixture.session.submit(new Commands().cancelOrder(1));
        fixture.advanceTime(1);
        fixture.orderLink.deliver(
                new ResultEncoder(),
                result -> result.sequence(sequence).code(ResultCode.EXPIRED).timeMs(fixture.getNowMs()));
    }

    private long measureErrorMs() {
        fixture.advanceTime(1);
        return fixture.session.getSession().getLogTimeMs() - fixture.getNowMs();
    }
}
