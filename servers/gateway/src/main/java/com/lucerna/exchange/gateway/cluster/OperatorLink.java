package com.lucerna.exchange.gateway.cluster;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.ControlHelloEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OperatorStatusDecoder;
import com.lucerna.exchange.protocol.sbe.ProbeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ShardHelloEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link to one port of an operator. It reconnects by itself and keeps the operator's latest status. */
public final class OperatorLink {
    /** Operators send a status every 50 ms, so a longer silence means a frozen or unreachable one. */
    public static final long SILENCE_THRESHOLD_NS = MILLISECONDS.toNanos(300);

    private static final int TIMED_DISCONNECT_RULES_VERSION = 4;
    private static final int ABSENCE_RULES_VERSION = 5;
    private static final int CONTROL_DISCONNECT_RULES_VERSION = 6;

    private static final Logger LOGGER = LoggerFactory.getLogger(OperatorLink.class);
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(3);
    private static final long HEARTBEAT_INTERVAL_NS = SECONDS.toNanos(1);
    private static final long LATE_FRAME_NS = MILLISECONDS.toNanos(100);
    private static final long SLOWNESS_MEMORY_NS = MILLISECONDS.toNanos(1_500);
    private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(75);
    private static final long MIN_RECONNECT_DELAY_NS = MILLISECONDS.toNanos(20);
    private static final long MAX_RECONNECT_DELAY_NS = MILLISECONDS.toNanos(250);

    /** Receives the events of the link. */
    public interface Handler {
        /** Sets the optional fields of a hello to an operator of {@code generation}. */
        default void completeHello(int generation, ShardHelloEncoder hello) {}

        /** Returns whether the frames of {@code source} reach clients, so that they must pass the {@link ReleaseGate}. */
        default boolean releasesOutputs(OperatorLink source) {
            return false;
        }

        void onOpen(OperatorLink source);

        /** Delivers a frame. An {@code OperatorStatus} has already been applied to {@code source}. */
        void onMessage(OperatorLink source, int templateId, DirectBuffer buffer, int offset);

        void onClose(OperatorLink source);
    }

    /** What all links of one shard share. */
    public record Context(
            int shardId, long historyId, Network network, NanoClock clock, EpochClock wallClock, ReleaseGate gate) {
        /** Returns a number that differs by one between neighboring shards and between neighboring gateways. */
        public int getSpreadIndex() {
            return shardId / Limits.MAX_SHARDS_PER_GATEWAY + shardId % Limits.MAX_SHARDS_PER_GATEWAY;
        }
    }

    private final Context context;
    private final InetSocketAddress address;
    private final PeerIdentity identity;
    private final Handler handler;
    private final LinkListener listener = new Listener();

    private final MessageWriter writer = new MessageWriter();
    private final OperatorStatusDecoder statusDecoder = new OperatorStatusDecoder();
    private final LinkQueryEncoder queryEncoder = new LinkQueryEncoder();
    private final ProbeReplyEncoder probeEncoder = new ProbeReplyEncoder();

    private @Nullable Link link;
    private boolean isControl;
    private boolean isOpen;
    private boolean needsFlush;
    private long lastReceiveNs;
    private long slownessEndNs;
    private long lastSendNs;
    private long nextConnectNs;
    private long reconnectDelayNs = MIN_RECONNECT_DELAY_NS;

    private OperatorRole role = OperatorRole.RECOVERING;
    private Admission admission = Admission.ALL;
    private boolean isDiskFull;
    private boolean isLogStalled;
    private boolean isElected;
    private boolean isControlLinkOffered;
    private long term;
    private long verifiedPosition;
    private long timeMs;
    private long requestTimeMs;
    private long roundTripNs;
    private int rulesVersion;
    private long disconnectRequestId;
    private int unusableMask;

    public OperatorLink(Context context, InetSocketAddress address, PeerIdentity identity, Handler handler) {
        this.context = context;
        this.address = address;
        this.identity = identity;
        this.handler = handler;
        nextConnectNs = context.clock().nanoTime();
        slownessEndNs = nextConnectNs;
    }

    /** Returns a second link to this order port, for its status alone, or null if the operator's release has none. */
    @Nullable
    OperatorLink createControlLink(Handler controlHandler) {
        if (!isControlLinkOffered) {
            return null;
        }
        var controlLink = new OperatorLink(context, address, identity, controlHandler);
        controlLink.isControl = true;
        return controlLink;
    }

