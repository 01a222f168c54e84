package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AbsenceEncoder;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.CutOffDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import org.junit.jupiter.api.Test;

final class TimedDisconnectTest {
    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void resendsADisconnectWithItsAgeOnlyToALeaderWhoseRulesKnowIt() {
        fixture.operators.get(0).rulesVersion = 4;
        fixture.operators.get(1).rulesVersion = 3;
        fixture.operators.get(2).rulesVersion = 4;
        TestClient client = fixture.logIn(1, 0);
        fixture.advance(100);
        client.link.close();
        fixture.advance(2);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect timeMs=0");

        fixture.advance(3_000);
        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
        fixture.electLeader(2);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect timeMs=-3001");
    }

    @Test
    void sendsAnAbsenceBeforeItsLoginOnlyToALeaderWhoseRulesKnowIt() {
        fixture.operators.get(0).rulesVersion = 4;
        fixture.operators.get(1).rulesVersion = 5;
        fixture.advance(100);
        var client = new TestClient(fixture);
        client.send(encodeAbsence(2_000));
        client.send(client.encodeLogin(ShardFixture.KEY));
        assertThat(fixture.leader.takeReceived()).containsExactly("login");

        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived())
                .containsExactly("template " + AbsenceInputDecoder.TEMPLATE_ID, "login");
    }

    @Test
    void refusesAnAbsenceThatIsNegativeOrFollowsTheLogin() {
        TestClient loggedIn = fixture.logIn(1, 0);
        loggedIn.send(encodeAbsence(2_000));
        var client = new TestClient(fixture);
        client.send(encodeAbsence(-1));

        assertThat(loggedIn.takeReceived()).singleElement().asString().contains("PROTOCOL_ERROR");
        assertThat(client.takeReceived()).singleElement().asString().contains("PROTOCOL_ERROR");
    }

    private static byte[] encodeAbsence(int durationMs) {
        return TestMessages.encode(new AbsenceEncoder(), absence -> absence.durationMs(durationMs));
    }

    @Test
    void tellsOnlyAnIdleSessionWithCancelOnDisconnectThatTheGatewayIsCutOff() {
        TestClient other = fixture.logIn(1, 0);
        var client = new TestClient(fixture);
        client.cancelOnDisconnect = Flag.YES;
        client.send(client.encodeLogin(ShardFixture.KEY));
        fixture.leader.takeReceived();
        fixture.acceptLogin(client, 2, 0);
        client.takeReceived();

        fixture.operators.forEach(operator -> operator.isFrozen = true);
        fixture.advance(310);

        assertThat(client.takeReceived()).containsExactly("template " + CutOffDecoder.TEMPLATE_ID);
        assertThat(other.takeReceived()).isEmpty();
    }
}
