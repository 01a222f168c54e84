package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An {@code ACCOUNT} replay on the trading connection, to a listener that takes 10 s for it. */
final class SlowListenerTest {
    private static final int EVENT_COUNT = 10_000;

    private final SessionFixture fixture = new SessionFixture();
    private final ExchangeSession session = fixture.session.getSession();
    private final ScriptedLink link = fixture.orderLink;

    @BeforeEach
    void startReplay() {
        session.subscribe(FeedKind.ACCOUNT, 0, 1);
        deliverReply(link, SubscriptionStatus.ACTIVE, 1);
        fixture.advanceTime(1);
        fixture.notifications.clear();
        fixture.eventDurationMs = 1;
        fixture.network.maxEventsPerPoll = 500;
        deliverEvents(link, 1, EVENT_COUNT);
    }

    @Test
    void resultOvertakesTheReplayAndTheGatewayIsKept() {
        CompletableFuture<CommandResult> outcome = submitCancel();
        link.deliver(new ResultEncoder(), result -> result.sequence(1));
        fixture.advanceTime(220);
        assertThat(outcome).isCompleted();

        fixture.advanceTime(12_000);
        assertThat(fixture.disconnectReasons).isEmpty();
        assertThat(fixture.notifications).isEqualTo(listEvents(1, EVENT_COUNT));
    }

    @Test
    void heartbeatBehindTheReplayDoesNotLowerTheLogTime() {
        link.deliver(new HeartbeatEncoder(), heartbeat -> heartbeat.timeMs(fixture.getNowMs()));
        fixture.advanceTime(12_000);

        assertThat(session.getLogTimeMs() - fixture.getNowMs()).isBetween(-100L, 0L);
    }

    @Test
    void gapNoticeKeepsItsPositionAmongTheEvents() {
        deliverReply(link, SubscriptionStatus.GAP, 20_000);
        deliverEvents(link, 20_000, 20_001);
        fixture.advanceTime(12_000);

        List<String> expected = new ArrayList<>(listEvents(1, EVENT_COUNT));
        expected.addAll(List.of("gap isMarked=true", "event 20000", "event 20001"));
        assertThat(fixture.notifications).isEqualTo(expected);
    }

    @Test
    void newConnectionResumesAfterTheLastEventThatTheListenerGot() {
        fixture.advanceTime(500);
        link.close();
        ScriptedLink nextLink = fixture.answerLogin(LoginStatus.ACCEPTED);
        long fromSequence = Messages.wrapDecoder(
                        new SubscribeDecoder(),
                        nextLink.takeFrames(SubscribeDecoder.TEMPLATE_ID).getFirst(),
                        0)
                .fromSequence();
        deliverReply(nextLink, SubscriptionStatus.ACTIVE, fromSequence);
        deliverEvents(nextLink, fromSequence, EVENT_COUNT);
        fixture.advanceTime(12_000);

        assertThat(fromSequence).isBetween(2L, 1_000L);
        assertThat(fixture.notifications.remove("accepted")).isTrue();
        assertThat(fixture.notifications).isEqualTo(listEvents(1, EVENT_COUNT));
    }

    @Test
    void deliversNoEventAfterTheClose() {
        fixture.advanceTime(500);
        fixture.session.close();
        int eventCount = fixture.notifications.size();
        fixture.advanceTime(12_000);

        assertThat(fixture.notifications).hasSize(eventCount);
    }

    /** Events arrive at 700 a second, so the listener needs 70% of the thread, whose duty cycles are long. */
    @ParameterizedTest
    @ValueSource(ints = {20, 50, 200})
    void keepsUpBesideOtherWorkOfTheThread(int workMs) {
        fixture.advanceTime(12_000);
        long startMs = fixture.getNowMs();
        long lastSequence = EVENT_COUNT;
        fixture.network.maxEventsPerPoll = Integer.MAX_VALUE;
        while (fixture.getNowMs() - startMs < 30_000) {
            fixture.pauseThread(workMs);
            long dueSequence = EVENT_COUNT + (fixture.getNowMs() - startMs) * 7 / 10;
            deliverEvents(link, lastSequence + 1, dueSequence);
            lastSequence = dueSequence;
            fixture.advanceTime(1);
        }

        assertThat(fixture.notifications.size()).isEqualTo(lastSequence);
    }

