package com.lucerna.exchange.transport;

/** The authentication and frame limits of a link. A larger frame closes the link. */
public enum LinkKind {
    /** Mutual TLS between servers and administration tools. */
    INTERNAL(8 << 20, 8 << 20, 5_000),
    /** TLS from a client to a gateway; only the gateway presents a certificate. */
    CLIENT(32 << 10, 1 << 20, 15_000);

    private final int maxFrameBytesToServer;
    private final int maxFrameBytesToClient;
    private final int handshakeTimeoutMs;

    LinkKind(int maxFrameBytesToServer, int maxFrameBytesToClient, int handshakeTimeoutMs) {
        this.handshakeTimeoutMs = handshakeTimeoutMs;
        this.maxFrameBytesToServer = maxFrameBytesToServer;
        this.maxFrameBytesToClient = maxFrameBytesToClient;
    }

    public int getMaxFrameBytesToServer() {
        return maxFrameBytesToServer;
    }

    public int getMaxFrameBytesToClient() {
        return maxFrameBytesToClient;
    }

    /** Returns the time allowed for the TCP and TLS handshakes together. */
    public int getHandshakeTimeoutMs() {
        return handshakeTimeoutMs;
    }
}
