package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which session a login replaces at {@code max_connections}. Only an accepted login names its owner, and it has then ended its
 * client's other connection. So the owners of recent keys are remembered, and their logins can be refused without effect.
 */
final class SessionShares {
    /** One trading and one market data connection. A login goes to another gateway rather than replace one of these. */
    private static final int RESERVED_SESSIONS_PER_OWNER = 2;

    private record KeyHolder(int ownerId, byte scopes) {}

    private final SourceQuota<ClientConnection> sessionsByOwner = new SourceQuota<>(Integer.MAX_VALUE);
    private final SequencedMap<Integer, KeyHolder> holdersByKeyId = new LinkedHashMap<>();
    private final int maxKeyCount;

    SessionShares(int maxConnections) {
        maxKeyCount = 2 * maxConnections;
    }

    void addSession(ClientConnection client) {
        sessionsByOwner.addItem(client.budgetAccountId, client);
        holdersByKeyId.putLast(client.keyId, new KeyHolder(client.budgetAccountId, client.scopes));
        if (holdersByKeyId.size() > maxKeyCount) {
            holdersByKeyId.pollFirstEntry();
        }
    }

    void removeSession(ClientConnection client) {
        sessionsByOwner.removeItem(client);
    }

    /** Returns whether the key had the admin or the oracle scope at a recent login on this shard. */
    boolean isKnownPrivilegedKey(int keyId) {
        KeyHolder holder = holdersByKeyId.get(keyId);
        return holder != null && (ScopesDecoder.admin(holder.scopes()) || ScopesDecoder.oracle(holder.scopes()));
    }

    /** Returns false if no owner exceeds its reserve, or if the login is known to have no claim on any session. */
    boolean canReplaceSession(int keyId, int slot) {
        KeyHolder holder = holdersByKeyId.get(keyId);
        return sessionsByOwner.findExcessItem(RESERVED_SESSIONS_PER_OWNER) != null
                && (holder == null
                        || findWeakerSession(holder.ownerId(), holder.scopes()) != null
                        || sessionsByOwner.findOldestItem(
                                        holder.ownerId(), other -> other.keyId == keyId && other.slot == slot)
                                != null);
    }

    /** Returns the session to close for an accepted login, or null if all are reserved. The largest owner replaces one of its own. */
    @Nullable
    ClientConnection selectReplacedSession(int ownerId, byte scopes) {
        ClientConnection weaker = findWeakerSession(ownerId, scopes);
        if (weaker != null || sessionsByOwner.getItemCount(ownerId) <= RESERVED_SESSIONS_PER_OWNER) {
            return weaker;
        }
        ClientConnection own = selectSessionOf(ownerId);
        // A key that may not cancel orders must not cause their cancellation.
        return own != null && own.cancelsOnDisconnect && !ScopesDecoder.trade(scopes) ? null : own;
    }

    /** Returns a session of the owner that has the most, or else one of {@code ownerId} that {@code scopes} can control. Neither can replace the new one in turn. */
    private @Nullable ClientConnection findWeakerSession(int ownerId, byte scopes) {
        ClientConnection excess = sessionsByOwner.findExcessItem(
                Math.max(RESERVED_SESSIONS_PER_OWNER, sessionsByOwner.getItemCount(ownerId) + 1));
        if (excess != null) {
            return selectSessionOf(excess.budgetAccountId);
        }
        int controlRank = getControlRank(scopes);
        return controlRank == 0
                ? null
                : sessionsByOwner.findOldestItem(ownerId, other -> getControlRank(other.scopes) < controlRank);
    }

    /** Prefers a session whose end cancels no order. */
    private @Nullable ClientConnection selectSessionOf(int ownerId) {
        ClientConnection harmless = sessionsByOwner.findOldestItem(ownerId, other -> !other.cancelsOnDisconnect);
        return harmless != null ? harmless : sessionsByOwner.findOldestItem(ownerId, _ -> true);
    }

    private static int getControlRank(byte scopes) {
        if (ScopesDecoder.manage(scopes)) {
            return 2;
        }
        return ScopesDecoder.risk(scopes) ? 1 : 0;
    }
}
