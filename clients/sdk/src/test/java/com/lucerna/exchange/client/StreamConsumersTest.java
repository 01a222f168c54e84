package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AccountStream;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.BookReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

/** Account streams and book callbacks that share a subscription, or lose it. */
final class StreamConsumersTest {
    private static final int RESUBSCRIBE_DELAY_MS = 1_000;

    private static final class StreamRecorder implements AccountStream.Listener {
        final List<String> calls = new ArrayList<>();

        @Override
        public void onEvent(AccountEvent event) {
            calls.add("event " + event.sequence());
        }

        @Override
        public void onMissingEvents(long firstSequence, long lastSequence) {
            calls.add("missing");
        }

        @Override
        public void onDelay(Throwable cause) {
            calls.add(cause.getClass().getSimpleName());
        }
    }

    private final SessionFixture fixture = new SessionFixture();
    private final ExchangeSession session = fixture.session.getSession();
    private final MessageWriter writer = new MessageWriter();
    private ScriptedLink link = fixture.orderLink;

    @Test
    void deliversEventsToEveryAccountStream() {
        StreamRecorder first = startStream(6);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);

        StreamRecorder second = startStream(7);
        deliverEvent(8);

        assertThat(first.calls).containsExactly("event 7", "event 8");
        assertThat(second.calls).containsExactly("event 8");
    }

    @Test
    void startsALiveStreamWithoutAnArchiveWhenTheFeedIsAheadOfTheAccountReply() {
        startStream(6);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);
        deliverEvent(8);

        StreamRecorder second = startStream(7);
        deliverEvent(9);

        assertThat(second.calls).containsExactly("event 9");
        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void doesNotResumeAnUnsubscribedStreamWithALaterOne() {
        StreamRecorder first = startStream(6);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        session.unsubscribe(FeedKind.ACCOUNT, 0);

        StreamRecorder second = startStream(6);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);

        assertThat(first.calls).isEmpty();
        assertThat(second.calls).containsExactly("event 7");
    }

    @Test
    void repeatsARejectedSubscription() {
        StreamRecorder stream = startStream(6);

        rejectSubscribe(7);
        rejectSubscribe(7);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);

        assertThat(stream.calls).containsExactly("QueryRejected", "QueryRejected", "event 7");
    }

    @Test
    void resumesEveryStreamAfterARejectionAtTheNextGateway() {
        List<StreamRecorder> streams = List.of(startStream(6), startStream(6));
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);

        session.connect();
        link = fixture.answerLogin(LoginStatus.ACCEPTED);
        rejectSubscribe(8);
        answerSubscribe(8, SubscriptionStatus.ACTIVE);
        deliverEvent(8);

        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.calls).containsExactly("event 7", "QueryRejected", "event 8"));
    }

    @Test
    void keepsARejectedStreamWhenAnotherOneStarts() {
        StreamRecorder first = startStream(6);
        answerSubscribe(7, SubscriptionStatus.REJECTED);

        StreamRecorder second = startStream(6);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        fixture.advanceTime(RESUBSCRIBE_DELAY_MS);
        deliverEvent(7);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(first.calls).containsExactly("QueryRejected", "event 7");
        assertThat(second.calls).containsExactly("event 7");
    }

    @Test
    void delaysARejectedStreamWhileTheSessionHasTheFillsFeed() {
        StreamRecorder stream = startStream(6);
        answerSubscribe(7, SubscriptionStatus.REJECTED);

        session.subscribe(FeedKind.FILLS, 0, 0);
        fixture.advanceTime(RESUBSCRIBE_DELAY_MS);
        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(1);
        session.unsubscribe(FeedKind.FILLS, 0);
        fixture.advanceTime(RESUBSCRIBE_DELAY_MS);
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        deliverEvent(7);

        assertThat(stream.calls).containsExactly("QueryRejected", "IllegalStateException", "event 7");
    }

    @Test
    void doesNotPropagateTheExceptionOfACallbackForACompleteBook() {
        List<Long> sequences = new ArrayList<>();
        fixture.session.watchBook(1, book -> sequences.add(book.getSequence()));
        BookReplyEncoder page = writer.begin(new BookReplyEncoder()).marketId(1).sequence(5);
        page.ordersCount(0);
        answerRead(page.putCursor(new byte[0], 0, 0));

        fixture.session.watchBook(1, book -> {
            sequences.add(book.getSequence());
            throw new IllegalStateException("the callback fails");
        });

        assertThat(sequences).containsExactly(5L, 5L);
    }

    @Test
    void refusesToWatchABookOnceTheSessionHasFailed() {
        List<Throwable> errors = new ArrayList<>();
        fixture.session.watchBook(
                1, _ -> {}, () -> errors.add(catchThrowable(() -> fixture.session.watchBook(1, _ -> {}))));

        session.connect();
        fixture.answerLogin(LoginStatus.UNKNOWN_KEY);

        assertThat(errors).singleElement().isInstanceOf(ExchangeException.Refused.class);
    }

    @Test
    void keepsASubscriptionWhenTheBookOfItsUnlistedMarketFails() {
        session.subscribe(FeedKind.MARKET, 9, 0);
        link = fixture.answerLogin(LoginStatus.ACCEPTED);
        link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.MARKET)
                        .marketId(9)
                        .status(SubscriptionStatus.ACTIVE)
                        .nextSequence(1));
        fixture.advanceTime(1);
        fixture.session.watchBook(9, _ -> {}, () -> fixture.notifications.add("book failed"));

        answerRead(writer.begin(new QueryErrorEncoder()).code(ResultCode.UNKNOWN_MARKET));

        assertThat(fixture.notifications).containsExactly("accepted", "book failed");
        assertThat(session.isSubscribed(FeedKind.MARKET, 9)).isTrue();
    }

    @Test
    void endsARejectedStreamAtUnsubscribe() {
        startStream(6);
        answerSubscribe(7, SubscriptionStatus.REJECTED);

        session.unsubscribe(FeedKind.ACCOUNT, 0);
        fixture.advanceTime(2 * RESUBSCRIBE_DELAY_MS);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID))
                .as("subscriptions after unsubscribe")
                .isEmpty();
    }

    @Test
    void endsTheRecoveryOfAStreamAtUnsubscribe() {
        StreamRecorder stream = startStream(6);
        answerSubscribe(7, SubscriptionStatus.GAP);

        session.unsubscribe(FeedKind.ACCOUNT, 0);
        AccountReplyEncoder account = writer.begin(new AccountReplyEncoder()).sequence(8);
        account.positionsCount(0);
        account.marginsCount(0);
        answerRead(account);
        fixture.advanceTime(RESUBSCRIBE_DELAY_MS);

        assertThat(link.takeFrames(ReadDecoder.TEMPLATE_ID))
                .as("archive reads after unsubscribe")
                .isEmpty();
        assertThat(stream.calls).isEmpty();
    }

    @Test
    void runsTimersInADutyCycleWhoseListenerThrows() {
        List<String> calls = new ArrayList<>();
        fixture.session.addAccountListener(
                new SessionListener() {
                    @Override
                    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
                        throw new IllegalStateException("the listener fails");
                    }
                },
                () -> session.subscribe(FeedKind.ACCOUNT, 0, 7));
        answerSubscribe(7, SubscriptionStatus.ACTIVE);
        fixture.session.scheduleTask(1, () -> calls.add("task"));

        assertThatThrownBy(() -> deliverEvent(7)).hasMessage("the listener fails");

        assertThat(calls).containsExactly("task");
    }

    /** Starts a stream at the event after {@code lastSequence}. */
    private StreamRecorder startStream(long lastSequence) {
        var recorder = new StreamRecorder();
        var start = AccountStream.startStream(fixture.session, 0, recorder);
        AccountReplyEncoder account = writer.begin(new AccountReplyEncoder()).sequence(lastSequence);
        account.positionsCount(0);
        account.marginsCount(0);
        answerRead(account);
        assertThat(start).isCompleted();
        return recorder;
    }

    private void answerRead(MessageEncoderFlyweight message) {
        int length = MessageWriter.getMessageLength(message);
        long readId = Messages.wrapDecoder(new ReadDecoder(), takeOnlyFrame(ReadDecoder.TEMPLATE_ID), 0)
                .readId();
        link.deliver(new ReadReplyEncoder(), reply -> reply.readId(readId).putReply(writer.getBuffer(), 0, length));
        fixture.advanceTime(1);
    }

    private void rejectSubscribe(long expectedFromSequence) {
        answerSubscribe(expectedFromSequence, SubscriptionStatus.REJECTED);
        fixture.advanceTime(RESUBSCRIBE_DELAY_MS);
    }

    private void answerSubscribe(long expectedFromSequence, SubscriptionStatus status) {
        DirectBuffer frame = takeOnlyFrame(SubscribeDecoder.TEMPLATE_ID);
        assertThat(Messages.wrapDecoder(new SubscribeDecoder(), frame, 0).fromSequence())
                .isEqualTo(expectedFromSequence);
        link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.ACCOUNT).status(status).nextSequence(expectedFromSequence));
        fixture.advanceTime(1);
    }

    private DirectBuffer takeOnlyFrame(int templateId) {
        fixture.advanceTime(1);
        List<DirectBuffer> frames = link.takeFrames(templateId);
        assertThat(frames).as("templateId=%d", templateId).hasSize(1);
        return frames.getFirst();
    }

    private void deliverEvent(long sequence) {
        link.deliver(new BalanceEventEncoder(), event -> event.sequence(sequence));
        fixture.advanceTime(1);
    }
}
