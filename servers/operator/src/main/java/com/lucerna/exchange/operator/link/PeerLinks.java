package com.lucerna.exchange.operator.link;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.consensus.RaftTransport;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The peer port, and one connection to each other operator of the cluster, which the lower id dials. */
public final class PeerLinks implements RaftTransport, LinkListener {
    private final OperatorSpec spec;
    private final Network network;
    private final OperatorLink[] peers;
    private final boolean[] hasUnflushedFrames;
    private final FrameWriter writer = new FrameWriter();
    private final LinkListener candidateListener;

    /** Creates the links; {@code candidateListener} gets the connections of archives and of later generations. */
    public PeerLinks(
            OperatorSpec spec,
            Network network,
            NanoClock clock,
            OperatorLink.Handler handler,
            LinkListener candidateListener) {
        this.spec = spec;
        this.network = network;
        this.candidateListener = candidateListener;
        peers = new OperatorLink[spec.getOperatorCount()];
        hasUnflushedFrames = new boolean[peers.length];
        for (int peerId = 0; peerId < peers.length; peerId++) {
            peers[peerId] = new OperatorLink(spec.getGeneration(), peerId, spec.getLinkTimeoutMs(), clock, handler);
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
            if (link != null && link.getQueuedBytes() > spec.settings().maxLinkQueueBytes()) {
                peer.closeLink();
            }
            if (peerId > spec.operatorId()) {
                OperatorConfig config = spec.cluster().getOperator(peerId);
                peer.dialIfDue(network, config.host(), config.peerPort(), nowNs);
            }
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
            candidateListener.onOpen(link);
        } else if (isDialingPeer(peer)) {
            link.setAttachment(peers[peer.id()]);
            peers[peer.id()].acceptLink(link);
        } else {
            FrameListener.rejectLink(link, "it may not use the peer port of generation=" + spec.getGeneration());
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (link.getAttachment() instanceof OperatorLink peer) {
            peer.onFrame(link, buffer, offset, length);
        } else if (link.getAttachment() != null) {
            candidateListener.onFrame(link, buffer, offset, length);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof OperatorLink peer) {
            peer.onClose(link, reason);
        } else if (link.getAttachment() != null) {
            candidateListener.onClose(link, reason);
        }
    }

    private boolean isCandidate(Link link) {
        PeerIdentity peer = link.getPeer();
        return peer.role() == PeerIdentity.Role.ARCHIVE
                || (peer.role() == PeerIdentity.Role.OPERATOR && peer.generation() > spec.getGeneration());
    }

    private boolean isDialingPeer(PeerIdentity peer) {
        return peer.role() == PeerIdentity.Role.OPERATOR
                && peer.generation() == spec.getGeneration()
                && peer.id() >= 0
                && peer.id() < spec.operatorId();
    }
}