    /** Connects when a reconnect is due, and drops a connection that has been silent for too long. */
    public void pollTimers(long nowNs) {
        // The control link stays open, because the leader takes the close of both links for an exit.
        if (!isControl && context.gate().isClosed()) {
            disconnect("the watermark is not synced");
        } else if (link != null) {
            if (nowNs - lastReceiveNs > SILENCE_TIMEOUT_NS) {
                disconnect("no frame for timeoutMs=" + NANOSECONDS.toMillis(SILENCE_TIMEOUT_NS));
            }
        } else if (nowNs - nextConnectNs >= 0) {
            lastReceiveNs = nowNs;
            link = context.network().connect(address, LinkKind.INTERNAL, listener);
        }
    }

    /**
     * Repeats the hello on an idle link, because a leader ends the sessions of a shard that stays silent. It is repeated
     * sooner to a silent operator, whose host resets the connection if it has rebooted.
     */
    void sendHeartbeatIfDue(long nowNs) {
        long intervalNs = nowNs - lastReceiveNs >= PROBE_INTERVAL_NS ? PROBE_INTERVAL_NS : HEARTBEAT_INTERVAL_NS;
        if (isOpen && nowNs - lastSendNs >= intervalNs) {
            sendHello();
            flush();
        }
    }

    private void sendHello() {
        if (isControl) {
            send(begin(new ControlHelloEncoder()).shardId(context.shardId()));
            return;
        }
        ShardHelloEncoder hello = begin(new ShardHelloEncoder())
                .schemaVersion(MessageVersions.LATEST)
                .shardId(context.shardId())
                .releasedTerm(0)
                .releasedLogIndex(0)
                .releasedHashPrefix(0);
        handler.completeHello(identity.generation(), hello);
        send(hello);
    }

    /** Closes the present connection. It is opened again only by {@link #pollTimers}. */
    public void disconnect(String reason) {
        if (link == null) {
            return;
        }
        if (isOpen && !isResponsive(context.clock().nanoTime())) {
            // After a plain close, the kernel would retransmit the unacknowledged inputs for minutes.
            link.resetConnection();
        } else {
            link.close();
        }
        link = null;
        role = OperatorRole.RECOVERING;
        isElected = false;
        nextConnectNs = context.clock().nanoTime() + reconnectDelayNs;
        reconnectDelayNs = Math.min(2 * reconnectDelayNs, MAX_RECONNECT_DELAY_NS);
        if (isOpen) {
            isOpen = false;
            LOGGER.info("shard={} closed its link to address={}: {}", context.shardId(), address, reason);
            handler.onClose(this);
        }
    }

