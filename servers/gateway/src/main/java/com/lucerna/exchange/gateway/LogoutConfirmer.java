package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.sbe.CloseReason;
import java.util.ArrayDeque;

/**
 * Answers a {@code Logout}. With cancel-on-disconnect, the answer waits until the cluster has executed the clean disconnect,
 * because the loss of this shard before that would cancel the account's orders.
 */
final class LogoutConfirmer {
    private record PendingLogout(ClientConnection client, long entry) {}

    private final ShardParts parts;
    private final SessionService sessions;
    private final ArrayDeque<PendingLogout> pendingLogouts = new ArrayDeque<>();

    LogoutConfirmer(ShardParts parts, SessionService sessions) {
        this.parts = parts;
        this.sessions = sessions;
    }

    /** Takes over a connection that has logged out and awaits no result. */
    void finishLogout(ClientConnection client) {
        if (!client.cancelsOnDisconnect) {
            parts.clients().close(client, CloseReason.LOGGED_OUT, "");
            return;
        }
        // A revalidation that is due must precede the disconnect.
        parts.clients().checkSessionConfirmed(client);
        pendingLogouts.add(new PendingLogout(client, parts.queue().getTailPosition()));
        sessions.logDisconnect(client, /* isCleanLogout= */ true);
        client.isDisconnectLogged = true;
    }

    void pollTimers() {
        while (!pendingLogouts.isEmpty()) {
            boolean isExecuted =
                    pendingLogouts.getFirst().entry() < parts.queue().getHeadPosition();
            if (!isExecuted && !parts.admission().isMajorityLost()) {
                return;
            }
            ClientConnection client = pendingLogouts.removeFirst().client();
            // The notice that the session had ended before the disconnect may have been lost with a leader.
            if (isExecuted && parts.clients().isConfirmedByPresentLeader(client)) {
                parts.clients().close(client, CloseReason.LOGGED_OUT, "");
            } else {
                parts.clients()
                        .close(
                                client,
                                CloseReason.SESSION_LOST,
                                "the cluster has not confirmed the logout, so cancel-on-disconnect may fire");
            }
        }
    }
}
