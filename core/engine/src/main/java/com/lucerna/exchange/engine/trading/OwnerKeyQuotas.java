package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.protocol.Limits;

/**
 * What an owner with an owner key may store. Anyone with money can become many such owners, so together they can take only half of the
 * ids and sessions, and the administrator's traders keep the rest.
 */
final class OwnerKeyQuotas {
    static final int MAX_SUB_ACCOUNTS = 16;
    static final int MAX_SESSIONS_PER_KEY = 32;

    /** The highest id of a sub-account or a created key, which is in the middle of the engine's range. */
    private static final int MAX_ASSIGNED_ID = 20_000_000;

    /** No session is added while the exchange has this many. */
    static final int MAX_SESSIONS = EngineLimits.MAX_SESSIONS / 2;

    private OwnerKeyQuotas() {}

    /** Returns the highest id of an owner's sub-account or created key. */
    static int getMaxAssignedId(Rules rules, boolean hasOwnerKey) {
        if (hasOwnerKey) {
            return MAX_ASSIGNED_ID;
        }
        return rules.separatesIdRanges() ? Limits.LAST_ENGINE_ID : EngineLimits.MAX_ID;
    }
}
