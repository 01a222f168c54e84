package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.gateway.cluster.ContradictionException;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.ExclusionNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ShardHelloDecoder;
import com.lucerna.exchange.protocol.sbe.StreamRecordsEncoder;
import com.lucerna.exchange.protocol.sbe.WitnessReplyDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestEncoder;
import java.util.List;
import java.util.Set;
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
    void emptyFeedFrameWithAnUncommittedPositionIsNoRelease() {
        ShardFixture fixture = ShardFixture.createStarted();
        fixture.logIn(1, 0).subscribe(FeedKind.MARKET, 0);
        fixture.advance(3);
        fixture.getFeedOperator()
                .feedPort
                .broadcast(encode(
                        new StreamRecordsEncoder(),
                        records -> records.position(9_000)
                                .generation(1)
                                .term(1)
                                .logIndex(200)
                                .putRecords(new byte[0], 0, 0)));
        fixture.runUntilIdle();
        fixture.electLeader(1);
        fixture.leader.answerQueries();

        assertThatNoException().isThrownBy(fixture::runUntilIdle);
        assertThat(fixture.store.getLatestState().watermark().position()).isEqualTo(fixture.leader.position);
    }

    @Test
    void emptyDiskIsIncompleteAndStoresNoExclusionUntilALeaderAnswersARead() {
        var fixture = new ShardFixture(Watermark.NONE);
        fixture.electLeader(0);
        sendExclusionNotice(fixture, fixture.leader, 1);
        assertThat(decodeLastReply(fixture.leader).isIncomplete()).isEqualTo(Flag.YES);
        assertThat(decodeLastReply(fixture.leader).exclusionTerm()).isZero();

        fixture.leader.takeReceived();
        fixture.leader.answerQueries();
        sendExclusionNotice(fixture, fixture.leader, 1);
        assertThat(decodeLastReply(fixture.leader).isIncomplete()).isEqualTo(Flag.NO);
        assertThat(decodeLastReply(fixture.leader).exclusionTerm()).isEqualTo(1);
    }

    @Test
    void storesNoExclusionFromADeposedLeader() {
        ShardFixture fixture = ShardFixture.createStarted();
        TestOperator deposed = fixture.leader;
        fixture.electLeader(1);
        fixture.leader.answerQueries();
        sendExclusionNotice(fixture, deposed, 1);

        assertThat(decodeLastReply(deposed).exclusionTerm()).isZero();
    }

    private static void sendExclusionNotice(ShardFixture fixture, TestOperator operator, long term) {
        fixture.runUntilIdle();
        operator.orderLink.deliver(encode(
                new ExclusionNoticeEncoder(),
                notice -> notice.generation(1)
                        .term(term)
                        .logIndex(40)
                        .putExcludedMask(ExclusionRecord.encodeMask(Set.of(2)), 0, ExclusionRecord.MASK_BYTES)));
        fixture.runUntilIdle();
    }

    private static WitnessReplyDecoder decodeLastReply(TestOperator operator) {
        return Messages.wrapDecoder(new WitnessReplyDecoder(), operator.orderLink.flushedFrames.getLast(), 0);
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
