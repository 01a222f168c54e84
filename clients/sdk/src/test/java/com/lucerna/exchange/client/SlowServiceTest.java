package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownEncoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A delay of the cluster or of the client's own thread is reported as neither a lost majority nor a lost gateway (P8). */
final class SlowServiceTest {
    private final SessionFixture fixture = new SessionFixture();
    private final ScriptedLink link = fixture.orderLink;

    @Test
    void refusesBehindAFullWindowWithNoMajorityOnlyUntilTheNextResult() {
        var _ = submitRequest();
        link.deliver(
                new OutcomeUnknownEncoder(),
                unknown -> unknown.firstSequence(1).count(1).isCutOff(Flag.YES));
        assertThat(waitForRefusal()).hasMessage("refused: NO_MAJORITY");

        link.deliver(new ResultEncoder(), result -> result.sequence(1));
        var _ = submitRequest();
        assertThat(waitForRefusal()).hasMessage("refused: OVERLOADED");
    }

    @Test
    void refusesBehindResentRequestsWithOverloaded() {
        var _ = submitRequest();
        link.close();
        fixture.advanceTime(1_000);
        fixture.answerLogin(LoginStatus.ACCEPTED);

        assertThat(waitForRefusal()).hasMessage("refused: OVERLOADED");
    }

    @Test
    void keepsAGatewayWhoseReplyWaitsInTheThreadsOwnBacklog() {
        var _ = submitRequest();
        link.deliver(new ResultEncoder(), result -> result.sequence(1));
        fixture.network.isBacklogged = true;
        fixture.advanceTime(3_000);
        fixture.network.isBacklogged = false;
        fixture.advanceTime(100);

        assertThat(fixture.disconnectReasons).isEmpty();
        assertThat(fixture.network.links).containsExactly(link);
    }

    private CompletableFuture<?> submitRequest() {
        var result = fixture.session.submit(new Commands().cancelOrder(1)).getFirst();
        fixture.advanceTime(1);
        return result;
    }

    private Throwable waitForRefusal() {
        var result = submitRequest();
        fixture.advanceTime(1_000);
        return result.exceptionNow();
    }
}
