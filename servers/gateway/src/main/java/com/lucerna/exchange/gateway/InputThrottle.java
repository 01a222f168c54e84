package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Stops reading the connections of accounts that are ahead of their budget, which delays their frames and refuses none. The
 * frames of a paced burst may have arrived at its start, so their timeout counts from there, and pacing ends before it.
 */
final class InputThrottle {
    /** The time that the last requests of a burst have for their results. */
    private static final long RESULT_ALLOWANCE_NS = MILLISECONDS.toNanos(100);

    /** The requests that a connection forwards from a pause for pacing until it has no unread frame. */
    static final class Burst {
        final ClientConnection client;
        final long startNs;
        long lastSequence;

        Burst(ClientConnection client, long startNs) {
            this.client = client;
            this.startNs = startNs;
        }
    }

    private final ArrayDeque<ClientConnection> pausedClients = new ArrayDeque<>();
    private final ArrayDeque<ClientConnection> resumedClients = new ArrayDeque<>();
    private final ArrayDeque<Burst> bursts = new ArrayDeque<>();
    private final long holdTimeoutNs;

    InputThrottle(GatewaySettings settings) {
        holdTimeoutNs = MILLISECONDS.toNanos(settings.holdTimeoutMs());
    }

    void pauseIfThrottled(ClientConnection client, long nowNs) {
        if (!client.isReadPaused && isThrottled(client, nowNs)) {
            client.isReadPaused = true;
            client.link.setReadEnabled(false);
            pausedClients.add(client);
            if (client.burst == null && client.getBudget().isPaced(nowNs)) {
                client.burst = new Burst(client, nowNs);
                bursts.add(client.burst);
            }
        }
    }

    private boolean isThrottled(ClientConnection client, long nowNs) {
        boolean canPace = client.burst == null || nowNs - client.burst.startNs < holdTimeoutNs - RESULT_ALLOWANCE_NS;
        return client.getResumeBudget().isOverdrawn(nowNs)
                || (canPace && client.getBudget().isPaced(nowNs));
    }

    /** Removes and returns a burst whose timeout has passed, or returns null. */
    @Nullable
    Burst pollOverdueBurst(long nowNs) {
        if (bursts.isEmpty() || nowNs - bursts.getFirst().startNs < holdTimeoutNs) {
            return null;
        }
        Burst burst = bursts.removeFirst();
        if (burst.equals(burst.client.burst)) {
            endBurst(burst.client);
        }
        return burst;
    }

    private static void endBurst(ClientConnection client) {
        if (client.burst != null) {
            client.burst.lastSequence = client.lastForwardedSequence;
            client.burst = null;
        }
    }

    void pollTimers(long nowNs) {
        // These have been read since the previous call.
        for (ClientConnection client; (client = resumedClients.poll()) != null; ) {
            if (!client.isReadPaused) {
                endBurst(client);
            }
        }
        for (int count = pausedClients.size(); count > 0; count--) {
            ClientConnection client = pausedClients.removeFirst();
            if (client.state != ClientConnection.State.CLOSED && isThrottled(client, nowNs)) {
                pausedClients.add(client);
            } else {
                client.isReadPaused = false;
                client.link.setReadEnabled(true);
                resumedClients.add(client);
            }
        }
    }
}
