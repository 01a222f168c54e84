package com.lucerna.exchange.operator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.operator.LoopbackNetworks;
import com.lucerna.exchange.operator.execution.FeedQueries;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.CancelOrderEncoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkQueryEncoder;
import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamStartDecoder;
import com.lucerna.exchange.protocol.sbe.StreamSubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.StreamUnsubscribeEncoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FeedAgentTest {
    private static final int MARKET_ID = 1;
    private static final int RECORD_COUNT = 20_000;

    private final Pipeline pipeline = new Pipeline(8192);
    private final FeedQueries queries = new FeedQueries(16);
    private final LoopbackNetworks networks = new LoopbackNetworks();
    private final Network gateway = networks.createNetwork(new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 0));
    private final MessageWriter writer = new MessageWriter();
    private final ServingStatus status =
            ServingStatus.createInitial(1).withValues(1, OperatorRole.FOLLOWER, Admission.ALL, false, 0);
    private final CachedNanoClock clock = new CachedNanoClock();
    private final FeedAgent agent = new FeedAgent(
            LeaderFixture.createSpec(),
            networks.createNetwork(new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0)),
            clock,
            pipeline,
            queries,
            () -> status,
            () -> {},
            new Metrics());
    private long sequence;
    private int templateId;
    private int requestsPerSlot;
    private byte[] gatewayOutput = {};
    private int route = OutputRecord.ROUTE_MARKET;

    @BeforeEach
    void startListening() {
        agent.startListening();
    }

    /** The pipeline is a ring, so a feed agent that only replays would stop the engine. */
    @Test
    void publishesEverySlotBetweenTwoLongReplays() {
        releaseSlots(1, RECORD_COUNT);
        agent.doWork();
        Link link = openLink();
        for (int count = 0; count < 50; count++) {
            sendFrame(link, encodeSubscribe());
        }
        releaseSlots(1_000, 1);

        while (pipeline.peekUnpublished() != null) {
            agent.doWork();
            assertThat(LoopbackNetworks.countUnreadFrames(link)).isEqualTo(49);
        }
        for (int cycle = 0; cycle < 49; cycle++) {
            agent.doWork();
        }
        assertThat(LoopbackNetworks.countUnreadFrames(link)).isZero();
        assertThat(link.isOpen()).isTrue();
    }

    @Test
    void servesReplaysWhileThePipelineIsNeverEmpty() {
        releaseSlots(1, 5_000);
        agent.doWork();
        Link link = openLink();
        for (int count = 0; count < 3; count++) {
            sendFrame(link, encodeSubscribe());
        }
        route = OutputRecord.ROUTE_ACCOUNT;
        releaseSlots(20, RECORD_COUNT);

        for (int cycle = 0; cycle < 15; cycle++) {
            agent.doWork();
        }

        assertThat(pipeline.peekUnpublished()).isNotNull();
        assertThat(LoopbackNetworks.countUnreadFrames(link)).isZero();
    }

    @Test
    void keepsMarketEventsWhileAccountEventsFillTheirHistory() {
        releaseSlots(1, 3);
        route = OutputRecord.ROUTE_ACCOUNT;
        int minStoredBytes = 32;
        while (sequence * minStoredBytes < LeaderFixture.createSpec().settings().feedHistoryBytes()) {
            releaseSlots(1, RECORD_COUNT);
            publishAllSlots();
        }
        var subscriber = new Subscriber();
        sendFrame(openLink(subscriber), encodeSubscribe());
        agent.doWork();
        gateway.poll();

        assertThat(subscriber.hasGap).isFalse();
        assertThat(subscriber.lastSequence).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource(names = {"MARKET", "FILLS"})
    void replaysEveryRecordThatItHoldsInPages(StreamKind kind) {
        templateId = FillEventDecoder.TEMPLATE_ID;
        int recordsPerSlot = 1_000;
        releaseSlots(200, recordsPerSlot);
        publishAllSlots();
        var subscriber = new Subscriber();
        Link link = openLink(subscriber);

        while (subscriber.lastSequence < sequence) {
            long previousSequence = subscriber.lastSequence;
            long cursor = kind == StreamKind.FILLS ? subscriber.claimedPosition : previousSequence;
            sendFrame(
                    link,
                    copyMessage(writer.begin(new StreamSubscribeEncoder()).stream(kind)
                            .key(MARKET_ID)
                            .fromSequence(cursor + 1)
                            .isPage(Flag.YES)));
            agent.doWork();
            agent.doWork();
            gateway.poll();
            assertThat(subscriber.hasGap).isFalse();
            assertThat(subscriber.lastSequence - previousSequence)
                    .isBetween(1L, (long) StreamHistory.CHUNK_RECORD_COUNT + recordsPerSlot);
            assertThat(subscriber.claimedPosition * recordsPerSlot).isEqualTo(subscriber.lastSequence);
        }

        releaseSlots(1, 1);
        publishAllSlots();
        gateway.poll();
        assertThat(subscriber.lastSequence).as("a page starts no subscription").isEqualTo(sequence - 1);
    }

    /** It shares the trading connection, where a long replay would delay every result and heartbeat. */
    @Test
    void answersALongReplayOfAnAccountWithAGap() {
        assertThat(requestFirstAccountPage().hasGap).isTrue();
    }

    @Test
    @ExpectedFailure(bug = "kb23-long-replay", message = "the gap in a held account stream")
    void replaysEveryHeldEventOfAnAccount() {
        assertThat(requestFirstAccountPage().hasGap)
                .as("the gap in a held account stream")
                .isFalse();
    }

    private Subscriber requestFirstAccountPage() {
        route = OutputRecord.ROUTE_ACCOUNT;
        releaseSlots(10, RECORD_COUNT);
        publishAllSlots();
        var subscriber = new Subscriber();
        sendFrame(
                openLink(subscriber),
                copyMessage(writer.begin(new StreamSubscribeEncoder()).stream(StreamKind.ACCOUNT)
                        .key(MARKET_ID)
                        .fromSequence(1)
                        .isPage(Flag.YES)));
        agent.doWork();
        gateway.poll();

        return subscriber;
    }

    @Test
    void marksEventsWithTheLastRevocation() {
        var subscriber = new Subscriber();
        sendFrame(openLink(subscriber), encodeSubscribe());
        agent.doWork();
        for (SessionEndReason reason : List.of(SessionEndReason.KEY_REVOKED, SessionEndReason.SUPERSEDED)) {
            gatewayOutput =
                    copyMessage(writer.begin(new SessionEndedOutputEncoder()).reason(reason));
            releaseSlots(1, 1);
        }
        publishAllSlots();
        gateway.poll();

        assertThat(subscriber.lastSequence).isEqualTo(2);
        assertThat(subscriber.revocationPosition).isEqualTo(1);
    }

    @Test
    void sendsLiveRecordsOnceInEachInterval() {
        var subscriber = new Subscriber();
        sendFrame(openLink(subscriber), encodeSubscribe());
        agent.doWork();

        assertSendInterval(subscriber, FeedAgent.SEND_INTERVAL_NS);
    }

    @Test
    void lengthensTheSendIntervalOnlyWhileTheRateIsHigh() {
        var subscriber = new Subscriber();
        sendFrame(openLink(subscriber), encodeSubscribe());
        agent.doWork();

        measureRate((int) FeedAgent.HIGH_RATE_REQUESTS_PER_SECOND * 2);
        assertSendInterval(subscriber, FeedAgent.HIGH_RATE_SEND_INTERVAL_NS);
        measureRate((int) FeedAgent.HIGH_RATE_REQUESTS_PER_SECOND / 2);
        assertSendInterval(subscriber, FeedAgent.SEND_INTERVAL_NS);
    }

    private void measureRate(int requestsPerSecond) {
        requestsPerSlot = 1_000;
        releaseSlots(requestsPerSecond / requestsPerSlot, 0);
        requestsPerSlot = 0;
        publishAllSlots();
        clock.advance(TimeUnit.SECONDS.toNanos(1));
        agent.doWork();
    }

    private void assertSendInterval(Subscriber subscriber, long expectedIntervalNs) {
        assertThat(agent.getDelayToNextTimerNs()).isEqualTo(Long.MAX_VALUE);
        releaseSlots(1, 1);
        agent.doWork();
        gateway.poll();
        assertThat(subscriber.lastSequence)
                .as("the first record is sent at once")
                .isEqualTo(sequence);

        releaseSlots(2, 1);
        clock.advance(expectedIntervalNs - 1);
        agent.doWork();
        gateway.poll();
        assertThat(subscriber.lastSequence).isEqualTo(sequence - 2);
        assertThat(agent.getDelayToNextTimerNs()).isEqualTo(1);

        clock.advance(1);
        assertThat(agent.getDelayToNextTimerNs()).isZero();
        agent.doWork();
        gateway.poll();
        assertThat(subscriber.lastSequence).isEqualTo(sequence);
    }

    private void publishAllSlots() {
        while (pipeline.peekUnpublished() != null) {
            agent.doWork();
        }
    }

    /** Checks that the records that it gets are numbered consecutively from 1. */
    private static final class Subscriber implements LinkListener {
        long lastSequence;
        long claimedPosition;
        long revocationPosition;
        boolean hasGap;

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == StreamStartDecoder.TEMPLATE_ID) {
                hasGap = Messages.wrapDecoder(new StreamStartDecoder(), buffer, offset)
                                .hasGap()
                        == Flag.YES;
            } else if (templateId == StreamRecordsDecoder.TEMPLATE_ID) {
                var records = Messages.wrapDecoder(new StreamRecordsDecoder(), buffer, offset);
                revocationPosition = records.revocationPosition();
                for (int recordOffset = records.limit() + StreamRecordsDecoder.recordsHeaderLength();
                        recordOffset < offset + length;
                        recordOffset += OutputRecord.getRecordLength(buffer, recordOffset)) {
                    assertThat(OutputRecord.getSequence(buffer, recordOffset)).isEqualTo(++lastSequence);
                }
                claimedPosition = Math.max(claimedPosition, lastSequence == 0 ? 0 : records.position());
            }
        }

        @Override
        public void onClose(Link link, String reason) {}
    }

    @Test
    void survivesMutatedFrames() {
        releaseSlots(10, 1);
        var mutator = new Mutator(1);
        List<byte[]> frames = List.of(
                encodeSubscribe(),
                copyMessage(writer.begin(new StreamUnsubscribeEncoder()).stream(StreamKind.ACCOUNT)),
                copyMessage(writer.begin(new LinkQueryEncoder()).putQuery(new byte[8], 0, 8)));
        int closedCount = 0;
        for (int round = 0; round < 1_000; round++) {
            Link link = openLink();
            sendFrame(link, mutator.mutateBytes(mutator.chooseElement(frames)));
            agent.doWork();
            closedCount += link.isOpen() ? 0 : 1;
            link.close();
        }
        assertThat(closedCount).isBetween(100, 700);
    }

    private byte[] encodeSubscribe() {
        return copyMessage(writer.begin(new StreamSubscribeEncoder()).stream(StreamKind.MARKET)
                .key(MARKET_ID)
                .fromSequence(1));
    }

    private byte[] copyMessage(MessageEncoderFlyweight encoder) {
        byte[] message = new byte[MessageWriter.getMessageLength(encoder)];
        writer.getBuffer().getBytes(0, message);
        return message;
    }

    /** Opens a link whose replies are never read. */
    private Link openLink() {
        return openLink(agent);
    }

    private Link openLink(LinkListener listener) {
        var address = InetSocketAddress.createUnresolved(
                "localhost", LeaderFixture.createSpec().getOwnConfig().feedPort());
        return gateway.connect(address, LinkKind.INTERNAL, listener);
    }

    private static void sendFrame(Link link, byte[] frame) {
        link.send(new UnsafeBuffer(frame), 0, frame.length);
    }

    private byte[] encodeInputs() {
        var commands = new MessageListWriter();
        for (int count = 0; count < requestsPerSlot; count++) {
            commands.end(commands.begin(new CancelOrderEncoder()));
        }
        var inputs = new MessageListWriter();
        inputs.end(inputs.begin(new RequestsInputEncoder()).putCommands(commands.getBuffer(), 0, commands.getLength()));
        byte[] bytes = new byte[inputs.getLength()];
        inputs.getBuffer().getBytes(0, bytes);
        return bytes;
    }

    /** Passes verified slots through the earlier stages of the pipeline. */
    private void releaseSlots(int slotCount, int recordsPerSlot) {
        int messageLength = Messages.HEADER_BYTES + Long.BYTES;
        byte[] inputs = encodeInputs();
        var header = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + inputs.length]);
        header.putBytes(LogEntry.HEADER_BYTES, inputs);
        for (int count = 0; count < slotCount; count++) {
            Slot slot = pipeline.claimSlot(Slot.Kind.ENTRY, 1, 1);
            slot.position = pipeline.getSubmittedCount() + 1;
            LogEntry.putHeader(header, 0, EntryKind.BATCH, 1, slot.position, 0);
            pipeline.putInput(slot, header, 0, header.capacity());
            OutputBuffer output = pipeline.claimOutputBlock();
            int startOffset = output.getLength();
            if (gatewayOutput.length > 0) {
                int offset = output.appendRecord(OutputRecord.ROUTE_GATEWAY, 0, gatewayOutput.length);
                output.getBuffer().putBytes(offset, gatewayOutput);
            }
            for (int index = 0; index < recordsPerSlot; index++) {
                int offset = output.appendRecord(route, MARKET_ID, messageLength);
                output.getBuffer().putByte(offset + MessageHeaderDecoder.templateIdEncodingOffset(), (byte) templateId);
                output.getBuffer().putLong(offset + Messages.HEADER_BYTES, ++sequence);
            }
            slot.setOutput(output, startOffset, output.getLength());
            slot.hasEffect = true;
            slot.isVerified = true;
            pipeline.markSubmitted(slot);
            pipeline.markExecuted(1);
            pipeline.markChained();
            pipeline.markHashed(slot);
            pipeline.markReleased(slot);
        }
    }
}
