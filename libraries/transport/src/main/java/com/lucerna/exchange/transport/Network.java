package com.lucerna.exchange.transport;

import java.net.InetSocketAddress;

/**
 * Framed, ordered, authenticated connections for one thread. Listeners are called only from {@link #poll()}, never
 * from inside another call. A frame on the wire is a little-endian uint32 payload length followed by the payload.
 */
public interface Network extends AutoCloseable {
    /** Accepts connections on {@code address}. Throws if it cannot be bound. */
    void listen(InetSocketAddress address, LinkKind kind, LinkListener listener);

    /**
     * Starts a connection. The listener gets {@code onOpen} once it is authenticated, and exactly one {@code onClose}
     * whether or not it opened. An unresolved {@code address} is resolved without blocking this thread.
     */
    Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener);

    /** Returns the network that owns this one's sockets, which differs from it only for a decorator. */
    default Network getSocketNetwork() {
        return this;
    }

    /** Accepts only the {@link LinkKind#CLIENT} connections that threads of this process make through memory, if any. */
    default void listenInProcess(LinkListener listener) {}

    /** Delivers waiting events without blocking, and returns their count. */
    int poll();

    /** Returns whether the last {@link #poll()} left ready sockets unread. Later polls finish that round before they start the next. */
    default boolean isInRound() {
        return false;
    }

    @Override
    void close();
}
