package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.protocol.Limits;

/** Bounds the key ids that one owner takes, because none is ever reused. It is a token bucket that gains a token each hour. */
final class KeyQuota {
    private static final long TOKEN_MS = 3_600_000;
    private static final int CAPACITY = 4_096;
    private static final int OWNER_KEY_CAPACITY = 1_024;

    /** At this cost, the faucet's 100,000 owners cannot take all ids from {@link Limits#FIRST_SCARCE_ENGINE_ID} on at once. */
    private static final int SCARCE_ID_COST = 64;

    /** Rules version 5 adds no token. */
    private static final int V5_OWNER_KEY_CAPACITY = 256;

    private KeyQuota() {}

    /** Charges the creation of {@code keyId} to the owner, or returns false if its quota is too low. */
    static boolean tryChargeKey(ExchangeState state, int ownerId, int keyId) {
        boolean hasOwnerKey = state.owners.hasOwnerKey(ownerId);
        long member = state.owners.getMember(ownerId);
        if (state.getRules().refillsKeyQuota()) {
            long quotaTimeMs = Math.max(state.getSteadyMs(), MemberRecord.KEY_QUOTA_TIME_MS.get(member))
                    + TOKEN_MS * (hasOwnerKey && keyId >= Limits.FIRST_SCARCE_ENGINE_ID ? SCARCE_ID_COST : 1);
            if (quotaTimeMs - state.getSteadyMs() > TOKEN_MS * (hasOwnerKey ? OWNER_KEY_CAPACITY : CAPACITY)) {
                return false;
            }
            MemberRecord.KEY_QUOTA_TIME_MS.set(state.owners.claimMember(ownerId), quotaTimeMs);
        } else if (MemberRecord.CREATED_KEY_COUNT.get(member) >= (hasOwnerKey ? V5_OWNER_KEY_CAPACITY : CAPACITY)) {
            return false;
        }
        MemberRecord.CREATED_KEY_COUNT.add(state.owners.claimMember(ownerId), 1);
        return true;
    }
}
