package com.lucerna.exchange.gateway;

/** A client broke the protocol. The message is sent to it, and its connection is closed. */
final class ProtocolException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ProtocolException(String message) {
        super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }

    static void checkField(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new ProtocolException(name + "=" + value + " is outside [" + min + ", " + max + "]");
        }
    }
}
