package com.lucerna.exchange.protocol;

/** Reports a frame that is malformed, or that its sender may not send. It costs that link and nothing else. */
public final class MalformedFrameException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedFrameException(String message) {
        super(message);
    }
}
