package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.gateway.MemoryNetwork.MemoryLink;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.ReadEncoder;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.SubscribeEncoder;
import java.util.List;

/** The far end of a client connection. Each send runs the shard until it is idle. */
final class TestClient {
    final MemoryLink link;
    int sessionId;
    int connectionId;
    Flag cancelOnDisconnect = Flag.NO;
    private final ShardFixture fixture;
    private final byte[] challenge = new byte[HelloDecoder.challengeLength()];

    TestClient(ShardFixture fixture) {
        this.fixture = fixture;
        link = fixture.network.connectClient();
        fixture.runUntilIdle();
        wrapDecoder(new HelloDecoder(), link.flushedFrames.removeFirst(), 0)
                .getChallenge(challenge, 0, challenge.length);
    }

    byte[] encodeLogin(ApiKey key) {
        return encodeLogin(key, 0);
    }

    byte[] encodeLogin(ApiKey key, int slot) {
        return encode(new LoginEncoder(), login -> {
            login.keyId(key.keyId())
                    .slot(slot)
                    .cancelOnDisconnect(cancelOnDisconnect)
                    .connectionNumber(1);
            byte[] proof = key.computeLoginProof(challenge, login.buffer(), 0);
            login.putProof(proof, 0, proof.length);
        });
    }

    void send(byte[] frame) {
        link.deliver(frame);
        fixture.runUntilIdle();
    }

    void sendRequests(long firstSequence, byte[]... commands) {
        send(TestMessages.encodeRequests(firstSequence, firstSequence - 1, commands));
    }

    void sendRead(byte[] query) {
        send(encode(new ReadEncoder(), read -> read.putQuery(query, 0, query.length)));
    }

    void subscribe(FeedKind feed, long fromSequence) {
        send(encode(
                new SubscribeEncoder(),
                request -> request.feed(feed).marketId(TestFeedPort.MARKET_ID).fromSequence(fromSequence)));
    }

    void subscribeToDepth(int marketId, int levelCount, int intervalMs) {
        send(encode(
                new SubscribeEncoder(),
                request -> request.feed(FeedKind.DEPTH)
                        .marketId(marketId)
                        .levelCount(levelCount)
                        .intervalMs(intervalMs)));
    }

    /** Returns and forgets the descriptions of the frames received. */
    List<String> takeReceived() {
        fixture.runUntilIdle();
        List<String> descriptions = link.flushedFrames.stream()
                .filter(frame -> Messages.getTemplateId(frame, 0) != StreamHeartbeatDecoder.TEMPLATE_ID)
                .map(frame -> TestMessages.describe(frame, 0))
                .toList();
        link.flushedFrames.clear();
        return descriptions;
    }

    /** Returns the stream heartbeats, which {@link #takeReceived} omits, and discards the other frames. */
    List<String> takeStreamHeartbeats() {
        List<String> descriptions = link.flushedFrames.stream()
                .filter(frame -> Messages.getTemplateId(frame, 0) == StreamHeartbeatDecoder.TEMPLATE_ID)
                .map(frame -> Messages.wrapDecoder(new StreamHeartbeatDecoder(), frame, 0))
                .map(heartbeat -> heartbeat.feed() + " " + heartbeat.nextSequence() + " " + heartbeat.subscribeNumber())
                .toList();
        link.flushedFrames.clear();
        return descriptions;
    }
}
