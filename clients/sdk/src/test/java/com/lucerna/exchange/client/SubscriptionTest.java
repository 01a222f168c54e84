package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.BookEventEncoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that share or replace a subscription. */
final class SubscriptionTest {
    private static final int TIMEOUT_MS = 100;

    private final SessionFixture fixture = new SessionFixture();
    private final ExchangeSession session = fixture.session.getSession();
    private final ScriptedLink link = fixture.orderLink;

    @Test
    void timeoutOfOneCallKeepsTheSubscriptionOfALaterBlockingCall() {
        CompletableFuture<Subscription> first = startSubscription();
        fixture.advanceTime(70);
        CompletableFuture<Subscription> second = startSubscription();
        fixture.advanceTime(50);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);

        assertThat(first.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
        assertThat(second).isCompleted();
        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
    }

    @ParameterizedTest(name = "fromSequence={0}")
    @ValueSource(longs = {0, 5})
    void timeoutOfOneCallKeepsTheSubscriptionOfALaterNonBlockingCall(long fromSequence) {
        CompletableFuture<Subscription> first = startSubscription();
        session.subscribe(FeedKind.ACCOUNT, 0, fromSequence);
        fixture.advanceTime(2 * TIMEOUT_MS);
        deliverReply(link, link.takeFrames(SubscribeDecoder.TEMPLATE_ID).size(), SubscriptionStatus.ACTIVE, 5);

        assertThat(first).isCompletedExceptionally();
        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
    }

    @Test
    void withdrawsTheSubscriptionOnceAllOfItsCallsHaveTimedOut() {
        CompletableFuture<Subscription> first = startSubscription();
        fixture.advanceTime(70);
        CompletableFuture<Subscription> second = startSubscription();
        fixture.advanceTime(2 * TIMEOUT_MS);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);

