package com.lucerna.exchange.gateway;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A network whose far ends a test plays: it sees each frame that the shard flushes, and delivers the replies. */
final class MemoryNetwork implements Network {
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private final Map<InetSocketAddress, Consumer<MemoryLink>> servers = new HashMap<>();
    private LinkListener clientListener;

    final class MemoryLink implements Link {
        final ArrayDeque<DirectBuffer> flushedFrames = new ArrayDeque<>();
        PeerIdentity peer = PeerIdentity.ANONYMOUS;
        long unreadBytes;
        boolean countsFlushedBytesAsUnread;
        int flushCount;
        boolean isReset;
        private final LinkListener listener;
        private final List<DirectBuffer> unflushedFrames = new ArrayList<>();
        private final ArrayDeque<byte[]> unreadFrames = new ArrayDeque<>();
        private boolean isReadEnabled = true;
        private boolean isOpen = true;
        private Object attachment;
        private MemoryLink farEnd;

        MemoryLink(LinkListener listener) {
            this.listener = listener;
        }

        void deliver(byte[] frame) {
            events.add(() -> {
                unreadFrames.add(frame);
                deliverUnreadFrames();
            });
        }

        private void deliverUnreadFrames() {
            while (isOpen && isReadEnabled && !unreadFrames.isEmpty()) {
                byte[] frame = unreadFrames.remove();
                listener.onFrame(this, new UnsafeBuffer(frame), 0, frame.length);
            }
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            if (isOpen) {
                byte[] frame = new byte[length];
                buffer.getBytes(offset, frame);
                unflushedFrames.add(new UnsafeBuffer(frame));
            }
        }

        @Override
        public void flush() {
            flushCount += unflushedFrames.isEmpty() ? 0 : 1;
            if (countsFlushedBytesAsUnread) {
                unreadBytes = getQueuedBytes();
            }
            if (farEnd == null) {
                flushedFrames.addAll(unflushedFrames);
            } else {
                unflushedFrames.forEach(frame -> farEnd.deliver(frame.byteArray()));
            }
            unflushedFrames.clear();
        }

        @Override
        public long getQueuedBytes() {
            return unreadBytes
                    + unflushedFrames.stream().mapToInt(DirectBuffer::capacity).sum();
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            isReadEnabled = isEnabled;
            events.add(this::deliverUnreadFrames);
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public PeerIdentity getPeer() {
            return peer;
        }

        @Override
        public void setAttachment(Object attachment) {
            this.attachment = attachment;
        }

        @Override
        public Object getAttachment() {
            return attachment;
        }

        @Override
        public void resetConnection() {
            isReset = true;
            close();
        }

        @Override
        public void close() {
            if (isOpen) {
                flush();
                isOpen = false;
                events.add(() -> listener.onClose(this, "closed"));
                if (farEnd != null) {
                    farEnd.close();
                }
            }
        }
    }

    void addServer(InetSocketAddress address, Consumer<MemoryLink> acceptor) {
        servers.put(address, acceptor);
    }

    /** Joins a link of another network to this one's client port. */
    void acceptLink(MemoryLink downstream) {
        MemoryLink link = connectClient();
        link.farEnd = downstream;
        downstream.farEnd = link;
    }

    MemoryLink connectClient() {
        var link = new MemoryLink(clientListener);
        events.add(() -> clientListener.onOpen(link));
        return link;
    }

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        clientListener = listener;
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        var link = new MemoryLink(listener);
        events.add(() -> listener.onOpen(link));
        servers.get(address).accept(link);
        return link;
    }

    @Override
    public int poll() {
        int eventCount = events.size();
        for (int index = 0; index < eventCount; index++) {
            events.removeFirst().run();
        }
        return eventCount;
    }

    @Override
    public void close() {}
}
