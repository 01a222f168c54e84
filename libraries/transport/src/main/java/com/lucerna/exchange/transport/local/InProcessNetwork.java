package com.lucerna.exchange.transport.local;

import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A server's network whose {@link LinkKind#CLIENT} port other threads of the process reach through memory. Their frames
 * cost the server no system call and no encryption (journal/web-api.md).
 */
public final class InProcessNetwork implements Network {
    /** Stands in for the socket buffers, which {@link Link#getQueuedBytes} does not count. */
    private static final int BUFFER_BYTES = 4 << 20;

    /** Senders apply their own, lower limits. */
    private static final int MAX_QUEUED_BYTES = 64 << 20;

    private static final DirectBuffer NO_BYTES = new UnsafeBuffer(new byte[0]);

    // The codes of events.
    private static final int FRAME = 0;
    private static final int OPEN = 1;
    private static final int CLOSE = 2;

    private final Network sockets;
    private final Runnable wakeServer;
    private volatile Side[] serverSides = {};
    private volatile @Nullable LinkListener clientListener;

    public InProcessNetwork(Network sockets, Runnable wakeServer) {
        this.sockets = sockets;
        this.wakeServer = wakeServer;
    }

    /** Returns a network for the thread that {@code wakeClient} wakes. Each of its links leads to the client port. */
    public synchronized Network createClientNetwork(Runnable wakeClient) {
        var toServer = new EventChannel<Endpoint>(wakeClient, wakeServer);
        var toClient = new EventChannel<Endpoint>(wakeServer, wakeClient);
        Side[] sides = Arrays.copyOf(serverSides, serverSides.length + 1);
        sides[sides.length - 1] = new Side(toServer, toClient, Endpoint::handleEvent);
        serverSides = sides;
        return new ClientNetwork(
                new Side(toClient, toServer, Endpoint::handleClientEvent),
                sides[sides.length - 1],
                Objects.requireNonNull(clientListener, "the server does not listen"));
    }

    @Override
    public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        sockets.listen(address, kind, listener);
        if (kind == LinkKind.CLIENT) {
            listenInProcess(listener);
        }
    }

    @Override
    public void listenInProcess(LinkListener listener) {
        clientListener = listener;
    }

    @Override
    public Network getSocketNetwork() {
        return sockets;
    }

    @Override
    public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
        return sockets.connect(address, kind, listener);
    }

    @Override
    public int poll() {
        int eventCount = sockets.poll();
        for (Side side : serverSides) {
            eventCount += side.poll();
        }
        return eventCount;
    }

    @Override
    public void close() {
        sockets.close();
    }

    private record ClientNetwork(Side clientSide, Side serverSide, LinkListener serverListener) implements Network {
        @Override
        public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            throw new UnsupportedOperationException("a client's network cannot listen on address=" + address);
        }

        @Override
        public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            var client = new Endpoint(clientSide, listener);
            client.remote = new Endpoint(serverSide, serverListener);
            client.remote.remote = client;
            client.sendSignal(OPEN);
            return client;
        }

        @Override
        public int poll() {
            return clientSide.poll();
        }

        /** It holds no resource. Its owner closes the links. */
        @Override
        public void close() {}
    }

    /** One thread's end of the two channels. */
    private static final class Side {
        final EventChannel<Endpoint> input;
        final EventChannel<Endpoint> output;
        final EventChannel.Handler<Endpoint> handler;
        final ArrayDeque<Endpoint> resumedEndpoints = new ArrayDeque<>();

        /** Whether a flush found no free batch. Frames that nobody has flushed wait, and wake no thread. */
        boolean isFlushPending;

        Side(EventChannel<Endpoint> input, EventChannel<Endpoint> output, EventChannel.Handler<Endpoint> handler) {
            this.handler = handler;
            this.input = input;
            this.output = output;
        }

        void flush() {
            output.publishEvents();
            isFlushPending = output.getUnpublishedBytes() > 0;
        }

        int poll() {
            if (isFlushPending) {
                flush();
            }
            int resumedCount = resumedEndpoints.size();
            for (int count = 0; count < resumedCount; count++) {
                resumedEndpoints.remove().deliverHeldFrames();
            }
            return resumedCount + input.readEvents(handler);
        }
    }

    /** Each end answers the other's {@code OPEN} and {@code CLOSE} with its own, so each receives exactly one of both. */
    private static final class Endpoint implements Link {
        private final Side side;
        private final LinkListener listener;
        private final ArrayDeque<byte[]> heldFrames = new ArrayDeque<>();
        private Endpoint remote = this;
        private boolean hasSentOpen;
        private boolean isOpen;
        private boolean isClosed;
        private boolean isReadEnabled = true;
        private long sentBytes;
        private volatile long deliveredBytes;
        private @Nullable Object attachment;

        Endpoint(Side side, LinkListener listener) {
            this.side = side;
            this.listener = listener;
        }

        void handleEvent(int code, DirectBuffer buffer, int offset, int length) {
            if (code == CLOSE) {
                close();
                listener.onClose(this, "the link was closed");
            } else if (code == OPEN && !isClosed) {
                isOpen = true;
                if (!hasSentOpen) {
                    sendSignal(OPEN);
                }
                listener.onOpen(this);
            } else if (isOpen && isReadEnabled && heldFrames.isEmpty()) {
                deliverFrame(buffer, offset, length);
            } else if (isOpen) {
                heldFrames.add(new byte[length]);
                buffer.getBytes(offset, heldFrames.getLast());
            }
        }

        /** A batch holds the frames of other links too, so a client's exception ends only its own link. */
        void handleClientEvent(int code, DirectBuffer buffer, int offset, int length) {
            try {
                handleEvent(code, buffer, offset, length);
            } catch (RuntimeException | Error exception) {
                LoggerFactory.getLogger(InProcessNetwork.class).error("a link's listener failed", exception);
                close();
            }
        }

        void deliverHeldFrames() {
            while (isReadEnabled && !heldFrames.isEmpty()) {
                byte[] frame = heldFrames.remove();
                deliverFrame(new UnsafeBuffer(frame), 0, frame.length);
            }
        }

        @SuppressWarnings("NonAtomicVolatileUpdate") // Only this end's thread writes it.
        private void deliverFrame(DirectBuffer buffer, int offset, int length) {
            deliveredBytes += length;
            listener.onFrame(this, buffer, offset, length);
        }

        void sendSignal(int code) {
            hasSentOpen = true;
            side.output.writeEvent(remote, code, NO_BYTES, 0, 0);
            side.flush();
        }

        @Override
        public void send(DirectBuffer buffer, int offset, int length) {
            if (getQueuedBytes() > MAX_QUEUED_BYTES) {
                close();
            }
            if (isOpen) {
                sentBytes += length;
                side.output.writeEvent(remote, FRAME, buffer, offset, length);
            }
        }

        @Override
        public void flush() {
            side.flush();
        }

        @Override
        public long getQueuedBytes() {
            return Math.max(0, sentBytes - remote.deliveredBytes - BUFFER_BYTES);
        }

        @Override
        public void setReadEnabled(boolean isEnabled) {
            if (isEnabled && !isReadEnabled) {
                side.resumedEndpoints.add(this);
            }
            isReadEnabled = isEnabled;
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public PeerIdentity getPeer() {
            return PeerIdentity.ANONYMOUS;
        }

        @Override
        public boolean isInProcess() {
            return true;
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
            if (!isClosed) {
                isClosed = true;
                isOpen = false;
                heldFrames.clear();
                sendSignal(CLOSE);
            }
        }
    }
}
