package com.lucerna.exchange.operator;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Networks that deliver frames in memory at the receiver's next poll. */
public final class LoopbackNetworks {
    private final Map<Integer, Acceptor> acceptorsByPort = new TreeMap<>();

    private record Acceptor(Node node, LinkListener listener) {}

    public Network createNetwork(PeerIdentity identity) {
        return new Node(identity);
    }

    /** Returns the frames of {@code link} that have arrived at its peer, which has paused reading. */
    public static int countUnreadFrames(Link link) {
        return ((Endpoint) link).remote.unreadFrames.size();
    }

    private final class Node implements Network {
        final PeerIdentity identity;
        final Queue<Runnable> events = new ArrayDeque<>();
        final List<Endpoint> endpoints = new ArrayList<>();

        Node(PeerIdentity identity) {
            this.identity = identity;
        }

        @Override
        public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            acceptorsByPort.put(address.getPort(), new Acceptor(this, listener));
        }

        @Override
        public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            var local = new Endpoint(this, listener);
            Acceptor acceptor = acceptorsByPort.get(address.getPort());
            if (acceptor == null) {
                local.close();
            } else {
                var remote = new Endpoint(acceptor.node(), acceptor.listener());
                local.connectTo(remote);
                remote.connectTo(local);
            }
            return local;
        }

        @Override
        public int poll() {
            int eventCount = events.size();
            for (int index = 0; index < eventCount; index++) {
                events.remove().run();
            }
            return eventCount;
        }

        @Override
        public void close() {
            acceptorsByPort.values().removeIf(acceptor -> acceptor.node().equals(this));
            endpoints.forEach(Endpoint::close);
        }
    }

    private static final class Endpoint implements Link {
        private final Node node;
        private final LinkListener listener;
        private final Queue<byte[]> unreadFrames = new ArrayDeque<>();
        private Endpoint remote;
        private Object attachment;
        private boolean isClosed;
        private boolean isReadEnabled = true;

        Endpoint(Node node, LinkListener listener) {
            this.node = node;
            this.listener = listener;
            node.endpoints.add(this);
        }

        void connectTo(Endpoint other) {
            remote = other;
            node.events.add(() -> listener.onOpen(this));
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            byte[] frame = new byte[length];
            buffer.getBytes(offset, frame);
            remote.node.events.add(() -> {
                remote.unreadFrames.add(frame);
                remote.deliverFrames();
            });
        }

        private void deliverFrames() {
            while (isReadEnabled && !isClosed && !unreadFrames.isEmpty()) {
                byte[] frame = unreadFrames.remove();
                listener.onFrame(this, new UnsafeBuffer(frame), 0, frame.length);
            }
        }

        @Override
        public void flush() {}

        @Override
        public long getQueuedBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            isReadEnabled = isEnabled;
            node.events.add(this::deliverFrames);
        }

        @Override
        public boolean isOpen() {
            return !isClosed;
        }

        @Override
        public PeerIdentity getPeer() {
            return remote.node.identity;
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
            if (!isClosed) {
                isClosed = true;
                node.events.add(() -> listener.onClose(this, "closed"));
                if (remote != null) {
                    remote.close();
                }
            }
        }
    }
}
