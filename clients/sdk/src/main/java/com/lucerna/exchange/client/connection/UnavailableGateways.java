package com.lucerna.exchange.client.connection;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * The gateways at which a session of this thread has found no leader. While the cluster is down, the
 * other sessions would each spend a TLS handshake on the same answer.
 */
final class UnavailableGateways {
    private static final int PROBE_INTERVAL_MS = 100;

    private final Map<InetSocketAddress, Long> nextProbeMsByAddress = new HashMap<>();

    void addGateway(InetSocketAddress address, long nowMs) {
        nextProbeMsByAddress.put(address, nowMs + PROBE_INTERVAL_MS);
    }

    void removeGateway(InetSocketAddress address) {
        if (!nextProbeMsByAddress.isEmpty()) {
            nextProbeMsByAddress.remove(address);
        }
    }

    /** Returns whether a session may try {@code address}. One in each interval may try an unavailable gateway. */
    boolean tryStartSearch(InetSocketAddress address, long nowMs) {
        Long nextProbeMs = nextProbeMsByAddress.get(address);
        if (nextProbeMs != null && nowMs < nextProbeMs) {
            return false;
        }
        nextProbeMsByAddress.replace(address, nowMs + PROBE_INTERVAL_MS);
        return true;
    }
}
