package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static com.lucerna.exchange.gateway.TestMessages.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.gateway.MemoryNetwork.MemoryLink;
import com.lucerna.exchange.gateway.feed.RelayNetwork;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BookEventEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LinkQueryEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OperatorStatusEncoder;
import com.lucerna.exchange.protocol.sbe.OutputsEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputEncoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamRecordsEncoder;
import com.lucerna.exchange.protocol.sbe.StreamStartEncoder;
import com.lucerna.exchange.protocol.sbe.StreamSubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.StreamUnsubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestEncoder;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A malformed frame on an internal link costs that link, and the shard goes on. */
class LinkFuzzTest {
    private static final int ROUND_COUNT = 400;

    private final Mutator mutator = new Mutator(1);

    @Test
    void survivesMutatedFramesOfTheOrderPort() {
        List<byte[]> frames = List.of(
                encode(new OperatorStatusEncoder(), status -> status.term(1).role(OperatorRole.LEADER)),
                encode(new WitnessRequestEncoder(), request -> request.generation(1)),
                TestOperator.encodeReply(1, 10, encode(new QueryErrorEncoder(), _ -> {})),
                encodeOutputs(encode(new ResultEncoder(), result -> result.sessionId(1))),
                encodeOutputs(encode(new LoginOutputEncoder(), _ -> {})),
                encodeOutputs(encode(new RequestsIgnoredOutputEncoder(), _ -> {})),
                encodeOutputs(encode(new SessionEndedOutputEncoder(), _ -> {})));
        deliverMutants(frames, fixture -> fixture.leader.orderLink);
    }

    @Test
    void survivesMutatedFramesOfTheFeedPort() {
        byte[] record = encodeRecord(
                OutputRecord.ROUTE_MARKET, TestFeedPort.MARKET_ID, encode(new BookEventEncoder(), _ -> {}));
        List<byte[]> frames = List.of(
                encode(new StreamStartEncoder(), start -> start.stream(StreamKind.MARKET)),
                encode(new StreamRecordsEncoder(), records -> records.putRecords(record, 0, record.length)));
        deliverMutants(frames, fixture -> {
            fixture.logIn(1, 0).subscribe(FeedKind.MARKET, 0);
            fixture.advance(3);
            return fixture.getFeedOperator().feedPort.getSubscribedLink();
        });
    }

    @Test
    void survivesMutatedFramesOnTheRelayPort() {
        byte[] query =
                encode(new DepthQueryEncoder(), depth -> depth.marketId(1).levelCount(1));
        List<byte[]> frames = List.of(
                encode(new StreamSubscribeEncoder(), request -> request.stream(StreamKind.MARKET)),
                encode(new StreamUnsubscribeEncoder(), request -> request.stream(StreamKind.MARKET)),
                encode(new LinkQueryEncoder(), request -> request.putQuery(query, 0, query.length)));
        deliverMutants(frames, fixture -> {
            var downstream = new TestClient(fixture);
            downstream.send(downstream.encodeLogin(
                    ApiKey.derive(ShardFixture.MASTER_SECRET, Limits.OBSERVER_KEY_ID), RelayNetwork.RELAY_SLOT));
            return downstream.link;
        });
    }

    private void deliverMutants(List<byte[]> frames, Function<ShardFixture, MemoryLink> linkSelector) {
        int closedCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            ShardFixture fixture = ShardFixture.createStarted();
            MemoryLink link = linkSelector.apply(fixture);
            link.deliver(mutator.mutateBytes(mutator.chooseElement(frames)));
            fixture.runUntilIdle();
            closedCount += link.isOpen() ? 0 : 1;
            assertShardServes(fixture);
        }
        assertThat(closedCount).isBetween(ROUND_COUNT / 10, ROUND_COUNT / 2);
    }

    /** A well-formed mutant can claim any term, so the leader continues in the highest. */
    private static void assertShardServes(ShardFixture fixture) {
        fixture.leader.term = Long.MAX_VALUE;
        fixture.operators.forEach(operator -> {
            operator.position = fixture.leader.position;
            operator.feedPort.term = Long.MAX_VALUE;
        });
        fixture.advance(150);
        TestClient client = fixture.logIn(2, 0);
        client.sendRequests(1, TestMessages.ORDER);
        assertThat(fixture.leader.takeReceived()).hasSize(1);
        fixture.leader.sendResults(client, 1);
        client.subscribe(FeedKind.MARKET, 1);
        fixture.advance(10);
        fixture.publishThrough(1);
        fixture.advance(10);
        assertThat(client.takeReceived()).containsExactly("result 1", "MARKET ACTIVE 1", "event 1");
    }

    private static byte[] encodeOutputs(byte[] message) {
        byte[] record = encodeRecord(OutputRecord.ROUTE_GATEWAY, 0, message);
        return encode(new OutputsEncoder(), outputs -> outputs.putRecords(record, 0, record.length));
    }
}
