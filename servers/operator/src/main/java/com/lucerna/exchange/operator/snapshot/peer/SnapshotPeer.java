package com.lucerna.exchange.operator.snapshot.peer;

import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection to another operator's snapshot port, and that operator's latest summary. */
public final class SnapshotPeer implements LinkListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotPeer.class);
    private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A server sends a summary every 500 ms. Only a write detects a link to a host that has rebooted. */
    private static final long PROBE_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(750);

    /** One chunk of a large state can keep this thread busy for longer than the timeout, which is not the peer's silence. */
    private static final long MAX_COUNTED_CYCLE_NS = TimeUnit.SECONDS.toNanos(1);

    private final Network network;
    private final NanoClock clock;
    private final boolean isInOwnCluster;
    private final ClusterMember member;
    private final PeerIdentity identity;
    private final Listener listener;
    private final ExpandableArrayBuffer frameBuffer = new ExpandableArrayBuffer();
    private @Nullable Link link;
    private PeerSummary summary = PeerSummary.EMPTY;
    private int connectionNumber;
    private long lastCycleNs;
    private boolean isContacted;
    private boolean hasSummary;
    private boolean isProbeSent;
    /** The time of the next connection attempt or, while there is a link, of its timeout. */
    private long deadlineNs;

    /** Receives a peer's events. */
    public interface Listener {
        void onSummaryChange();

        /** Delivers a reply's payload. {@link IllegalArgumentException} closes the link. */
        void onReply(SnapshotPeer peer, SnapshotFrame frame, DirectBuffer buffer, int offset, int length);
    }

    public SnapshotPeer(
            Network network,
            NanoClock clock,
            boolean isInOwnCluster,
            int generation,
            ClusterMember member,
            Listener listener) {
        this.network = network;
        this.clock = clock;
        this.isInOwnCluster = isInOwnCluster;
        this.member = member;
        this.listener = listener;
        identity = new PeerIdentity(PeerIdentity.Role.OPERATOR, generation, member.id());
        deadlineNs = clock.nanoTime();
        lastCycleNs = deadlineNs;
    }

    /** Returns the latest summary, which is empty while the peer is not connected. */
    public PeerSummary getSummary() {
        return summary;
    }

    /** Returns whether the first connection attempt has brought a summary or has failed. */
    public boolean isContacted() {
        return isContacted;
    }

    /** Returns whether the present connection has brought a summary. */
    public boolean hasSummary() {
        return hasSummary;
    }

    public boolean isInOwnCluster() {
        return isInOwnCluster;
    }

    /** Returns a number that changes whenever the outstanding requests are lost. */
    public int getConnectionNumber() {
        return connectionNumber;
    }

    public void sendRequest(long epoch, int chunkIndex) {
        if (link != null) {
            new SnapshotFrame(SnapshotFrame.REQUEST, epoch, chunkIndex).sendFrame(link, new byte[0], 0, frameBuffer);
        }
    }

    public void maintainLink() {
        long nowNs = clock.nanoTime();
        if (link != null) {
            deadlineNs = Math.min(
                    nowNs + SILENCE_TIMEOUT_NS, deadlineNs + Math.max(0, nowNs - lastCycleNs - MAX_COUNTED_CYCLE_NS));
        }
        lastCycleNs = nowNs;
        if (hasSummary && !isProbeSent && deadlineNs - nowNs < SILENCE_TIMEOUT_NS - PROBE_SILENCE_NS) {
            isProbeSent = true;
            // No snapshot has epoch 0, so the reply is empty.
            sendRequest(0, SnapshotFrame.MANIFEST_INDEX);
        }
        if (nowNs < deadlineNs) {
            return;
        }
        deadlineNs = nowNs + SILENCE_TIMEOUT_NS;
        if (link == null) {
            link = network.connect(
                    InetSocketAddress.createUnresolved(member.host(), member.snapshotPort()), LinkKind.INTERNAL, this);
        } else {
            closeLink();
        }
    }

    public void closeLink() {
        if (link != null) {
            link.close();
        }
    }

    @Override
    public void onOpen(Link openedLink) {
        if (!openedLink.getPeer().equals(identity)) {
            LOGGER.warn("the snapshot port of {} has the certificate of {}", identity, openedLink.getPeer());
            openedLink.close();
        }
    }

    @Override
    public void onFrame(Link sourceLink, DirectBuffer buffer, int offset, int length) {
        deadlineNs = clock.nanoTime() + SILENCE_TIMEOUT_NS;
        isProbeSent = false;
        int payloadOffset = offset + SnapshotFrame.HEADER_BYTES;
        int payloadLength = length - SnapshotFrame.HEADER_BYTES;
        try {
            SnapshotFrame frame = SnapshotFrame.decodeHeader(buffer, offset, length);
            switch (frame.type()) {
                case SnapshotFrame.SUMMARY ->
                    setSummary(PeerSummary.readFrom(SnapshotFrame.createReader(buffer, payloadOffset, payloadLength)));
                case SnapshotFrame.REPLY -> listener.onReply(this, frame, buffer, payloadOffset, payloadLength);
                default -> throw new IllegalArgumentException("unexpected frame type=" + frame.type());
            }
        } catch (IllegalArgumentException e) {
            LOGGER.warn("closing the snapshot link to {}: {}", identity, e.getMessage());
            sourceLink.close();
        }
    }

    @Override
    public void onClose(Link closedLink, String reason) {
        link = null;
        connectionNumber++;
        deadlineNs = clock.nanoTime() + RECONNECT_INTERVAL_NS;
        setSummary(PeerSummary.EMPTY);
    }

    @Override
    public String toString() {
        return Deployment.getOperatorName(identity.generation(), identity.id());
    }

    private void setSummary(PeerSummary newSummary) {
        isContacted = true;
        hasSummary = link != null;
        if (!newSummary.equals(summary)) {
            summary = newSummary;
            listener.onSummaryChange();
        }
    }
}
