package com.lucerna.exchange.operator.link;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.consensus.RaftConfig;
import com.lucerna.exchange.consensus.RaftTransport;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.replication.link.FrameListener;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.link.OperatorLink;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The peer port, and two connections to each other operator of the cluster. The lower id dials the data link. The higher
 * id dials the control link, which carries only heartbeats and votes, and ends with the data link.
 */
public final class PeerLinks implements RaftTransport, LinkListener {
    /** Replication alone fills a slow link to its in-flight limit, which must not close it. */
    private static final int MIN_QUEUE_LIMIT_BYTES = 2 * RaftConfig.DEFAULT_MAX_IN_FLIGHT_BYTES;

    private final OperatorSpec spec;
    private final Network network;
    private final OperatorLink[] peers;
    private final OperatorLink[] controlLinks;
    private final boolean[] hasUnflushedFrames;
    private final FrameWriter writer = new FrameWriter();
    private final LinkListener standbyListener;

    /** Creates the links; {@code standbyListener} gets the connections of archives and of later generations. */
    public PeerLinks(
            OperatorSpec spec,
            Network network,
            NanoClock clock,
            OperatorLink.Handler handler,
            LinkListener standbyListener) {
        this.spec = spec;
        this.network = network;
        this.standbyListener = standbyListener;
        peers = new OperatorLink[spec.getOperatorCount()];
        controlLinks = new OperatorLink[peers.length];
        hasUnflushedFrames = new boolean[peers.length];
        for (int peerId = 0; peerId < peers.length; peerId++) {
            peers[peerId] = new OperatorLink(spec.getGeneration(), peerId, spec.getLinkTimeoutMs(), clock, handler);
            controlLinks[peerId] = new OperatorLink(
                    spec.getGeneration(), peerId, spec.getLinkTimeoutMs(), clock, new ControlHandler(handler));
        }
    }

    public void startListening() {
        OperatorConfig own = spec.getOwnConfig();
        network.listen(new InetSocketAddress(own.host(), own.peerPort()), LinkKind.INTERNAL, this);
    }

    /** Closes connections that are silent or do not drain, and dials the missing ones. */
    public void maintainLinks(long nowNs) {
        for (int peerId = 0; peerId < peers.length; peerId++) {
            OperatorLink peer = peers[peerId];
            peer.closeIfSilent(nowNs);
            Link link = peer.getOpenLink();
            if (link != null
                    && link.getQueuedBytes() > Math.max(spec.settings().maxLinkQueueBytes(), MIN_QUEUE_LIMIT_BYTES)) {
                peer.closeLink();
            }
            if (!isConnected(peerId)) {
                controlLinks[peerId].closeLink();
            }
            if (peerId > spec.operatorId()) {
                OperatorConfig config = spec.cluster().getOperator(peerId);
                peer.dialIfDue(network, config.host(), config.peerPort(), nowNs);
            }
        }
    }

    /** Dials a missing control link, if that is this operator's part. Call it when the peer offers one. */
    public void dialControlLink(int peerId, long nowNs) {
        if (peerId < spec.operatorId()) {
            OperatorConfig config = spec.cluster().getOperator(peerId);
            controlLinks[peerId].dialIfDue(network, config.host(), config.peerPort(), nowNs);
        }
    }

    public boolean isConnected(int peerId) {
        return peers[peerId].getOpenLink() != null;
    }

    /** Returns whether the next {@link #flushLinks} writes to this peer anyway, so that a further frame is free. */
    public boolean hasUnflushedFrames(int peerId) {
        return hasUnflushedFrames[peerId];
    }

    public <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        return writer.begin(encoder);
    }

    /** Sends the message started by {@link #beginMessage}, or drops it if the peer is not connected. */
    public void sendMessage(int peerId, MessageEncoderFlyweight encoder) {
        Link link = peers[peerId].getOpenLink();
        if (link != null) {
            writer.send(link, encoder);
            hasUnflushedFrames[peerId] = true;
        }
    }

    @Override
    public void send(int peerId, DirectBuffer buffer, int offset, int length) {
        Link link = peers[peerId].getOpenLink();
        if (link != null) {
            link.send(buffer, offset, length);
            hasUnflushedFrames[peerId] = true;
        }
    }

    @Override
    public void sendControl(int peerId, DirectBuffer buffer, int offset, int length) {
        Link link = controlLinks[peerId].getOpenLink();
        if (link != null) {
            link.send(buffer, offset, length);
            link.flush();
        }
    }

    public void flushLinks() {
        for (int peerId = 0; peerId < peers.length; peerId++) {
            Link link = peers[peerId].getOpenLink();
            if (hasUnflushedFrames[peerId] && link != null) {
                link.flush();
            }
            hasUnflushedFrames[peerId] = false;
        }
    }

    @Override
    public void onOpen(Link link) {
        PeerIdentity peer = link.getPeer();
        if (isCandidate(link)) {
            standbyListener.onOpen(link);
        } else if (isPeer(peer)) {
            controlLinks[peer.id()].closeLink();
            OperatorLink accepted = (peer.id() < spec.operatorId() ? peers : controlLinks)[peer.id()];
            link.setAttachment(accepted);
            accepted.acceptLink(link);
        } else {
            FrameListener.rejectLink(link, "it may not use the peer port of generation=" + spec.getGeneration());
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (link.getAttachment() instanceof OperatorLink peer) {
            peer.onFrame(link, buffer, offset, length);
        } else if (link.getAttachment() != null) {
            standbyListener.onFrame(link, buffer, offset, length);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof OperatorLink peer) {
            peer.onClose(link, reason);
        } else if (link.getAttachment() != null) {
            standbyListener.onClose(link, reason);
        }
    }

    private boolean isCandidate(Link link) {
        PeerIdentity peer = link.getPeer();
        return peer.role() == PeerIdentity.Role.ARCHIVE
                || (peer.role() == PeerIdentity.Role.OPERATOR && peer.generation() > spec.getGeneration());
    }

    private boolean isPeer(PeerIdentity peer) {
        return peer.role() == PeerIdentity.Role.OPERATOR
                && peer.generation() == spec.getGeneration()
                && peer.id() >= 0
                && peer.id() < peers.length
                && peer.id() != spec.operatorId();
    }

    /** Passes on the frames of a control link. Only the data link decides whether a peer is connected. */
    private record ControlHandler(OperatorLink.Handler target) implements OperatorLink.Handler {
        @Override
        public void onOpened(int operatorId, Link link) {}

        @Override
        public void onFrame(int operatorId, Frame frame) {
            target.onFrame(operatorId, frame);
        }

        @Override
        public void onClosed(int operatorId) {}
    }
}
