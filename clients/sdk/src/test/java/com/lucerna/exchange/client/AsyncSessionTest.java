package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.BookEventEncoder;
import com.lucerna.exchange.protocol.sbe.BookReplyEncoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.DrainingEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.RebalanceEncoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RefusedEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AsyncSessionTest {
    private static final int WINDOW_SIZE = 4;

    private final ScriptedNetwork network = new ScriptedNetwork();
    private final List<String> notifications = new ArrayList<>();
    private final List<Long> eventSequences = new ArrayList<>();
    private long nowMs = 1_000_000;
    private final SessionGroup group =
            new SessionGroup(network, () -> TimeUnit.MILLISECONDS.toNanos(nowMs), () -> nowMs, new SplittableRandom(1));
    private final AsyncSession session = new AsyncSession(
            group,
            SessionOptions.createDefault(
                            List.of(
                                    InetSocketAddress.createUnresolved("a", 1),
                                    InetSocketAddress.createUnresolved("b", 1)),
                            new ApiKey(7, "secret"))
                    .withCancelOnDisconnect(true),
            new SessionListener() {
                @Override
                public void onFailure(String reason) {
                    notifications.add(reason);
                }

                @Override
                public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
                    if (!isAccepted) {
                        notifications.add("rejected marketId=" + marketId);
                    }
                }

                @Override
                public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
                    eventSequences.add(StreamEvents.getSequence(buffer, offset));
                }

                @Override
                public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
                    notifications.add("gap isMarked=" + isMarked);
                }
            });

    @Test
    void resendsOnlyUnansweredRequestsUnderTheirNumbers() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 10);
        var results = submitCancels(101, 102, 103);
        assertThat(takeRequests(first)).containsExactly("11 confirmed=10 [101, 102, 103]");
        first.deliver(
                new RefusedEncoder(),
                refused -> refused.firstSequence(12).count(1).reason(RefusalReason.RATE_LIMITED));
        advanceTime(1);
        first.close();

        ScriptedLink second = answerLogin(LoginStatus.ACCEPTED, 11);
        assertThat(second.address).isNotEqualTo(first.address);
        assertThat(takeRequests(second)).containsExactly("11 confirmed=10 [101]", "13 confirmed=10 [103]");
        deliverResult(second, 11);
        deliverResult(second, 13);

        assertThat(results.get(0).join().sequence()).isEqualTo(11);
        assertThat(results.get(1).exceptionNow()).hasMessageContaining("RATE_LIMITED");
        assertThat(results.get(2).join().sequence()).isEqualTo(13);
        assertThat(session.getSession().getPendingCount()).isZero();
    }

    @Test
    void reportsUnreadRequestAsUnknownAndStillReplacesSilentGateway() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 10);
        var result = submitCancels(101).getFirst();

        advanceTime(850);
        assertThat(result).isNotDone();
        advanceTime(100);
        assertThat(result.exceptionNow()).isInstanceOf(ExchangeException.OutcomeUnknown.class);
        assertThat(link.isOpen()).isTrue();
        advanceTime(1_200);
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void spreadsTheSessionsOfAFailedGatewayOverAllOthers() {
        List<InetSocketAddress> gateways = Stream.of("w", "x", "y", "z")
                .map(host -> InetSocketAddress.createUnresolved(host, 1))
                .toList();
        int sessionCount = 60;
        network.links.clear();
        for (int slot = 0; slot < sessionCount; slot++) {
            new AsyncSession(
                    group,
                    SessionOptions.createDefault(gateways, new ApiKey(100 + slot, "secret")),
                    new SessionListener() {});
        }
        List<ScriptedLink> firstLinks = List.copyOf(network.links);
        assertThat(firstLinks).hasSize(sessionCount).allMatch(link -> link.address.equals(gateways.getFirst()));
        network.links.clear();
        firstLinks.forEach(ScriptedLink::close);
        advanceTime(1);

        assertThat(network.links).extracting(link -> link.address).hasSameElementsAs(gateways.subList(1, 4));
    }

    @Test
    void refusesOnlyWhatItNeverSent() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        var sent = submitCancels(1).getFirst();
        first.close();
        advanceTime(1);
        var unsent = submitCancels(2).getFirst();
        advanceTime(1_000);

        assertThat(unsent.exceptionNow()).isInstanceOf(ExchangeException.Refused.class);
        var unknown = (ExchangeException.OutcomeUnknown) sent.exceptionNow();
        ScriptedLink second = answerLogin(LoginStatus.ACCEPTED, 1);
        assertThat(takeRequests(second)).containsExactly("1 confirmed=0 [1]");
        deliverResult(second, 1);
        assertThat(unknown.getFinalOutcome().join().isOk()).isTrue();
    }

    @Test
    void staysInsideTheWindowAndKeepsBatchesWhole() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        submitCancels(1, 2, 3);
        submitCancels(4, 5);
        assertThat(takeRequests(link)).containsExactly("1 confirmed=0 [1, 2, 3]");

        deliverResult(link, 1);
        assertThat(takeRequests(link)).containsExactly("4 confirmed=1 [4, 5]");
    }

    @Test
    void refusesWithQueueFullBeyondTheMaximumOfPendingRequests() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        var commands = new Commands();
        for (int count = 0; count < 1 << 18; count++) {
            assertThat(session.getSession().submit(commands.cancelOrder(1))).isPositive();
        }

        assertThat(submitCancels(1).getFirst().exceptionNow()).hasMessage("refused: QUEUE_FULL");
        deliverResult(link, 1);
        assertThat(submitCancels(1).getFirst()).isNotDone();
    }

    @Test
    void stopsWhenAnotherClientTookItsSlot() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        var sent = submitCancels(1).getFirst();
        first.close();
        answerLogin(LoginStatus.STALE_CONNECTION, 0);

        assertThat(notifications).containsExactly("another client logged in with keyId=7 slot=0");
        assertThat(sent.exceptionNow()).isInstanceOf(ExchangeException.OutcomeUnknown.class);
        advanceTime(5_000);
        assertThat(network.links).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesDrainingOrBusyGatewayOnlyAfterTheNextLogin(boolean isDraining) {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        first.deliver(isDraining ? new DrainingEncoder() : new RebalanceEncoder(), _ -> {});
        advanceTime(1);
        submitCancels(1);
        assertThat(takeRequests(first)).hasSize(1);
        assertThat(first.isOpen()).isTrue();

        ScriptedLink second = answerLogin(LoginStatus.ACCEPTED, 0);
        assertThat(first.isOpen()).isFalse();
        assertThat(takeRequests(second)).containsExactly("1 confirmed=0 [1]");
    }

    @Test
    void leavesGatewayThatSendsOnlyHeartbeats() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        advanceTime(4_000);
        submitCancels(1);
        advanceTime(1_900);
        first.deliver(new HeartbeatEncoder(), _ -> {});
        assertThat(first.isOpen()).isTrue();
        advanceTime(200);
        assertThat(first.isOpen()).isFalse();
    }

    @Test
    void resumesStreamFromTheNextSequenceAndReportsUnmarkedGap() {
        answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        acceptSubscription(first);
        deliverBookEvent(first, 41, BookAction.ADD, 1, 100, 5);
        first.close();

        ScriptedLink second = answerLogin(LoginStatus.ACCEPTED, 0);
        assertThat(acceptSubscription(second)).isEqualTo(42);
        deliverBookEvent(second, 42, BookAction.ADD, 2, 100, 5);
        assertThat(notifications).isEmpty();
        deliverBookEvent(second, 44, BookAction.ADD, 3, 100, 5);
        assertThat(notifications).containsExactly("gap isMarked=false");
    }

    @Test
    void takesMarketStreamsOnASecondConnectionThatEndsWithTheSession() {
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        session.getSession().subscribe(FeedKind.MARKET, 4, 0);
        ScriptedLink feedLink = answerLogin(LoginStatus.ACCEPTED, 0);

        assertThat(network.links).containsExactly(orderLink, feedLink);
        assertThat(orderLink.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(feedLink.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(2);
        session.close();
        advanceTime(1_000);
        assertThat(network.links).hasSize(2).noneMatch(ScriptedLink::isOpen);
    }

    @Test
    void marketStreamsLeaveAFrozenGatewayWithTheRequests() {
        answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribe(FeedKind.MARKET, 3, 7);
        ScriptedLink frozenFeedLink = answerLogin(LoginStatus.ACCEPTED, 0);
        submitCancels(1);
        advanceTime(2_100);
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        ScriptedLink feedLink = answerLogin(LoginStatus.ACCEPTED, 0);

        assertThat(feedLink.address).isEqualTo(orderLink.address).isNotEqualTo(frozenFeedLink.address);
        assertThat(frozenFeedLink.isOpen()).isFalse();
        assertThat(acceptSubscription(feedLink)).isEqualTo(7);
    }

    @Test
    void marketDataLeavesTheFirstMarketDataSlotsToPrograms() {
        answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        advanceTime(1);
        ScriptedLink link = network.links.getLast();
        link.deliver(new HelloEncoder(), _ -> {});
        advanceTime(1);

        LoginDecoder login = Messages.wrapDecoder(
                new LoginDecoder(), link.takeFrames(LoginDecoder.TEMPLATE_ID).getFirst(), 0);

        assertThat(login.slot()).isEqualTo(65_535);
    }

    @Test
    void tradesOnWhenTheMarketDataLoginFails() {
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        answerLogin(LoginStatus.WRONG_SLOT, 0);
        submitCancels(1);

        assertThat(notifications).containsExactly("rejected marketId=3");
        assertThat(takeRequests(orderLink)).containsExactly("1 confirmed=0 [1]");
    }

    @Test
    void buildsBookFromPagesReadWhileItChanges() {
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        List<Depth> depths = new ArrayList<>();
        session.watchBook(3, book -> depths.add(book.getDepth(5)));
        deliverPage(orderLink, 10, 1, 100, new byte[] {1});
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        assertThat(acceptSubscription(link)).isEqualTo(11);
        deliverBookEvent(link, 11, BookAction.REDUCE, 1, 100, 2);
        deliverPage(link, 12, 1, 99, new byte[0]);
        assertThat(depths).isEmpty();

        deliverBookEvent(link, 12, BookAction.ADD, 1, 99, 5);
        assertThat(depths).containsExactly(new Depth(3, 12, List.of(new Depth.Level(99, 5)), List.of()));
    }

    @Test
    void deliversAnEventToTheOtherConsumersIfABookCallbackThrows() {
        ScriptedLink link = startWatch(new ArrayList<>());
        session.watchBook(3, book -> {
            if (book.getSequence() == 11) {
                throw new IllegalStateException("the callback failed at sequence=11");
            }
        });
        List<Long> bookSequences = new ArrayList<>();
        session.watchBook(3, book -> bookSequences.add(book.getSequence()));
        deliverBookEvent(link, 11, BookAction.REDUCE, 1, 100, 2);

        assertThat(eventSequences).containsExactly(11L);
        assertThat(bookSequences).containsExactly(10L, 11L);
    }

    @Test
    void keepsEveryCommandThroughRandomLosses() {
        var random = new SplittableRandom(20270106);
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        long nextSequence = 1;
        for (int step = 0; step < 2_000; step++) {
            if (random.nextInt(3) > 0) {
                submitCancels(nextSequence++);
            }
            if (random.nextInt(4) == 0) {
                link.close();
                link = answerLogin(LoginStatus.ACCEPTED, 0);
                for (String request : takeRequests(link)) {
                    long sequence = Long.parseLong(request.substring(0, request.indexOf(' ')));
                    assertThat(request).endsWith("[" + sequence + "]");
                    if (random.nextInt(4) > 0) {
                        deliverResult(link, sequence);
                    }
                }
            }
        }
        assertThat(session.getSession().getResentCount()).isGreaterThan(500);
    }

    @Test
    void waitsBeforeRepeatingARefusedPage() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        session.watchBook(3, _ -> {});
        advanceTime(1);
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).hasSize(1);

        link.deliver(new ReadRefusedEncoder(), refused -> refused.readId(1).reason(RefusalReason.RATE_LIMITED));

        advanceTime(40);
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).isEmpty();
        advanceTime(20);
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void keepsTheConnectionOpenUntilTheGatewayHasReadTheLogout() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        link.isLogoutAnswered = false;
        submitCancels(1, 2, 3);
        session.close();
        for (int sequence = 1; sequence <= 3; sequence++) {
            advanceTime(1_500);
            deliverResult(link, sequence);
        }
        assertThat(link.takeFrames(LogoutDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(link.isOpen()).isTrue();

        link.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.LOGGED_OUT).message(""));
        advanceTime(1);
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void stopsAwaitingTheLogoutAtASilentGateway() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        link.isLogoutAnswered = false;
        session.close();
        advanceTime(1_900);
        assertThat(link.isOpen()).isTrue();
        link.deliver(new HeartbeatEncoder(), _ -> {});
        advanceTime(200);
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void logsOutOfALoginThatIsInFlightAtTheClose() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        first.deliver(new RebalanceEncoder(), _ -> {});
        advanceTime(1);
        ScriptedLink second = network.links.getLast();
        second.deliver(new HelloEncoder(), _ -> {});
        advanceTime(1);
        session.close();
        advanceTime(1);
        assertThat(second.takeFrames(LogoutDecoder.TEMPLATE_ID)).isEmpty();

        second.deliver(new LoginReplyEncoder(), reply -> reply.status(LoginStatus.ACCEPTED));
        advanceTime(1);
        assertThat(second.takeFrames(LogoutDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(network.links).hasSize(2).noneMatch(ScriptedLink::isOpen);
    }

    @Test
    void logsInAgainAtTheSameGatewayWhenAnAbandonedLoginTookTheSession() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        first.deliver(
                new ClosingEncoder(),
                closing -> closing.reason(CloseReason.SUPERSEDED).message(""));
        advanceTime(1);
        assertThat(network.links).extracting(link -> link.address).containsExactly(first.address, first.address);
    }

    @Test
    void keepsAGatewayThatAnswersHeartbeatsWhileAReadIsSlow() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        var read = session.readAccount();
        advanceTime(1);
        link.takeFrames(ReadDecoder.TEMPLATE_ID);
        for (int step = 0; step < 50; step++) {
            advanceTime(100);
            link.answerHeartbeats();
        }
        assertThat(link.isOpen()).isTrue();
        assertThat(read).isNotDone();
        advanceTime(2_200);
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void refusesAReadThatOutlivesSeveralConnections() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        var read = session.readAccount();
        for (int count = 0; count < 8; count++) {
            link.close();
            link = answerLogin(LoginStatus.ACCEPTED, 0);
            advanceTime(1_000);
        }
        assertThat(read).isCompletedExceptionally();
        assertThat(read.exceptionNow()).hasMessage("refused: OVERLOADED");
    }

    @Test
    void subscribeBesideAWatchedBookKeepsTheStreamPosition() {
        List<Long> sequences = new ArrayList<>();
        ScriptedLink link = startWatch(sequences);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        deliverBookEvent(link, 11, BookAction.ADD, 2, 100, 5);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(sequences).containsExactly(10L, 11L);
    }

    @Test
    void secondWatchOfABookServesBothCallbacks() {
        List<Long> firstSequences = new ArrayList<>();
        List<Long> secondSequences = new ArrayList<>();
        ScriptedLink link = startWatch(firstSequences);
        session.watchBook(3, book -> secondSequences.add(book.getSequence()));
        deliverBookEvent(link, 11, BookAction.ADD, 2, 100, 5);

        assertThat(firstSequences).containsExactly(10L, 11L);
        assertThat(secondSequences).containsExactly(10L, 11L);
    }

    @ParameterizedTest(name = "isWatchFirst={0}")
    @ValueSource(booleans = {true, false})
    void watchedBookJoinsASubscriptionWithoutReplacingIt(boolean isWatchFirst) {
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        List<Depth> depths = new ArrayList<>();
        if (isWatchFirst) {
            session.watchBook(3, book -> depths.add(book.getDepth(5)));
        }
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        if (isWatchFirst) {
            // This page precedes the start of the subscription, so the events after it may be missing.
            deliverPage(orderLink, 5, 9, 90, new byte[0]);
        } else {
            session.watchBook(3, book -> depths.add(book.getDepth(5)));
        }
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(acceptSubscription(link)).isZero();
        deliverBookEvent(link, 9, BookAction.ADD, 7, 101, 5);
        deliverBookEvent(link, 10, BookAction.REMOVE, 7, 101, 0);
        deliverBookEvent(link, 11, BookAction.REDUCE, 1, 100, 2);
        deliverPage(link, 10, 1, 100, new byte[0]);

        assertThat(depths).containsExactly(new Depth(3, 11, List.of(new Depth.Level(100, 2)), List.of()));
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(link.takeFrames(UnsubscribeDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void readsOneSnapshotAfterAGapAndKeepsTheSubscription() {
        List<Long> sequences = new ArrayList<>();
        ScriptedLink link = startWatch(sequences);
        link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.MARKET).marketId(3).status(SubscriptionStatus.GAP));
        deliverPage(link, 20, 1, 100, new byte[0]);
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();

        // The stream's operator lags behind the page.
        deliverBookEvent(link, 20, BookAction.ADD, 1, 100, 5);
        deliverBookEvent(link, 21, BookAction.ADD, 2, 100, 5);
        assertThat(sequences).containsExactly(10L, 20L, 21L);
    }

    @Test
    void unsubscribeDiscardsTheWatchedBookAndItsCallbacks() {
        List<Long> firstSequences = new ArrayList<>();
        List<Long> secondSequences = new ArrayList<>();
        ScriptedLink link = startWatch(firstSequences);
        session.getSession().unsubscribe(FeedKind.MARKET, 3);
        session.getSession().subscribe(FeedKind.MARKET, 3, 0);
        session.watchBook(3, book -> secondSequences.add(book.getSequence()));
        assertThat(secondSequences).isEmpty();

        acceptSubscription(link);
        deliverPage(link, 20, 1, 100, new byte[0]);
        deliverBookEvent(link, 21, BookAction.ADD, 2, 100, 5);
        assertThat(firstSequences).containsExactly(10L);
        assertThat(secondSequences).containsExactly(20L, 21L);
    }

    @Test
    void deliversTheDepthOfAReplacingSubscriptionAtTheSameSequence() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribeDepth(3, 1, 20);
        session.getSession().subscribeDepth(3, 2, 20);
        for (int levelCount : new int[] {1, 2}) {
            link.deliver(
                    new SubscriptionReplyEncoder(),
                    reply -> reply.feed(FeedKind.DEPTH).marketId(3));
            link.deliver(new DepthReplyEncoder(), depth -> {
                var bids = depth.sequence(200).marketId(3).bidsCount(levelCount);
                for (int index = 0; index < levelCount; index++) {
                    bids.next().priceTicks(100 - index);
                }
                depth.asksCount(0);
            });
        }
        advanceTime(1);
        assertThat(eventSequences).containsExactly(200L, 200L);
    }

    @Test
    void dropsDepthThatIsOlderThanThatOfThePreviousGateway() {
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        session.getSession().subscribeDepth(3, 5, 20);
        for (long[] sequences : new long[][] {{0, 200}, {195, 200, 201}}) {
            link.deliver(
                    new SubscriptionReplyEncoder(),
                    reply -> reply.feed(FeedKind.DEPTH).marketId(3));
            for (long sequence : sequences) {
                link.deliver(new DepthReplyEncoder(), depth -> {
                    depth.sequence(sequence).marketId(3).bidsCount(0);
                    depth.asksCount(0);
                });
            }
            advanceTime(1);
            link.close();
            link = answerLogin(LoginStatus.ACCEPTED, 0);
        }
        assertThat(eventSequences).containsExactly(0L, 200L, 201L);
    }

    @Test
    void resendsOnAnotherConnectionAfterATruncatedFrame() {
        ScriptedLink first = answerLogin(LoginStatus.ACCEPTED, 0);
        var result = submitCancels(1).getFirst();
        var writer = new MessageWriter();
        int length =
                MessageWriter.getMessageLength(writer.begin(new ResultEncoder()).sequence(1));

        first.deliverBytes(writer.getBuffer(), length - 1);

        ScriptedLink second = answerLogin(LoginStatus.ACCEPTED, 1);
        assertThat(first.isOpen()).isFalse();
        assertThat(session.getLastDisconnectReason()).startsWith("malformed frame");
        assertThat(result).isNotDone();
        assertThat(takeRequests(second)).containsExactly("1 confirmed=0 [1]");
    }

    private void advanceTime(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowMs++;
            group.doWork();
        }
    }

    private ScriptedLink answerLogin(LoginStatus status, long lastSequence) {
        advanceTime(1);
        ScriptedLink link = network.links.getLast();
        link.deliver(new HelloEncoder(), hello -> hello.answersHeartbeats(Flag.YES));
        link.deliver(
                new LoginReplyEncoder(),
                reply -> reply.status(status)
                        .windowSize(WINDOW_SIZE)
                        .lastSequence(lastSequence)
                        .timeMs(nowMs));
        advanceTime(1);
        assertThat(link.takeFrames(LoginDecoder.TEMPLATE_ID)).hasSize(1);
        return link;
    }

    private List<CompletableFuture<CommandResult>> submitCancels(long... orderIds) {
        var commands = new Commands();
        Arrays.stream(orderIds).forEach(commands::cancelOrder);
        var results = session.submit(commands);
        advanceTime(1);
        return results;
    }

    private static List<String> takeRequests(ScriptedLink link) {
        return link.takeFrames(RequestsDecoder.TEMPLATE_ID).stream()
                .map(AsyncSessionTest::describeRequests)
                .toList();
    }

    private static String describeRequests(DirectBuffer frame) {
        RequestsDecoder requests = Messages.wrapDecoder(new RequestsDecoder(), frame, 0);
        var list = new UnsafeBuffer();
        requests.wrapCommands(list);
        List<Long> orderIds = new ArrayList<>();
        for (int offset = 0; offset < list.capacity(); offset = MessageList.getNextItemOffset(list, offset)) {
            orderIds.add(Messages.wrapDecoder(new CancelOrderDecoder(), list, offset + MessageList.LENGTH_BYTES)
                    .orderId());
        }
        return requests.firstSequence() + " confirmed=" + requests.confirmedSequence() + " " + orderIds;
    }

    private void deliverResult(ScriptedLink link, long sequence) {
        link.deliver(new ResultEncoder(), result -> result.sequence(sequence));
        advanceTime(1);
    }

    /** Returns the requested first sequence number. */
    private long acceptSubscription(ScriptedLink link) {
        advanceTime(1);
        long fromSequence = Messages.wrapDecoder(
                        new SubscribeDecoder(),
                        link.takeFrames(SubscribeDecoder.TEMPLATE_ID).getLast(),
                        0)
                .fromSequence();
        link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.MARKET).marketId(3).nextSequence(fromSequence));
        return fromSequence;
    }

    private void deliverBookEvent(
            ScriptedLink link, long sequence, BookAction action, long orderId, long priceTicks, long lots) {
        link.deliver(
                new BookEventEncoder(),
                event -> event.sequence(sequence)
                        .marketId(3)
                        .action(action)
                        .orderId(orderId)
                        .priceTicks(priceTicks)
                        .remainingLots(lots));
        advanceTime(1);
    }

    private void deliverPage(ScriptedLink link, long sequence, long orderId, long priceTicks, byte[] cursor) {
        advanceTime(1);
        long readId = Messages.wrapDecoder(
                        new ReadDecoder(),
                        link.takeFrames(ReadDecoder.TEMPLATE_ID).getLast(),
                        0)
                .readId();
        var writer = new MessageWriter();
        BookReplyEncoder page =
                writer.begin(new BookReplyEncoder()).sequence(sequence).marketId(3);
        page.ordersCount(1)
                .next()
                .orderId(orderId)
                .side(Side.BUY)
                .priceTicks(priceTicks)
                .remainingLots(5)
                .priority(1);
        page.putCursor(cursor, 0, cursor.length);
        link.deliver(
                new ReadReplyEncoder(),
                reply -> reply.readId(readId).putReply(writer.getBuffer(), 0, MessageWriter.getMessageLength(page)));
        advanceTime(1);
    }

    /** Watches market 3 from a page at sequence 10, and returns the market data link. */
    private ScriptedLink startWatch(List<Long> reportedSequences) {
        ScriptedLink orderLink = answerLogin(LoginStatus.ACCEPTED, 0);
        session.watchBook(3, book -> reportedSequences.add(book.getSequence()));
        deliverPage(orderLink, 10, 1, 100, new byte[0]);
        ScriptedLink link = answerLogin(LoginStatus.ACCEPTED, 0);
        assertThat(acceptSubscription(link)).isEqualTo(11);
        advanceTime(1);
        return link;
    }
}
