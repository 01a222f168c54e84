package com.lucerna.exchange.engine;

/** Learns of the API keys that an engine issues and revokes, on that engine's thread. It must not block or throw. */
@FunctionalInterface
public interface KeyListener {
    void onKeyChanged(int keyId, boolean isRevoked);
}
