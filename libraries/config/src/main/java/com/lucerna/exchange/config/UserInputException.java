package com.lucerna.exchange.config;

/** A failure that the user can correct. The command line prints its message without a stack trace. */
public final class UserInputException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UserInputException(String message) {
        super(message);
    }

    public UserInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
