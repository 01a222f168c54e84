package com.lucerna.exchange.gateway;

import java.util.ArrayDeque;

/** Stops reading the connections of accounts that are ahead of their budget, which delays their frames and refuses none. */
final class InputThrottle {
    private final ArrayDeque<ClientConnection> pausedClients = new ArrayDeque<>();

    void pauseIfThrottled(ClientConnection client, long nowNs) {
        if (!client.isReadPaused && client.getBudget().isThrottled(nowNs)) {
            client.isReadPaused = true;
            client.link.setReadEnabled(false);
            pausedClients.add(client);
        }
    }

    void pollTimers(long nowNs) {
        for (int count = pausedClients.size(); count > 0; count--) {
            ClientConnection client = pausedClients.removeFirst();
            if (client.state != ClientConnection.State.CLOSED
                    && client.getBudget().isThrottled(nowNs)) {
                pausedClients.add(client);
            } else {
                client.isReadPaused = false;
                client.link.setReadEnabled(true);
            }
        }
    }
}
