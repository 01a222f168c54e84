package com.lucerna.exchange.protocol;

/** The encoding of a request's {@code expiresAtMs}. */
public final class RequestExpiry {
    private RequestExpiry() {}

    /** Uses {@code logTimeMs}, which a correction of the clocks can set back, only if {@code requestTimeMs} is 0. */
    public static long encodeExpiry(long logTimeMs, long requestTimeMs, long lifetimeMs) {
        return requestTimeMs == 0 ? logTimeMs + lifetimeMs : -(requestTimeMs + lifetimeMs);
    }
}