    /** Starts a message, which {@link #send(MessageEncoderFlyweight)} then queues. */
    public <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return writer.begin(encoder);
    }

    public void send(MessageEncoderFlyweight encoder) {
        send(writer.getBuffer(), MessageWriter.getMessageLength(encoder));
    }

    /** Queues the frame at offset 0 of {@code buffer}. Does nothing unless the link is open. */
    public void send(DirectBuffer buffer, int length) {
        if (isOpen && link != null) {
            link.send(buffer, 0, length);
            needsFlush = true;
            lastSendNs = context.clock().nanoTime();
        }
    }

    public void sendQuery(long queryId, int accountId, byte[] query) {
        send(begin(queryEncoder).readId(queryId).accountId(accountId).putQuery(query, 0, query.length));
    }

    public void flush() {
        if (needsFlush && link != null) {
            needsFlush = false;
            link.flush();
        }
    }

    public long getQueuedBytes() {
        return link == null ? 0 : link.getQueuedBytes();
    }

    public boolean isOpen() {
        return isOpen;
    }

    public boolean isResponsive(long nowNs) {
        return isOpen && nowNs - lastReceiveNs < SILENCE_THRESHOLD_NS;
    }

    /** Returns whether the operator is connected, and has recently sent a frame after missing a status. */
    boolean isSlow(long nowNs) {
        return isOpen && nowNs - slownessEndNs < 0;
    }

    public PeerIdentity getIdentity() {
        return identity;
    }

    public InetSocketAddress getAddress() {
        return address;
    }

    public OperatorRole getRole() {
        return role;
    }

    public long getTerm() {
        return term;
    }

    public Admission getAdmission() {
        return admission;
    }

    public boolean isDiskFull() {
        return isDiskFull;
    }

    /** Returns whether the operator's rules know {@code TimedDisconnectInput}. */
    public boolean acceptsTimedDisconnects() {
        return rulesVersion >= TIMED_DISCONNECT_RULES_VERSION;
    }

    public boolean acceptsAbsences() {
        return rulesVersion >= ABSENCE_RULES_VERSION;
    }

    boolean acceptsControlDisconnects() {
        return rulesVersion >= CONTROL_DISCONNECT_RULES_VERSION;
    }

    public long getVerifiedPosition() {
        return verifiedPosition;
    }

    /** Sets the {@code unusableMask} of further probe replies. */
    void setUnusableMask(int mask) {
        unusableMask = mask;
    }

    boolean isLogStalled() {
        return isLogStalled;
    }

    long getDisconnectRequestId() {
        return disconnectRequestId;
    }

    boolean isElected() {
        return isElected;
    }

    /** Returns the round trip without queueing delays, or 0 if it is unknown. */
    long getRoundTripNs() {
        return roundTripNs;
    }

    long getRequestTimeMs() {
        return requestTimeMs;
    }

    long getTimeMs() {
        return timeMs;
    }

    /** Drops the frame if {@code connection} has closed since its arrival, like one that was still in flight. */
    void deliverFrame(Link connection, DirectBuffer buffer, int offset) {
        if (connection.equals(link)) {
            handler.onMessage(this, Messages.getTemplateId(buffer, offset), buffer, offset);
        }
    }

    private void applyStatus(OperatorStatusDecoder status) {
        role = status.role();
        admission = status.admission();
        isDiskFull = status.isDiskFull() == Flag.YES;
        isLogStalled = status.isLogStalled() == Flag.YES;
        term = status.term();
        verifiedPosition = status.verifiedPosition();
        timeMs = status.timeMs();
        requestTimeMs = status.requestTimeMs();
        roundTripNs = status.roundTripNs();
        rulesVersion = status.rulesVersion();
        disconnectRequestId = status.disconnectRequestId();
        isElected = status.isElected() == Flag.YES;
        isControlLinkOffered = status.probeId() != 0;
        if (status.probeId() != 0) {
            send(context.gate()
                    .encodeDiskState(begin(probeEncoder), verifiedPosition)
                    .probeId(status.probeId())
                    .unusableMask(unusableMask)
                    .wallTimeMs(context.wallClock().time()));
            flush();
        }
        reconnectDelayNs = MIN_RECONNECT_DELAY_NS;
    }

    private final class Listener implements LinkListener {
        @Override
        public void onOpen(Link source) {
            if (!source.equals(link)) {
                return;
            }
            if (!source.getPeer().equals(identity)) {
                LOGGER.warn("address={} presented peer={}, expected={}", address, source.getPeer(), identity);
                disconnect("wrong peer");
                return;
            }
            isOpen = true;
            lastReceiveNs = context.clock().nanoTime();
            sendHello();
            handler.onOpen(OperatorLink.this);
            flush();
        }

        @Override
        public void onFrame(Link source, DirectBuffer buffer, int offset, int length) {
            if (!source.equals(link)) {
                return;
            }
            try {
                MessageValidator.checkServerFrame(buffer, offset, length);
            } catch (MalformedFrameException e) {
                disconnect("malformed frame: " + e.getMessage());
                return;
            }
            long nowNs = context.clock().nanoTime();
            if (nowNs - lastReceiveNs > LATE_FRAME_NS) {
                slownessEndNs = nowNs + SLOWNESS_MEMORY_NS;
            }
            lastReceiveNs = nowNs;
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == OperatorStatusDecoder.TEMPLATE_ID) {
                if (wrapDecoder(statusDecoder, buffer, offset).historyId() != context.historyId()) {
                    disconnect("the operator has history_id=" + statusDecoder.historyId()
                            + " and this gateway history_id=" + context.historyId() + "; give both the "
                            + ExchangeHistory.FILE_NAME + " of the last restore");
                    return;
                }
                applyStatus(statusDecoder);
            }
            if (!handler.releasesOutputs(OperatorLink.this)
                    || !context.gate().holdFrame(OperatorLink.this, source, templateId, buffer, offset, length)) {
                deliverFrame(source, buffer, offset);
            }
        }

        @Override
        public void onClose(Link source, String reason) {
            if (source.equals(link)) {
                disconnect(reason);
            }
        }
    }
}
