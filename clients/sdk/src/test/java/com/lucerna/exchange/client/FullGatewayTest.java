package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session loses its gateway with a request in flight, while every gateway that runs is at its limit of open files. */
final class FullGatewayTest {
    private final SessionFixture fixture = new SessionFixture();

    /** A gateway at that limit closes a new connection. A frozen one leaves it in the accept queue. */
    @ParameterizedTest(name = "closesConnections={0}")
    @ValueSource(booleans = {false, true})
    void everyRequestHasAnOutcomeWithinOneSecondAndItsResultAfterTheNextLogin(boolean closesConnections) {
        CompletableFuture<CommandResult> sent = submitCancel();
        runWithoutLogin(1_000, closesConnections);
        assertThat(sent).isCompletedExceptionally();
        assertThat(sent.exceptionNow()).isInstanceOf(ExchangeException.OutcomeUnknown.class);
        var finalOutcome = ((ExchangeException.OutcomeUnknown) sent.exceptionNow()).getFinalOutcome();

        runWithoutLogin(60_000, closesConnections);
        CompletableFuture<CommandResult> unsent = submitCancel();
        runWithoutLogin(1_000, closesConnections);
        assertThat(unsent).isCompletedExceptionally();
        assertThat(unsent.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
        assertThat(finalOutcome).isNotDone();

        int linkCount = fixture.network.links.size();
        for (int elapsedMs = 0; elapsedMs < 30_000 && fixture.network.links.size() == linkCount; elapsedMs++) {
            fixture.advanceTime(1);
        }
        ScriptedLink link = fixture.answerLogin(LoginStatus.ACCEPTED);
        assertThat(link.takeFrames(RequestsDecoder.TEMPLATE_ID)).hasSize(1);
        link.deliver(new ResultEncoder(), result -> result.sequence(1));
        fixture.advanceTime(1);
        assertThat(finalOutcome).isCompleted();
    }

    private void runWithoutLogin(long durationMs, boolean closesConnections) {
        List<ScriptedLink> links = fixture.network.links;
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            fixture.advanceTime(1);
            if (closesConnections) {
                links.subList(1, links.size()).forEach(ScriptedLink::close);
            }
        }
    }

    private CompletableFuture<CommandResult> submitCancel() {
        return fixture.session.submit(new Commands().cancelOrder(1)).getFirst();
    }
}
