package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.consensus.MalformedMessageException;
import com.lucerna.exchange.consensus.RaftTransport;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.slf4j.LoggerFactory;

/** One link to each other replica, which the one with the lower id dials. Only the network's thread uses it. */
final class ReplicaLinks implements LinkListener, RaftTransport {
    private static final long REDIAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** The events of the links. */
    interface Handler {
        void onLinkOpened(int peerId);

        void onMessage(int peerId, DirectBuffer buffer, int offset, int length);

        void onLinkClosed(int peerId);
    }

    private final int replicaId;
    private final List<RegistryReplicas.Replica> replicas;
    private final Network network;
    private final Handler handler;
    private final Map<Integer, Link> linksByPeerId = new HashMap<>();

    /** The time at which a peer's link is closed as silent, or at which it is dialed if there is none. */
    private final long[] deadlinesNs;

    ReplicaLinks(int replicaId, List<RegistryReplicas.Replica> replicas, Network network, Handler handler) {
        this.replicaId = replicaId;
        this.replicas = replicas;
        this.network = network;
        this.handler = handler;
        deadlinesNs = new long[replicas.size()];
        Arrays.fill(deadlinesNs, System.nanoTime());
        RegistryReplicas.Replica own = replicas.get(replicaId);
        network.listen(new InetSocketAddress(own.host(), own.peerPort()), LinkKind.INTERNAL, this);
    }

    int pollLinks() {
        int eventCount = network.poll();
        for (int peerId = 0; peerId < replicas.size(); peerId++) {
            if (System.nanoTime() - deadlinesNs[peerId] < 0) {
                continue;
            }
            if (linksByPeerId.containsKey(peerId)) {
                closeLink(peerId);
            } else if (peerId > replicaId) {
                RegistryReplicas.Replica peer = replicas.get(peerId);
                addLink(
                        peerId,
                        network.connect(
                                InetSocketAddress.createUnresolved(peer.host(), peer.peerPort()),
                                LinkKind.INTERNAL,
                                this));
            }
        }
        return eventCount;
    }

    void flushLinks() {
        linksByPeerId.values().forEach(Link::flush);
    }

    @Override
    public void send(int peerId, DirectBuffer buffer, int offset, int length) {
        Link link = linksByPeerId.get(peerId);
        if (link != null) {
            link.send(buffer, offset, length);
        }
    }

    /** The entries in flight are too few to delay a control message for an election timeout. */
    @Override
    public void sendControl(int peerId, DirectBuffer buffer, int offset, int length) {
        send(peerId, buffer, offset, length);
    }

    @Override
    public void onOpen(Link link) {
        PeerIdentity peer = link.getPeer();
        boolean isReplica = peer.role() == PeerIdentity.Role.REGISTRY && peer.generation() == 0;
        if (isReplica && link.getAttachment() == null && peer.id() < replicaId) {
            closeLink(peer.id());
            addLink(peer.id(), link);
        }
        if (isReplica && link.equals(linksByPeerId.get(peer.id()))) {
            handler.onLinkOpened(peer.id());
        } else {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        int peerId = link.getPeer().id();
        deadlinesNs[peerId] = System.nanoTime() + SILENCE_TIMEOUT_NS;
        try {
            handler.onMessage(peerId, buffer, offset, length);
        } catch (MalformedMessageException e) {
            LoggerFactory.getLogger(ReplicaLinks.class)
                    .warn("closing the link to replicaId={}: {}", peerId, e.getMessage());
            closeLink(peerId);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.getAttachment() instanceof Integer peerId && link.equals(linksByPeerId.get(peerId))) {
            closeLink(peerId);
        }
    }

    private void addLink(int peerId, Link link) {
        link.setAttachment(peerId);
        linksByPeerId.put(peerId, link);
        deadlinesNs[peerId] = System.nanoTime() + SILENCE_TIMEOUT_NS;
    }

    private void closeLink(int peerId) {
        Link link = linksByPeerId.remove(peerId);
        if (link != null) {
            link.close();
            deadlinesNs[peerId] = System.nanoTime() + REDIAL_INTERVAL_NS;
            handler.onLinkClosed(peerId);
        }
    }
}
