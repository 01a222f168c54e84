package com.lucerna.exchange.operator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.operator.execution.FeedQueries;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.state.EntryKind;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.LinkQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamSubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.StreamUnsubscribeEncoder;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

class FeedAgentTest {
    private static final int MARKET_ID = 1;
    private static final int RECORD_COUNT = 20_000;

    private final Pipeline pipeline = new Pipeline(8192);
    private final FeedQueries queries = new FeedQueries(16);
    private final List<GatewayLink> links = new ArrayList<>();
    private final MessageWriter writer = new MessageWriter();
    private final FeedAgent agent = new FeedAgent(
            createSpec(),
            new QueuedNetwork(),
            () -> 0,
            pipeline,
            queries,
            () -> ServingStatus.createInitial(1).withValues(1, OperatorRole.FOLLOWER, Admission.ALL, false, 0),
            () -> {},
            new Metrics());
    private long sequence;

    /** The pipeline is a ring, so a feed agent that only replays would stop the engine. */
    @Test
    void publishesEverySlotBetweenTwoLongReplays() {
        releaseSlots(1, RECORD_COUNT);
        agent.doWork();
        GatewayLink link = openLink();
        for (int count = 0; count < 50; count++) {
            link.unreadFrames.add(encodeSubscribe());
        }
        releaseSlots(1_000, 1);

        while (pipeline.peekUnpublished() != null) {
            agent.doWork();
            assertThat(link.unreadFrames).hasSize(49);
        }
        for (int cycle = 0; cycle < 49; cycle++) {
            agent.doWork();
        }
        assertThat(link.unreadFrames).isEmpty();
        assertThat(link.isOpen).isTrue();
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
            GatewayLink link = openLink();
            link.unreadFrames.add(mutator.mutateBytes(mutator.chooseElement(frames)));
            agent.doWork();
            closedCount += link.isOpen ? 0 : 1;
            links.remove(link);
            agent.onClose(link, "the round has ended");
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

    private GatewayLink openLink() {
        var link = new GatewayLink();
        links.add(link);
        agent.onOpen(link);
        return link;
    }

    /** Passes verified slots through the earlier stages of the pipeline. */
    private void releaseSlots(int slotCount, int recordsPerSlot) {
        int messageLength = Messages.HEADER_BYTES + Long.BYTES;
        var header = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        for (int count = 0; count < slotCount; count++) {
            Slot slot = pipeline.claimSlot(Slot.Kind.ENTRY, 1, 1);
            slot.position = pipeline.getSubmittedCount() + 1;
            LogEntry.putHeader(header, 0, EntryKind.BATCH, 1, slot.position, 0);
            slot.putInput(header, 0, header.capacity());
            OutputBuffer output = slot.getOutput();
            for (int index = 0; index < recordsPerSlot; index++) {
                int offset = output.appendRecord(OutputRecord.ROUTE_MARKET, MARKET_ID, messageLength);
                output.getBuffer().putLong(offset + Messages.HEADER_BYTES, ++sequence);
            }
            slot.hasEffect = true;
            slot.isVerified = true;
            pipeline.markSubmitted(slot);
            pipeline.markExecuted();
            pipeline.markHashed(slot);
            pipeline.markReleased(slot);
        }
    }

    private static OperatorSpec createSpec() {
        String key = "00".repeat(32);
        var operator = new OperatorConfig("localhost", 1, 2, 3, 4, 5, key);
        return new OperatorSpec(
                new ExchangeConfig(
                        1,
                        "test",
                        key,
                        1_000,
                        new ExchangeConfig.RegistryConfig("localhost", 6, 7, false),
                        List.of(new ExchangeConfig.GatewayConfig("localhost", 8, 9, 10, 1))),
                new ClusterConfig(1, 1, 0, RulesVersion.CURRENT, 100, List.of(operator, operator, operator)),
                null,
                0,
                OperatorSettings.DEFAULT);
    }

    /** Delivers the frames of each link for as long as its reading is enabled. */
    private final class QueuedNetwork implements Network {
        @Override
        public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {}

        @Override
        public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int poll() {
            for (GatewayLink link : links) {
                while (link.isReadEnabled && !link.unreadFrames.isEmpty()) {
                    byte[] frame = link.unreadFrames.remove();
                    agent.onFrame(link, new UnsafeBuffer(frame), 0, frame.length);
                }
            }
            return 0;
        }

        @Override
        public void close() {}
    }

    /** A gateway that reads everything at once. */
    private static final class GatewayLink implements Link {
        final ArrayDeque<byte[]> unreadFrames = new ArrayDeque<>();
        boolean isReadEnabled = true;
        boolean isOpen = true;
        private Object attachment;

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {}

        @Override
        public void flush() {}

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            isReadEnabled = isEnabled;
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public PeerIdentity getPeer() {
            return new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 0);
        }

        @Override
        public void setAttachment(Object newAttachment) {
            attachment = newAttachment;
        }

        @Override
        public Object getAttachment() {
            return attachment;
        }

        @Override
        public void close() {
            isOpen = false;
        }
    }
}
