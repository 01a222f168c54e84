package com.lucerna.exchange.settlement;

/** A registry call that did not succeed. */
public abstract sealed class RegistryException extends RuntimeException
        permits RegistryRefusalException, RegistryUnavailableException {
    private static final long serialVersionUID = 1L;

    RegistryException(String message) {
        super(message);
    }
}
