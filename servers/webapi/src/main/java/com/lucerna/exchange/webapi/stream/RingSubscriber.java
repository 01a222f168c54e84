package com.lucerna.exchange.webapi.stream;

/** One public stream of a WebSocket connection. Its methods may be called from any thread. */
public interface RingSubscriber {
    /** Gives the subscriber its position. It delivers every event from there on, or its connection closes. */
    void attachCursor(EventRings.Cursor cursor);

    /** Closes the whole connection. */
    void close(String reason);

    /** Returns false once the stream is unsubscribed or its connection is closed. */
    boolean isActive();
}
