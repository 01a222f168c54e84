package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.CANCEL;
import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static com.lucerna.exchange.gateway.TestMessages.encodeRequests;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutEncoder;
import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ReadEncoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.UnsubscribeEncoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SessionTest {
    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void rejectsWrongSecretWithoutLoggingAnything() {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(new ApiKey(ShardFixture.KEY.keyId(), "wrong")));
        assertThat(client.takeReceived()).containsExactly("login BAD_PROOF");
        assertThat(client.link.isOpen()).isFalse();
        assertThat(fixture.leader.takeReceived()).isEmpty();
    }

    @Test
    void rejectsLoginReplayedFromAnotherConnection() {
        byte[] login = new TestClient(fixture).encodeLogin(ShardFixture.KEY);
        var client = new TestClient(fixture);
        client.send(login);
        assertThat(client.takeReceived()).containsExactly("login BAD_PROOF");
    }

    @Test
    void rejectsLoginOfAnotherVersion() {
        var client = new TestClient(fixture);
        byte[] login = client.encodeLogin(ShardFixture.KEY);
        login[MessageHeaderDecoder.versionEncodingOffset()] = MessageVersions.LATEST + 1;
        client.send(login);
        assertThat(client.takeReceived()).containsExactly("login UNSUPPORTED_VERSION");
    }

    @Test
    void holdsLoginsUntilTheSessionsOfThePreviousProcessAreEnded() {
        var starting = new ShardFixture(Watermark.NONE);
        var client = new TestClient(starting);
        client.send(client.encodeLogin(ShardFixture.KEY));
        starting.electLeader(0);
        assertThat(starting.leader.takeReceived()).containsExactly("shard lost");
        starting.electLeader(1);
        assertThat(starting.leader.takeReceived()).containsExactly("shard lost");
        starting.leader.answerQueries();
        starting.runUntilIdle();
        assertThat(starting.leader.takeReceived()).containsExactly("login");
    }

    @Test
    void closesStalledAndSilentConnections() {
        var stalled = new TestClient(fixture);
        TestClient silent = fixture.logIn(1, 0);
        fixture.advance(11_000);
        assertThat(stalled.takeReceived()).containsExactly("closing IDLE_TIMEOUT");
        assertThat(silent.takeReceived()).containsOnly("heartbeat");
        fixture.advance(5_000);
        assertThat(silent.takeReceived()).endsWith("closing IDLE_TIMEOUT");
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
    }

    @Test
    void resendsDisconnectUntilABarrierConfirmsIt() {
        fixture.logIn(1, 0).link.close();
        fixture.advance(2);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
        fixture.leader.answerQueries();
        fixture.electLeader(2);
        assertThat(fixture.leader.takeReceived()).isEmpty();
    }

    @Test
    void disconnectsSessionWhoseClientLeftDuringLogin() {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY));
        client.link.close();
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.acceptLogin(client, 1, 0);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
    }

    @Test
    void completesLogoutAfterTheLastResult() {
        TestClient client = fixture.logIn(1, 0);
        client.sendRequests(1, CANCEL);
        client.send(encode(new LogoutEncoder(), _ -> {}));
        assertThat(client.takeReceived()).isEmpty();
        fixture.leader.sendResults(client, 1);
        assertThat(client.takeReceived()).containsExactly("result 1", "closing LOGGED_OUT");
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 1 after 0", "disconnect clean=YES");
    }

    @Test
    void closesSupersededAndRevokedConnections() {
        TestClient first = fixture.logIn(1, 0);
        TestClient second = fixture.logIn(1, 0);
        assertThat(first.takeReceived()).containsExactly("closing SUPERSEDED");
        fixture.leader.sendOutput(encode(
                new SessionEndedOutputEncoder(),
                ended -> ended.sessionId(1).connectionId(second.connectionId).reason(SessionEndReason.KEY_REVOKED)));
        assertThat(second.takeReceived()).containsExactly("closing KEY_REVOKED");
    }

    @Test
    void findsASessionWhoseEndWasLostWithTheLeader() {
        TestClient client = fixture.logIn(1, 0);
        fixture.electLeader(1);
        fixture.advance(1_100);
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(fixture.leader.lastLoginId).status(LoginStatus.UNKNOWN_KEY)));
        assertThat(client.takeReceived()).containsExactly("closing KEY_REVOKED");
    }

    @Test
    void endsASessionThatWasFreedBeforeItsRevalidation() {
        TestClient client = fixture.logIn(1, 0);
        fixture.electLeader(1);
        fixture.advance(1_100);
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(fixture.leader.lastLoginId)
                        .status(LoginStatus.ACCEPTED)
                        .sessionId(2)
                        .connectionId(7)));
        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=YES", "disconnect clean=NO");
    }

    @Test
    void drainsOnceClientsHaveMoved() {
        TestClient client = fixture.logIn(1, 0);
        fixture.shard.requestDrain();
        fixture.advance(1_100);
        assertThat(client.takeReceived()).containsExactly("draining");
        client.sendRequests(1, ORDER);
        fixture.leader.sendResults(client, 1);
        assertThat(client.takeReceived()).containsExactly("result 1");

        var newcomer = new TestClient(fixture);
        newcomer.send(newcomer.encodeLogin(ShardFixture.KEY));
        assertThat(newcomer.takeReceived()).containsExactly("login UNAVAILABLE");
        assertThat(fixture.shard.isDrained()).isFalse();

        client.link.close();
        fixture.advance(2);
        fixture.leader.answerQueries();
        fixture.advance(2);
        assertThat(fixture.shard.isDrained()).isTrue();
    }

    static Stream<Arguments> listBadFrames() {
        byte[] valid = encodeRequests(6, 5, ORDER);
        byte[] brokenList = valid.clone();
        brokenList[valid.length - ORDER.length - MessageList.LENGTH_BYTES]++;
        byte[][] tooMany =
                Collections.nCopies(Limits.MAX_COMMANDS_PER_FRAME + 1, CANCEL).toArray(byte[][]::new);
        return Stream.of(
                Arguments.of("empty frame", new byte[0]),
                Arguments.of("truncated", Arrays.copyOf(valid, valid.length - 1)),
                Arguments.of("trailing byte", Arrays.copyOf(valid, valid.length + 1)),
                Arguments.of("command outside Requests", ORDER),
                Arguments.of("internal input", encode(new ShardLostInputEncoder(), _ -> {})),
                Arguments.of("second login", encode(new LoginEncoder(), _ -> {})),
                Arguments.of("unknown feed", encode(new SubscribeEncoder(), _ -> {})),
                Arguments.of("broken list", brokenList),
                Arguments.of("no command", encodeRequests(6, 5)),
                Arguments.of("too many commands", encodeRequests(6, 5, tooMany)),
                Arguments.of("repeated number", encodeRequests(5, 4, ORDER)),
                Arguments.of("overflowing number", encodeRequests(Long.MAX_VALUE, Long.MAX_VALUE - 1, ORDER, ORDER)),
                Arguments.of("confirmation ahead", encodeRequests(6, 6, ORDER)),
                Arguments.of("beyond the window", encodeRequests(20_000, 5, ORDER)),
                Arguments.of("false confirmation", encodeRequests(20_000, 19_999, ORDER)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listBadFrames")
    void closesOnlyTheConnectionThatSentABadFrame(String name, byte[] frame) {
        TestClient bystander = fixture.logIn(2, 0);
        TestClient client = fixture.logIn(1, 4);
        client.sendRequests(5, ORDER);
        client.send(frame);
        assertThat(client.takeReceived()).as(name).containsExactly("closing PROTOCOL_ERROR");
        bystander.sendRequests(1, ORDER);
        assertThat(fixture.leader.takeReceived())
                .containsExactly("requests 5 after 4", "disconnect clean=NO", "requests 1 after 0");
    }

    @Test
    void keepsALoginThroughASilenceThatTheLeadersRecentDelaysExplain() {
        MemoryNetwork.MemoryLink leaderLink = fixture.leader.orderLink;
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY));
        assertThat(fixture.leader.takeReceived()).containsExactly("login");

        for (int pauseMs : new int[] {250, 250, 400}) {
            fixture.leader.isFrozen = true;
            fixture.advance(pauseMs);
            fixture.leader.isFrozen = false;
            fixture.advance(60);
        }

        assertThat(leaderLink.isReset).isFalse();
        fixture.acceptLogin(client, 1, 0);
        assertThat(client.takeReceived()).containsExactly("login ACCEPTED");
    }

    @Test
    void neitherRefusesNorRepeatsALoginWhoseOutcomeIsUnknown() {
        MemoryNetwork.MemoryLink silentLink = fixture.leader.orderLink;
        TestClient client = sendLoginIntoPartition();
        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");
        assertThat(silentLink.isReset).isTrue();

        healPartition();
        assertThat(fixture.leader.takeReceived()).containsExactly("login probe");
        answerLogin(LoginStatus.STALE_CONNECTION, 0);
        fixture.electLeader(2);
        assertThat(fixture.leader.takeReceived()).isEmpty();
    }

    @Test
    void disconnectsTheSessionOfAnAbandonedLoginThatHadExecuted() {
        TestClient client = sendLoginIntoPartition();
        healPartition();
        assertThat(fixture.leader.takeReceived()).containsExactly("login probe");
        answerLogin(LoginStatus.STALE_CONNECTION, 1);
        answerLogin(LoginStatus.STALE_CONNECTION, 1);
        fixture.leader.answerQueries();
        fixture.runUntilIdle();
        assertThat(fixture.leader.takeReceived()).containsExactly("login");

        fixture.acceptLogin(client, 1, 0);
        assertThat(fixture.leader.takeReceived()).containsExactly("disconnect clean=NO");
    }

    @Test
    void doesNotRepeatTheLoginOfAClientThatLeft() {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY));
        client.link.close();
        fixture.runUntilIdle();
        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived()).containsExactly("login probe");
    }

    @Test
    void holdsPrivateReadsUntilTheNextLeaderHasCheckedTheKey() {
        TestClient client = fixture.logIn(1, 0);

        fixture.electLeader(1);
        client.sendRead(encode(new AccountQueryEncoder(), _ -> {}));
        fixture.leader.answerQueries();
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.leader.takeReceived()).containsOnly("login");

        answerLogin(LoginStatus.UNKNOWN_KEY, 0);
        assertThat(client.takeReceived()).containsExactly("closing KEY_REVOKED");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        ACCEPTED    | event 1
        UNKNOWN_KEY | closing KEY_REVOKED
        """)
    void holdsAccountEventsUntilTheNextLeaderHasCheckedTheKey(LoginStatus status, String expectedFrame) {
        fixture.accountId = TestFeedPort.MARKET_ID;
        fixture.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        fixture.advance(5);
        assertThat(client.takeReceived()).containsExactly("ACCOUNT ACTIVE 1");
        fixture.operators.forEach(operator -> operator.feedPort.term = 2);
        fixture.electLeader(0);
        fixture.publishThrough(1);
        fixture.advance(5);
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.leader.takeReceived()).containsExactly("login");

        answerLogin(status, 1);
        assertThat(client.takeReceived()).containsExactly(expectedFrame);
    }

    private TestClient subscribeToAccount(int sessionId) {
        fixture.accountId = TestFeedPort.MARKET_ID;
        fixture.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        TestClient client = fixture.logIn(sessionId, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        fixture.advance(5);
        assertThat(client.takeReceived()).containsExactly("ACCOUNT ACTIVE 1");
        return client;
    }

    private void markRevocationInFeeds() {
        fixture.operators.forEach(operator -> operator.feedPort.revocationPosition = fixture.leader.position + 1);
    }

    @Test
    void releasesAccountEventsAfterARevocationOnlyToTheKeysThatItSpared() {
        TestClient revoked = subscribeToAccount(1);
        TestClient spared = subscribeToAccount(2);
        markRevocationInFeeds();
        fixture.publishThrough(1);
        fixture.advance(5);
        assertThat(spared.takeReceived()).isEmpty();

        fixture.leader.sendOutput(encode(
                new SessionEndedOutputEncoder(),
                ended -> ended.sessionId(revoked.sessionId)
                        .connectionId(revoked.connectionId)
                        .reason(SessionEndReason.KEY_REVOKED)));
        fixture.leader.answerQueries();
        fixture.advance(5);

        assertThat(revoked.takeReceived()).containsExactly("closing KEY_REVOKED");
        assertThat(spared.takeReceived()).containsExactly("event 1");
    }

    /** The old leader may have revoked the key after this login, and failed before it sent the notice. */
    @Test
    void ignoresTheLoginOutputOfAnEarlierLeader() {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY));
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.isDiskStalled = true;
        fixture.acceptLogin(client, 1, 0);
        fixture.electLeader(1);
        fixture.isDiskStalled = false;
        assertThat(fixture.leader.takeReceived()).containsExactly("login");

        fixture.leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(fixture.leader.lastLoginId).status(LoginStatus.UNKNOWN_KEY)));

        assertThat(client.takeReceived()).containsExactly("login UNKNOWN_KEY");
    }

    /** An earlier release marks no revocation in its feeds. */
    @Test
    void sendsNoAccountEventOneSecondAfterACutEvenIfTheFeedMarksNoRevocation() {
        TestClient client = subscribeToAccount(1);
        fixture.leader.isFrozen = true;
        fixture.advance(1_000);
        fixture.publishThrough(1);
        fixture.advance(5);

        assertThat(client.takeReceived()).doesNotContain("event 1");
    }

    /** The gateway cannot know whose key was revoked between the cut and the event. */
    @Test
    void holdsAccountEventsImmediatelyAfterACutFromTheLeader() {
        fixture.accountId = TestFeedPort.MARKET_ID;
        fixture.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        fixture.advance(5);
        assertThat(client.takeReceived()).containsExactly("ACCOUNT ACTIVE 1");
        fixture.leader.isFrozen = true;
        fixture.advance(100);

        markRevocationInFeeds();
        fixture.publishThrough(1);
        fixture.advance(5);

        assertThat(client.takeReceived())
                .as("events 100 ms after a cut from the leader")
                .doesNotContain("event 1");
    }

    @Test
    void holdsAccountEventsWhileNoLeaderIsReachable() {
        fixture.accountId = TestFeedPort.MARKET_ID;
        fixture.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        fixture.advance(5);
        assertThat(client.takeReceived()).containsExactly("ACCOUNT ACTIVE 1");
        fixture.leader.isFrozen = true;
        fixture.advance(3_000);
        client.sendRequests(1, ORDER);
        assertThat(client.takeReceived()).anyMatch(frame -> frame.contains("NO_MAJORITY"));

        fixture.publishThrough(1);
        fixture.advance(5);

        assertThat(client.takeReceived())
                .as("events while no leader can report a revocation")
                .doesNotContain("event 1");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        ACCEPTED    | event 1
        UNKNOWN_KEY | closing KEY_REVOKED
        """)
    void reportsHeldAccountEventsAsAStallUntilTheSameLeaderHasCheckedTheKey(LoginStatus status, String expectedFrame) {
        fixture.accountId = TestFeedPort.MARKET_ID;
        fixture.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        fixture.leader.isFrozen = true;
        fixture.advance(400);
        fixture.publishThrough(1);
        for (int step = 0; step < 22; step++) {
            fixture.getFeedOperator().position++;
            fixture.advance(100);
        }
        assertThat(client.takeReceived()).containsOnly("ACCOUNT ACTIVE 1", "template " + CutOffDecoder.TEMPLATE_ID);

        fixture.leader.isFrozen = false;
        fixture.advance(100);
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        answerLogin(status, 1);
        assertThat(client.takeReceived()).containsExactly(expectedFrame);
    }

    @Test
    @ExpectedFailure(bug = "record-03-unanswered-login-takes-session", message = "the earlier connection")
    void loginWithoutAReplyLeavesTheEarlierConnectionOpen() {
        TestClient earlier = fixture.logIn(1, 0);
        TestClient client = sendLoginIntoPartition();
        assertThat(client.takeReceived()).containsExactly("closing SESSION_LOST");

        healPartition();
        fixture.leader.takeReceived();
        answerLogin(LoginStatus.STALE_CONNECTION, 1);
        fixture.leader.answerQueries();
        fixture.runUntilIdle();
        fixture.leader.takeReceived();
        fixture.acceptLogin(client, 1, 0);

        assertThat(earlier.takeReceived())
                .as("frames of the earlier connection")
                .doesNotContain("closing SUPERSEDED");
    }

    @Test
    void survivesMutatedFrames() {
        var random = new SplittableRandom(7);
        byte[] query = encode(new OrdersQueryEncoder(), orders -> orders.putCursor(new byte[3], 0, 3));
        List<byte[]> seeds = List.of(
                encodeRequests(1, 0, ORDER, CANCEL),
                encode(new ReadEncoder(), read -> read.putQuery(query, 0, query.length)),
                encode(
                        new SubscribeEncoder(),
                        request -> request.feed(FeedKind.DEPTH).marketId(1).levelCount(1)),
                encode(new UnsubscribeEncoder(), request -> request.feed(FeedKind.MARKET)));
        int closedCount = 0;
        for (int round = 0; round < 2_000; round++) {
            byte[] seed = seeds.get(random.nextInt(seeds.size()));
            byte[] frame = Arrays.copyOf(seed, random.nextInt(4) == 0 ? 1 + random.nextInt(seed.length) : seed.length);
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            TestClient client = fixture.logIn(1, 0);
            client.send(frame);
            closedCount += client.link.isOpen() ? 0 : 1;
            client.link.close();
            fixture.runUntilIdle();
            fixture.electLeader(0);
            fixture.leader.answerQueries();
        }
        assertThat(closedCount).isBetween(500, 1_900);
    }

    private TestClient sendLoginIntoPartition() {
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ShardFixture.KEY));
        assertThat(fixture.leader.takeReceived()).containsExactly("login");
        fixture.advance(1_000);
        return client;
    }

    private void healPartition() {
        fixture.leader.role = OperatorRole.FOLLOWER;
        fixture.operators.forEach(operator -> operator.isFrozen = false);
        fixture.electLeader(1);
    }

    private void answerLogin(LoginStatus status, long connectionNumber) {
        fixture.leader.sendOutput(encode(
                new LoginOutputEncoder(),
                login -> login.loginId(fixture.leader.lastLoginId)
                        .status(status)
                        .sessionId(1)
                        .connectionId(1)
                        .connectionNumber(connectionNumber)));
        fixture.runUntilIdle();
    }
}
