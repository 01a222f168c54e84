package com.lucerna.exchange.webapi.call;

/** A WebSocket connection that receives stream events. Its methods may be called from any thread. */
public interface Subscriber {
    /** Sends one JSON text. A subscriber that does not keep up is disconnected, so it never misses one silently. */
    void send(byte[] json);

    void close(String reason);
}