        assertThat(first.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
        assertThat(second.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
        assertThat(link.takeFrames(UnsubscribeDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(fixture.notifications).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"ACTIVE", "GAP", "REJECTED"})
    void ignoresTheReplyToAnEarlierSubscribe(SubscriptionStatus earlierStatus) {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        session.unsubscribe(FeedKind.ACCOUNT, 0);
        CompletableFuture<Subscription> start = startSubscription();
        deliverReply(link, 1, earlierStatus, 5);
        assertThat(start).isNotDone();

        deliverReply(link, 2, SubscriptionStatus.ACTIVE, 9);
        assertThat(start).isCompleted();
        assertThat(fixture.notifications).containsExactly("accepted", "event 9");
    }

    @Test
    void endsAStreamWhenItsLastConsumerCloses() {
        Subscription first = session.subscribe(FeedKind.ACCOUNT, 0, 0);
        Subscription second = session.subscribe(FeedKind.ACCOUNT, 0, 0);
        first.close();
        first.close();
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        second.close();
        deliverEvent(link, 6);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
        assertThat(link.takeFrames(UnsubscribeDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void closeOfAnEndedSubscriptionKeepsALaterOne() {
        Subscription ended = session.subscribe(FeedKind.ACCOUNT, 0, 0);
        session.unsubscribe(FeedKind.ACCOUNT, 0);
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        ended.close();
        deliverReply(link, 2, SubscriptionStatus.ACTIVE, 5);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
    }

    @Test
    void watchedBookKeepsItsMarketUntilItsLastCallbackCloses() {
        Subscription events = session.subscribe(FeedKind.MARKET, 1, 0);
        Subscription firstBook = fixture.session.watchBook(1, _ -> {});
        Subscription secondBook = fixture.session.watchBook(1, _ -> {});
        events.close();
        firstBook.close();
        assertThat(session.isSubscribed(FeedKind.MARKET, 1)).isTrue();

        secondBook.close();
        assertThat(session.isSubscribed(FeedKind.MARKET, 1)).isFalse();
    }

    @Test
    void reportsAGapThatOnlyAHeartbeatReveals() {
        List<Long> gapSequences = new ArrayList<>();
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        session.addStreamListener(FeedKind.ACCOUNT, 0, new StreamListener() {
            @Override
            public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
                gapSequences.add(session.findNextSequence(feed, marketId).orElseThrow());
            }
        });
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        deliverHeartbeat(1, 6);
        deliverHeartbeat(2, 7);
        deliverHeartbeat(1, 8);

        assertThat(gapSequences).containsExactly(8L);
    }

    private void deliverHeartbeat(long subscribeNumber, long nextSequence) {
        link.deliver(
                new StreamHeartbeatEncoder(),
                heartbeat -> heartbeat
                        .feed(FeedKind.ACCOUNT)
                        .nextSequence(nextSequence)
                        .subscribeNumber(subscribeNumber));
        fixture.advanceTime(1);
    }

    @Test
    void countsSubscribesForEachConnection() {
        session.subscribe(FeedKind.ACCOUNT, 0, 9);
        session.subscribe(FeedKind.ACCOUNT, 0, 5);
        link.close();
        deliverReply(fixture.answerLogin(LoginStatus.ACCEPTED), 1, SubscriptionStatus.ACTIVE, 5);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
    }

    @Test
    void acceptsAReplyWithoutANumber() {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 0, SubscriptionStatus.ACTIVE, 5);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
    }

    @Test
    void secondSubscribeToTheAccountKeepsTheStreamPosition() {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverEvent(link, 6);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(fixture.notifications).containsExactly("accepted", "event 5", "accepted", "event 6");
    }

    @Test
    void reportsTheCutOffNoticesOfBothConnections() {
        session.subscribe(FeedKind.MARKET, 3, 0);
        ScriptedLink marketDataLink = fixture.answerLogin(LoginStatus.ACCEPTED);
        link.deliver(new CutOffEncoder(), _ -> {});
        marketDataLink.deliver(new CutOffEncoder(), _ -> {});
        fixture.advanceTime(1);

        assertThat(fixture.notifications).containsExactly("cut off", "cut off");
    }

    @Test
    void reportsAWatchedBookAsRejectedWhenItsConnectionFailsAndCanWatchItAgain() {
        session.subscribe(FeedKind.MARKET, 3, 0);
        var failureCount = new AtomicInteger();
        fixture.session.watchBook(3, _ -> {}, failureCount::incrementAndGet);
        fixture.answerLogin(LoginStatus.ACCEPTED)
                .deliver(
                        new ClosingEncoder(),
                        closing -> closing.reason(CloseReason.SUPERSEDED).message(""));
        fixture.answerLogin(LoginStatus.STALE_CONNECTION);
        assertThat(fixture.notifications).containsExactly("rejected");
        assertThat(failureCount).hasValue(1);

        fixture.session.watchBook(3, _ -> {});
        fixture.advanceTime(1);
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void reportsTheFailureOfItsSessionToEachOpenBookCallback() {
        List<Integer> failedMarketIds = new ArrayList<>();
        fixture.session.watchBook(3, _ -> {}, () -> failedMarketIds.add(3));
        fixture.session.watchBook(4, _ -> {}, () -> failedMarketIds.add(4)).close();

        link.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.SUPERSEDED).message(""));
        fixture.answerLogin(LoginStatus.STALE_CONNECTION);

        assertThat(failedMarketIds).containsExactly(3);
    }

    @ParameterizedTest(name = "slot={0}")
    @ValueSource(ints = {-1, 65_536})
    void refusesASlotThatTheLoginWouldTruncate(int slot) {
        var options = SessionOptions.createDefault(
                List.of(InetSocketAddress.createUnresolved("a", 1)), new ApiKey(7, "secret"));

        assertThatThrownBy(() -> options.withSlot(slot)).hasMessageContaining("slot");
    }

    @Test
    void ignoresTheMarketIdOfAPrivateFeed() {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        CompletableFuture<Subscription> second = fixture.session.startSubscription(FeedKind.ACCOUNT, 1, TIMEOUT_MS);
        fixture.advanceTime(2 * TIMEOUT_MS);

        assertThat(link.takeFrames(UnsubscribeDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(second).isCompleted();
    }

    @ParameterizedTest(name = "marketId={0}")
    @ValueSource(ints = {-1, 65_537})
    void refusesAMarketIdThatTheFrameWouldTruncate(int marketId) {
        assertThatThrownBy(() -> session.subscribeDepth(marketId, 5, 100)).hasMessageContaining("marketId");
    }

    @ParameterizedTest
    @EnumSource(names = {"ACCOUNT", "FILLS"})
    void refusesTheOtherPrivateFeedUntilTheFirstEnds(FeedKind firstFeed) {
        FeedKind secondFeed = firstFeed == FeedKind.ACCOUNT ? FeedKind.FILLS : FeedKind.ACCOUNT;
        session.subscribe(firstFeed, 0, 0);

        assertThatThrownBy(() -> session.subscribe(secondFeed, 0, 0)).isInstanceOf(IllegalStateException.class);
        fixture.advanceTime(1);
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(1);

        session.unsubscribe(firstFeed, 0);
        session.subscribe(secondFeed, 0, 0);
        assertThat(session.isSubscribed(secondFeed, 0)).isTrue();
    }

    @Test
    void subscriberReportsAndReplacesASilentGateway() {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        fixture.advanceTime(3_300);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5", "cut off");
        ScriptedLink nextLink = fixture.answerLogin(LoginStatus.ACCEPTED);
        assertThat(link.isOpen()).isFalse();
        assertThat(nextLink.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void subscriberKeepsASilentGatewayWhileNoOtherAcceptsItsLogin() {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        fixture.advanceTime(3_800);
        fixture.answerLogin(LoginStatus.UNAVAILABLE);
        deliverEvent(link, 6);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5", "cut off", "cut off", "event 6");
        assertThat(fixture.disconnectReasons).isEmpty();
    }

    @ParameterizedTest(name = "pauseMs={0}")
    @ValueSource(ints = {0, 5_000})
    void subscriberKeepsAGatewayThatAnswersHeartbeats(int pauseMs) {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        for (int heartbeatIndex = 0; heartbeatIndex < 20; heartbeatIndex++) {
            fixture.advanceTime(2_900);
            fixture.pauseThread(pauseMs);
            fixture.advanceTime(1);
            assertThat(link.answerHeartbeats())
                    .as("one for the silence, and a periodic one after a pause")
                    .isEqualTo(pauseMs == 0 ? 1 : 2);
        }

        assertThat(fixture.notifications).containsExactly("accepted", "event 5");
        assertThat(fixture.network.links).containsExactly(link);
    }

    @ParameterizedTest(name = "isRead={0}")
    @ValueSource(booleans = {true, false})
    void requestDoesNotRestartTheTimeoutOfAHeartbeat(boolean isRead) {
        session.subscribe(FeedKind.ACCOUNT, 0, 0);
        deliverReply(link, 1, SubscriptionStatus.ACTIVE, 5);
        fixture.advanceTime(2_700);
        if (isRead) {
            session.read(Queries.encodeAccountQuery());
        } else {
            session.submit(new Commands().cancelOrder(1));
        }
        fixture.advanceTime(600);

        assertThat(fixture.notifications).containsExactly("accepted", "event 5", "cut off");
        ScriptedLink nextLink = fixture.answerLogin(LoginStatus.ACCEPTED);
        assertThat(link.isOpen()).isFalse();
        assertThat(nextLink.takeFrames(ReadDecoder.TEMPLATE_ID)).hasSize(isRead ? 1 : 0);
        assertThat(session.getResentCount()).isEqualTo(isRead ? 0 : 1);
        assertThat(fixture.disconnectReasons).isEmpty();
    }

    @Test
    void marketSubscriberMovesItsOrderConnectionFromASilentGateway() {
        subscribeToMarket();
        fixture.advanceTime(3_300);
        assertThat(fixture.notifications).containsExactly("accepted", "cut off");

        for (int index = 2; index < fixture.network.links.size(); index++) {
            fixture.answerLogin(fixture.network.links.get(index), LoginStatus.ACCEPTED);
        }

        assertThat(link.isOpen()).as("the first order link is open").isFalse();
        assertThat(session.isConnected()).isTrue();
        assertThat(session.getGatewayIndex()).isEqualTo(1);
        assertThat(fixture.disconnectReasons).isEmpty();
    }

    @Test
    void idleSessionWithCancelOnDisconnectLeavesASilentGatewayWithinItsLease() {
        fixture.advanceTime(3_300);
        fixture.answerLogin(LoginStatus.ACCEPTED);

        assertThat(link.isOpen()).isFalse();
        assertThat(session.getGatewayIndex()).isEqualTo(1);
        assertThat(fixture.notifications).isEmpty();
        assertThat(fixture.disconnectReasons).isEmpty();
    }

    @Test
    void endsARunOfEventsAtAnotherMarketAndAtAGap() {
        subscribeToMarket();
        var frames = new ExpandableArrayBuffer();
        int eventBytes = Messages.HEADER_BYTES + BookEventEncoder.BLOCK_LENGTH;
        int length = 0;
        for (int[] event : new int[][] {{1, 1}, {1, 2}, {1, 3}, {2, 4}, {1, 4}, {1, 6}}) {
            frames.putInt(length, eventBytes);
            MessageWriter.beginMessage(new BookEventEncoder(), frames, length + Integer.BYTES)
                    .marketId(event[0])
                    .sequence(event[1]);
            length += Integer.BYTES + eventBytes;
        }
        fixture.network.links.getLast().deliverFrames(frames, length);
        fixture.advanceTime(1);

        assertThat(fixture.notifications)
                .containsExactly(
                        "accepted",
                        "event 1",
                        "followingBytes=" + 2 * (Integer.BYTES + eventBytes),
                        "event 4",
                        "gap isMarked=false",
                        "event 6");
    }

    private void subscribeToMarket() {
        session.subscribe(FeedKind.MARKET, 1, 0);
        fixture.answerLogin(LoginStatus.ACCEPTED)
                .deliver(
                        new SubscriptionReplyEncoder(),
                        reply -> reply.feed(FeedKind.MARKET).marketId(1).status(SubscriptionStatus.ACTIVE));
        fixture.advanceTime(1);
    }

    private CompletableFuture<Subscription> startSubscription() {
        return fixture.session.startSubscription(FeedKind.ACCOUNT, 0, TIMEOUT_MS);
    }

    /** Delivers the reply, and then the event {@code nextSequence}. */
    private void deliverReply(ScriptedLink target, long subscribeNumber, SubscriptionStatus status, long nextSequence) {
        target.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.ACCOUNT)
                        .status(status)
                        .nextSequence(nextSequence)
                        .subscribeNumber(subscribeNumber));
        deliverEvent(target, nextSequence);
    }

    private void deliverEvent(ScriptedLink target, long sequence) {
        target.deliver(new BalanceEventEncoder(), event -> event.sequence(sequence));
        fixture.advanceTime(1);
    }
}
