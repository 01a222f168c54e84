package com.lucerna.exchange.settlement;

/** The registry gave no answer. The request may have taken effect, and is safe to repeat. */
public final class RegistryUnavailableException extends RegistryException {
    private static final long serialVersionUID = 1L;

    public RegistryUnavailableException(String message) {
        super(message);
    }

    public RegistryUnavailableException(String message, Throwable cause) {
        super(message + ": " + cause);
        initCause(cause);
    }
}
