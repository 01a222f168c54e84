package com.lucerna.exchange.consensus;

/** A peer's message breaks the protocol. Any other exception of a {@link RaftNode} is a local fault that stops the node. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MalformedMessageException(String message) {
        super(message);
    }
}
