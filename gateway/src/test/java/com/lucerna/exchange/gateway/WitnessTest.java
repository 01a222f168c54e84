package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.gateway.cluster.ContradictionException;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.sbe.WitnessRequestEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessTest {
    private static List<String> askWitness(ShardFixture fixture, TestOperator operator, long term) {
        operator.orderLink.deliver(encode(
                new WitnessRequestEncoder(),
                request -> request.generation(operator.generation).term(term)));
        fixture.runUntilIdle();
        return operator.takeReceived();
    }

    @Test
    void reportsItsWatermarkAndReleasesNothingFromLowerTermsAfterwards() {
        ShardFixture fixture = ShardFixture.createStarted();
        TestClient client = fixture.logIn(1, 0);
        client.sendRequests(1, ORDER, ORDER);
        fixture.leader.sendResults(client, 1);
        assertThat(askWitness(fixture, fixture.operators.get(1), 2)).containsExactly("witness term=1 index=112");
        fixture.leader.sendResults(client, 2);
        assertThat(client.takeReceived()).containsExactly("result 1");
        assertThat(askWitness(fixture, fixture.operators.get(3), 2)).containsExactly("witness term=0 index=0");
    }

    @Test
    void reportsTheSavedWatermarkAfterARestart() {
        ShardFixture fixture = ShardFixture.createStarted();
        fixture.logIn(1, 0);
        fixture.advance(200);
        var restarted = new ShardFixture(fixture.savedWatermark);
        assertThat(askWitness(restarted, restarted.operators.get(2), 9)).containsExactly("witness term=1 index=111");
    }

    @Test
    void stopsWhenALeaderLacksWhatWasReleased() {
        var fixture = new ShardFixture(new Watermark(1, 1, 600, 500));
        fixture.electLeader(0);
        fixture.leader.answerQueries();
        assertThatThrownBy(fixture::runUntilIdle)
                .isInstanceOf(ContradictionException.class)
                .hasMessageContaining("position=10")
                .hasMessageContaining("position=500");
    }

    @Test
    void neverConnectsToAGenerationBeforeItsWatermark() {
        var fixture = new ShardFixture(new Watermark(2, 1, 5, 5));
        assertThat(fixture.operators.get(0).orderLink).isNull();
        assertThat(fixture.operators.get(3).orderLink).isNotNull();
    }
}
