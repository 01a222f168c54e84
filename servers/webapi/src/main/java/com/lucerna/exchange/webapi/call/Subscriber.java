package com.lucerna.exchange.webapi.call;

/** One stream of a WebSocket connection. Its methods may be called from any thread. */
public interface Subscriber {
    String getStreamName();

    /** Sends one JSON text. A subscriber that does not keep up is disconnected, so it never misses one silently. */
    void send(byte[] json);

    /** Closes the whole connection. */
    void close(String reason);

    /** Returns false once the stream is unsubscribed or its connection is closed. */
    boolean isActive();
}
