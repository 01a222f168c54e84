package com.lucerna.exchange.consensus;

import org.agrona.DirectBuffer;

/** Carries the messages of a {@link RaftNode}. A message may be lost, for example while a link is closed. */
public interface RaftTransport {
    /** Copies one message into the link to {@code peerId}. It must not call back into the node. */
    void send(int peerId, DirectBuffer buffer, int offset, int length);

    /** As {@link #send}, over a second link that carries no entries, so that the message does not wait behind them. */
    void sendControl(int peerId, DirectBuffer buffer, int offset, int length);
}
