package com.lucerna.exchange.transport;

/** The authentication and frame limits of a link. A larger frame closes the link. */
public enum LinkKind {
    /** Mutual TLS between servers and administration tools. */
    INTERNAL(8 << 20, 8 << 20),
    /** TLS from a client to a gateway; only the gateway presents a certificate. */
    CLIENT(32 << 10, 1 << 20);

    private final int maxFrameBytesToServer;
    private final int maxFrameBytesToClient;

    LinkKind(int maxFrameBytesToServer, int maxFrameBytesToClient) {
        this.maxFrameBytesToServer = maxFrameBytesToServer;
        this.maxFrameBytesToClient = maxFrameBytesToClient;
    }

    public int getMaxFrameBytesToServer() {
        return maxFrameBytesToServer;
    }

    public int getMaxFrameBytesToClient() {
        return maxFrameBytesToClient;
    }
}
