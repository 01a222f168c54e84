package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LogoutEncoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session with cancel-on-disconnect gets {@code LOGGED_OUT} only if the cluster has executed its logout. */
class LogoutTest {
    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient client = new TestClient(fixture);

    @BeforeEach
    void logIn() {
        client.cancelOnDisconnect = Flag.YES;
        client.send(client.encodeLogin(ShardFixture.KEY));
        fixture.leader.takeReceived();
        fixture.acceptLogin(client, 1, 0);
        assertThat(client.takeReceived()).containsExactly("login ACCEPTED");
    }

    @Test
    void confirmsALogoutAfterItsExecution() {
        sendLogout();
        assertThat(client.takeReceived()).isEmpty();

        answerBarrier();
        assertThat(client.takeReceived()).containsExactly("closing LOGGED_OUT");
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=YES");
    }

    @Test
    void logsOneCleanDisconnectForAClientThatDoesNotWait() {
        sendLogout();
        client.link.close();
        answerBarrier();

        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=YES");
    }

    @Test
    void doesNotConfirmALogoutWithoutALeader() {
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        sendLogout();
        fixture.advance(1_000);

        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");
    }

    @Test
    void doesNotConfirmALogoutThatTheLossOfTheShardPrecedes() {
        sendLogout();
        fixture.leader.sendOutput(encode(
                new SessionEndedOutputEncoder(),
                ended -> ended.sessionId(1).connectionId(client.connectionId).reason(SessionEndReason.GATEWAY_LOST)));
        answerBarrier();

        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");
    }

    @Test
    void doesNotConfirmALogoutAcrossAChangeOfLeader() {
        sendLogout();
        fixture.electLeader(1);
        answerBarrier();

        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");
    }

    @Test
    void confirmsALogoutAfterAChangeOfLeaderOnceTheSessionIsChecked() {
        fixture.electLeader(1);
        fixture.leader.answerQueries();
        sendLogout();
        assertThat(fixture.leader.takeReceived()).containsExactly("login", "disconnect clean=YES");
        fixture.acceptLogin(client, 1, 0);
        answerBarrier();

        assertThat(client.takeReceived()).containsExactly("closing LOGGED_OUT");
    }

    private void sendLogout() {
        client.send(encode(new LogoutEncoder(), _ -> {}));
    }

    private void answerBarrier() {
        fixture.advance(2);
        fixture.leader.answerQueries();
        fixture.advance(2);
    }
}
