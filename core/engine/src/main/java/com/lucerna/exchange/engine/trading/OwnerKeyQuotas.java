package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.protocol.Limits;

/**
 * What an owner with an owner key may store. Anyone with money can become many such owners, so together they can take only half of the
 * ids and sessions, and the administrator's traders keep the rest.
 */
final class OwnerKeyQuotas {
    static final int MAX_CREATED_KEYS = 256;
    static final int MAX_SUB_ACCOUNTS = 16;
    static final int MAX_SESSIONS_PER_KEY = 32;

    /** The highest id of a sub-account or a created key. */
    static final int MAX_ASSIGNED_ID = Limits.FIRST_OWNER_KEY_ID / 2;

    /** No session is created while the exchange has this many. */
    static final int MAX_SESSIONS = EngineLimits.MAX_SESSIONS / 2;

    private OwnerKeyQuotas() {}
}
