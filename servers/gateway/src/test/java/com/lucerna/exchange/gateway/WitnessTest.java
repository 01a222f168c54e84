package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.gateway.cluster.ContradictionException;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.ShardHelloDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessReplyDecoder;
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
    void witnessesFeedEventsToo() {
        ShardFixture fixture = ShardFixture.createStarted();
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.MARKET, 0);
        fixture.advance(3);
        fixture.publishThrough(300);
        fixture.advance(3);
        assertThat(askWitness(fixture, fixture.operators.get(2), 2)).containsExactly("witness term=1 index=300");
        fixture.publishThrough(301);
        fixture.advance(100);
        assertThat(client.takeReceived()).endsWith("event 300");
    }

    @Test
    void reportsTheSavedWatermarkAfterARestart() {
        ShardFixture fixture = ShardFixture.createStarted();
        fixture.logIn(1, 0);
        var restarted = new ShardFixture(fixture.store.getSyncedState().watermark());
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
    void neverFollowsAGenerationBeforeItsWatermarkAndTellsItOfTheSuccessor() {
        var fixture = new ShardFixture(new Watermark(2, 1, 5, 5));
        fixture.electLeader(0);
        assertThat(fixture.leader.orderLink.flushedFrames)
                .allMatch(frame -> Messages.getTemplateId(frame, 0) == ShardHelloDecoder.TEMPLATE_ID);

        fixture.leader.orderLink.deliver(encode(
                new WitnessRequestEncoder(), request -> request.generation(1).term(2)));
        fixture.runUntilIdle();
        assertThat(Messages.wrapDecoder(new WitnessReplyDecoder(), fixture.leader.orderLink.flushedFrames.getLast(), 0)
                        .activeGeneration())
                .isEqualTo(2);
    }

    @Test
    void witnessesCommitsOfAStandbyClusterUntilTheirTermIsSuperseded() {
        ShardFixture fixture = ShardFixture.createStarted();
        fixture.logIn(1, 0);
        TestOperator standby = fixture.operators.get(3);
        assertThat(sendCommitNotice(fixture, standby, 40)).containsExactly("witness term=7 index=40");
        assertThat(askWitness(fixture, fixture.operators.get(4), 8)).containsExactly("witness term=7 index=40");
        assertThat(sendCommitNotice(fixture, standby, 41)).containsExactly("witness term=7 index=40");
        assertThat(askWitness(fixture, fixture.operators.get(1), 2)).containsExactly("witness term=1 index=111");
    }

    private static List<String> sendCommitNotice(ShardFixture fixture, TestOperator operator, long logIndex) {
        operator.orderLink.deliver(encode(
                new CommitNoticeEncoder(),
                notice -> notice.generation(operator.generation).term(7).logIndex(logIndex)));
        fixture.runUntilIdle();
        return operator.takeReceived();
    }
}
