package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class TimedDisconnectTest {
    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void resendsADisconnectWithItsFirstTimeOnlyToALeaderWhoseRulesKnowIt() {
        fixture.operators.get(0).rulesVersion = 4;
        fixture.operators.get(1).rulesVersion = 3;
        fixture.operators.get(2).rulesVersion = 4;
        TestClient client = fixture.logIn(1, 0);
        fixture.advance(100);
        client.link.close();
        fixture.advance(2);
        List<String> firstInputs = fixture.leader.takeReceived();
        assertThat(firstInputs).singleElement().asString().startsWith("disconnect timeMs=");

        fixture.advance(3_000);
        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
        fixture.electLeader(2);
        assertThat(fixture.leader.takeReceived()).isEqualTo(firstInputs);
    }
}