    /** Such a gateway may not hear the client. */
    @Test
    void leavesAGatewayThatSendsEventsAndNoReply() {
        var _ = submitCancel();
        for (int index = 1; index <= 25; index++) {
            deliverEvents(link, EVENT_COUNT + index, EVENT_COUNT + index);
            fixture.advanceTime(100);
        }

        assertThat(fixture.disconnectReasons).singleElement().asString().matches("the gateway was silent for 2... ms");
    }

    @Test
    void readsNoFasterThanTheListenerOnceTheBacklogIsFull() {
        int frameCount = 100;
        deliverLargeEvents(frameCount);
        CompletableFuture<Integer> countAtResult = submitCancel().handle((_, _) -> fixture.notifications.size());
        link.deliver(new ResultEncoder(), result -> result.sequence(1));
        fixture.advanceTime(12_000);

        assertThat(countAtResult.resultNow()).isGreaterThanOrEqualTo(EVENT_COUNT + frameCount - 64);
        assertThat(fixture.notifications).isEqualTo(listEvents(1, EVENT_COUNT + frameCount));
    }

    /** A full backlog would make results wait in the socket. */
    @Test
    void pausesTheFeedBeforeTheBacklogIsFullAndResumesAfterItsLastEvent() {
        int lastSequence = EVENT_COUNT + 40;
        link.takeFrames(SubscribeDecoder.TEMPLATE_ID);
        deliverLargeEvents(40);
        fixture.advanceTime(1_000);
        assertThat(link.takeFrames(UnsubscribeDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();

        fixture.advanceTime(12_000);
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID))
                .map(frame ->
                        Messages.wrapDecoder(new SubscribeDecoder(), frame, 0).fromSequence())
                .containsExactly(lastSequence + 1L);
        // This event was in flight at the pause, and the resumed subscription repeats it.
        deliverEvents(link, lastSequence + 1, lastSequence + 1);
        deliverReply(link, SubscriptionStatus.ACTIVE, lastSequence + 1);
        deliverEvents(link, lastSequence + 1, lastSequence + 2);
        fixture.advanceTime(100);

        assertThat(fixture.disconnectReasons).isEmpty();
        assertThat(fixture.notifications.remove("accepted")).isTrue();
        assertThat(fixture.notifications).isEqualTo(listEvents(1, lastSequence + 2));
    }

    @Test
    void resumesNoPausedFeedAfterAnUnsubscribe() {
        link.takeFrames(SubscribeDecoder.TEMPLATE_ID);
        deliverLargeEvents(40);
        fixture.advanceTime(1_000);
        session.unsubscribe(FeedKind.ACCOUNT, 0);
        fixture.advanceTime(12_000);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();
    }

    /** Delivers events of 1 MiB each, which follow the replay. */
    private void deliverLargeEvents(int frameCount) {
        int frameBytes = 1 << 20;
        for (int index = 1; index <= frameCount; index++) {
            var frame = new UnsafeBuffer(new byte[frameBytes]);
            MessageWriter.beginMessage(new BalanceEventEncoder(), frame, 0).sequence(EVENT_COUNT + index);
            link.deliverBytes(frame, frameBytes);
        }
    }

    private CompletableFuture<CommandResult> submitCancel() {
        return fixture.session.submit(new Commands().cancelOrder(1)).getFirst();
    }

    private static void deliverReply(ScriptedLink target, SubscriptionStatus status, long nextSequence) {
        target.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.ACCOUNT).status(status).nextSequence(nextSequence));
    }

    private static void deliverEvents(ScriptedLink target, long firstSequence, long lastSequence) {
        LongStream.rangeClosed(firstSequence, lastSequence)
                .forEach(sequence -> target.deliver(new BalanceEventEncoder(), event -> event.sequence(sequence)));
    }

    private static List<String> listEvents(long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> "event " + sequence)
                .toList();
    }
}
