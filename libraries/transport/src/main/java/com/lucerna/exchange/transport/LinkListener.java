package com.lucerna.exchange.transport;

import org.agrona.DirectBuffer;

/** Receives the events of links, on the thread that calls {@link Network#poll()}. */
public interface LinkListener {
    void onOpen(Link link);

    /** Delivers one frame's payload. The buffer is valid only during the call. */
    void onFrame(Link link, DirectBuffer buffer, int offset, int length);

    /** Precedes the close of a link whose peer announced a frame over the limit, so that an error can be sent. */
    default void onOversizedFrame(Link link, long frameBytes) {}

    /** Reports the end of a link; {@code reason} is a description for logs and error messages. */
    void onClose(Link link, String reason);
}
