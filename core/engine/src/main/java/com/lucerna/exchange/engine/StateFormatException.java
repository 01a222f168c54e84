package com.lucerna.exchange.engine;

/** Reports a state chunk that is malformed, out of order or of an unknown version. */
public final class StateFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StateFormatException(String message) {
        super(message);
    }
}
