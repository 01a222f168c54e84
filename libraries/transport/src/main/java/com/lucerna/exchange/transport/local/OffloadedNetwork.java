package com.lucerna.exchange.transport.local;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Listening ports whose system calls and encryption run on a second thread, so that a few busy links do not lengthen
 * their owner's duty cycle. To the owner this acts as a longer socket buffer: frames that the second thread has already
 * read are still delivered after {@link Link#setReadEnabled} with false.
 */
public final class OffloadedNetwork {
    /** Reading stops while this much awaits an owner that does not poll. */
    private static final int MAX_UNPUBLISHED_BYTES = 1 << 20;

    private static final DirectBuffer NO_BYTES = new UnsafeBuffer(new byte[0]);

    // The codes of events and commands.
    private static final int FRAME = 0;
    private static final int OPEN = 1;
    private static final int CLOSE = 2;
    private static final int ENABLE_READING = 3;
    private static final int DISABLE_READING = 4;

    private final Network network;
    private final EventChannel<ProxyLink> events;
    private final EventChannel<ProxyLink> commands;
    private final SocketAgent agent = new SocketAgent();

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use.
    private final EventChannel.Handler<ProxyLink> eventHandler = ProxyLink::deliverEvent;

    /** {@code network} belongs to the thread of {@link #getAgent()}, which {@code wakeAgent} wakes. */
    public OffloadedNetwork(Network network, Runnable wakeAgent, Runnable wakeOwner) {
        this.network = network;
        events = new EventChannel<>(wakeAgent, wakeOwner);
        commands = new EventChannel<>(wakeOwner, wakeAgent);
    }

    public Agent getAgent() {
        return agent;
    }

    /**
     * As {@link Network#listen}, but the links of peers with an odd id move to {@code second}, which has the same owner.
     * Call it before the agents start.
     */
    public void listenWith(OffloadedNetwork second, InetSocketAddress address, LinkKind kind, LinkListener listener) {
        LinkListener secondForwarder = second.agent.new Forwarder(listener);
        network.listen(address, kind, agent.new Forwarder(listener) {
            @Override
            public void onOpen(Link link) {
                if (link.getPeer().id() % 2 == 0 || !link.transferTo(second.network, secondForwarder)) {
                    super.onOpen(link);
                }
            }
        });
    }

    /** Calls the listeners on the owner's thread, and returns the number of events. */
    public int poll() {
        commands.publishEvents();
        return events.readEvents(eventHandler);
    }

    /** The owner's view of a link. */
    private final class ProxyLink implements Link {
        private final LinkListener listener;
        private final PeerIdentity peer;
        private final Sender sender;
        private boolean isOpen = true;
        private boolean isReadEnabled = true;
        private long sentBytes;
        private @Nullable Object attachment;

        ProxyLink(Link link, LinkListener listener) {
            this.listener = listener;
            peer = link.getPeer();
            sender = new Sender(link);
        }

        void deliverEvent(int code, DirectBuffer buffer, int offset, int length) {
            if (code == OPEN) {
                listener.onOpen(this);
            } else if (code == CLOSE) {
                isOpen = false;
                listener.onClose(this, buffer.getStringWithoutLengthUtf8(offset, length));
            } else if (isOpen) {
                listener.onFrame(this, buffer, offset, length);
            }
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            if (isOpen) {
                sentBytes += length;
                commands.writeEvent(this, FRAME, buffer, offset, length);
            }
        }

        @Override
        public void flush() {
            commands.publishEvents();
        }

        @Override
        public long getQueuedBytes() {
            return Math.max(0, sentBytes - sender.acceptedBytes.getOpaque());
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            if (isEnabled != isReadEnabled) {
                isReadEnabled = isEnabled;
                publishCommand(isEnabled ? ENABLE_READING : DISABLE_READING);
            }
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
        public void setAttachment(@Nullable Object newAttachment) {
            attachment = newAttachment;
        }

        @Override
        public @Nullable Object getAttachment() {
            return attachment;
        }

        @Override
        public void close() {
            if (isOpen) {
                isOpen = false;
                publishCommand(CLOSE);
            }
        }

        private void publishCommand(int code) {
            commands.writeEvent(this, code, NO_BYTES, 0, 0);
            commands.publishEvents();
        }
    }

    /** The agent's view of a link. */
    private static final class Sender {
        final Link link;
        /** The bytes of the owner's frames that the socket has accepted. */
        final AtomicLong acceptedBytes = new AtomicLong();

        long takenBytes;
        boolean hasOutput;

        Sender(Link link) {
            this.link = link;
        }
    }

    private final class SocketAgent implements Agent {
        /** The links with bytes that their socket has not accepted yet. */
        private final ArrayDeque<Sender> senders = new ArrayDeque<>();

        @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use.
        private final EventChannel.Handler<ProxyLink> commandHandler = this::executeCommand;

        @Override
        public int doWork() {
            int workCount = commands.readEvents(commandHandler);
            for (int remainingCount = senders.size(); remainingCount > 0; remainingCount--) {
                flushLink(senders.remove());
                // More frames arrive during a write, and the remaining writes carry them.
                workCount += commands.readEvents(commandHandler);
            }
            if (events.getUnpublishedBytes() < MAX_UNPUBLISHED_BYTES) {
                workCount += network.poll();
            }
            events.publishEvents();
            return workCount;
        }

        private void executeCommand(ProxyLink target, int code, DirectBuffer buffer, int offset, int length) {
            Sender sender = target.sender;
            if (code == FRAME) {
                sender.link.send(buffer, offset, length);
                sender.takenBytes += length;
                if (!sender.hasOutput) {
                    sender.hasOutput = true;
                    senders.add(sender);
                }
            } else if (code == CLOSE) {
                sender.link.close();
            } else {
                sender.link.setReadEnabled(code == ENABLE_READING);
            }
        }

        private void flushLink(Sender sender) {
            sender.link.flush();
            long queuedBytes = sender.link.isOpen() ? sender.link.getQueuedBytes() : 0;
            sender.acceptedBytes.setOpaque(sender.takenBytes - queuedBytes);
            sender.hasOutput = queuedBytes > 0;
            if (sender.hasOutput) {
                senders.add(sender);
            }
        }

        @Override
        public String roleName() {
            return "sockets";
        }

        private class Forwarder implements LinkListener {
            private final LinkListener listener;

            Forwarder(LinkListener listener) {
                this.listener = listener;
            }

            @Override
            public void onOpen(Link link) {
                link.setAttachment(new ProxyLink(link, listener));
                forwardEvent(link, OPEN, NO_BYTES, 0, 0);
            }

            @Override
            public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
                forwardEvent(link, FRAME, buffer, offset, length);
            }

            @Override
            public void onClose(Link link, String reason) {
                byte[] text = reason.getBytes(StandardCharsets.UTF_8);
                forwardEvent(link, CLOSE, new UnsafeBuffer(text), 0, text.length);
            }

            private void forwardEvent(Link link, int code, DirectBuffer buffer, int offset, int length) {
                if (link.getAttachment() instanceof ProxyLink proxy) {
                    events.writeEvent(proxy, code, buffer, offset, length);
                }
            }
        }
    }
}
