package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AccountStream;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The account's last event is 6 when the stream starts. The archive has the events from 2 to 6. */
final class AccountStreamTest implements AccountStream.Listener {
    private static final long FIRST_ARCHIVED_SEQUENCE = 2;
    private static final long LAST_SEQUENCE = 6;

    private final SessionFixture fixture = new SessionFixture();
    private final ScriptedLink link = fixture.orderLink;
    private final List<Long> sequences = new ArrayList<>();
    private long failingSequence;

    /** The subscription starts at 5, and lags behind the account. */
    @ParameterizedTest
    @CsvSource({"0, 7, true", "2, 2, true", "5, 5, true", "6, 6, true", "0, 7, false", "2, 2, false"})
    void leavesASubscriptionOfTheSessionUnchanged(long fromSequence, long firstSequence, boolean hasStarted) {
        fixture.session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
        if (hasStarted) {
            startFeed(SubscriptionStatus.ACTIVE, 5);
        }

        startStream(fromSequence);
        if (!hasStarted) {
            startFeed(SubscriptionStatus.ACTIVE, 5);
        }
        deliverEvents(5, 8);

        assertThat(link.takeFrames(SubscribeDecoder.TEMPLATE_ID)).hasSize(1);
        assertThat(fixture.notifications)
                .filteredOn(notification -> !notification.equals("accepted"))
                .containsExactly("event 5", "event 6", "event 7", "event 8");
        assertThat(sequences)
                .isEqualTo(LongStream.rangeClosed(firstSequence, 8).boxed().toList());
    }

    /** The listener fails for a missing, an archived or a live event. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 6, 7})
    void continuesAfterAnExceptionOfTheListener(long sequence) {
        failingSequence = sequence;

        startStream(1);
        startFeed(SubscriptionStatus.GAP, 7);
        deliverEvents(7, 8);

        assertThat(sequences).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
        assertThat(fixture.notifications).endsWith("event 7", "event 8");
    }

    @Override
    public void onEvent(AccountEvent event) {
        recordSequence(event.sequence());
    }

    @Override
    public void onMissingEvents(long firstSequence, long lastSequence) {
        assertThat(List.of(firstSequence, lastSequence)).containsOnly(1L);
        recordSequence(firstSequence);
    }

    private void recordSequence(long sequence) {
        sequences.add(sequence);
        if (sequence == failingSequence) {
            throw new IllegalStateException("the listener fails at sequence=" + sequence);
        }
    }

    private void startStream(long fromSequence) {
        var start = AccountStream.startStream(fixture.session, fromSequence, this);
        answerReads();
        assertThat(start).isCompleted();
    }

    private void startFeed(SubscriptionStatus status, long nextSequence) {
        link.deliver(
                new SubscriptionReplyEncoder(),
                reply -> reply.feed(FeedKind.ACCOUNT).status(status).nextSequence(nextSequence));
        answerReads();
    }

    private void deliverEvents(long firstSequence, long lastSequence) {
        LongStream.rangeClosed(firstSequence, lastSequence)
                .forEach(sequence -> link.deliver(new BalanceEventEncoder(), event -> event.sequence(sequence)));
        answerReads();
    }

    private void answerReads() {
        for (int round = 0; round < 10; round++) {
            fixture.advanceTime(2);
            for (DirectBuffer frame : link.takeFrames(ReadDecoder.TEMPLATE_ID)) {
                ReadDecoder read = Messages.wrapDecoder(new ReadDecoder(), frame, 0);
                var writer = new MessageWriter();
                int length = MessageWriter.getMessageLength(
                        answerQuery(frame, read.limit() + ReadDecoder.queryHeaderLength(), writer));
                link.deliver(
                        new ReadReplyEncoder(),
                        reply -> reply.readId(read.readId()).putReply(writer.getBuffer(), 0, length));
            }
        }
    }

    private static MessageEncoderFlyweight answerQuery(DirectBuffer frame, int offset, MessageWriter writer) {
        if (Messages.getTemplateId(frame, offset) != HistoryQueryDecoder.TEMPLATE_ID) {
            AccountReplyEncoder account =
                    writer.begin(new AccountReplyEncoder()).sequence(LAST_SEQUENCE);
            account.positionsCount(0);
            account.marginsCount(0);
            return account;
        }
        long fromId =
                Messages.wrapDecoder(new HistoryQueryDecoder(), frame, offset).fromId();
        var rows = new MessageListWriter();
        LongStream.rangeClosed(Math.max(FIRST_ARCHIVED_SEQUENCE, fromId), LAST_SEQUENCE)
                .forEach(sequence -> {
                    var rowWriter = new MessageWriter();
                    int length = MessageWriter.getMessageLength(
                            rowWriter.begin(new BalanceEventEncoder()).sequence(sequence));
                    rows.append(rowWriter.getBuffer(), 0, length);
                });
        HistoryReplyEncoder reply = writer.begin(new HistoryReplyEncoder());
        reply.gapsCount(0);
        return reply.putRows(rows.getBuffer(), 0, rows.getLength());
    }
}
