package com.lucerna.exchange.protocol;

/** Limits and reserved ids that clients, gateways and the engine share. */
public final class Limits {
    /** The most results that a session holds unconfirmed. */
    public static final int SESSION_WINDOW_SIZE = 16_384;

    public static final int MAX_COMMANDS_PER_FRAME = 256;
    /** The longest message list in one {@code Requests} frame. */
    public static final int MAX_COMMAND_LIST_BYTES = 32_000;

    public static final int MAX_CLIENT_ORDER_ID_LENGTH = 36;

    /** The outcome of a client transfer id with this prefix is kept for 10 minutes, and that of any other without a time limit. */
    public static final String TEMPORARY_TRANSFER_ID_PREFIX = "tmp-";

    /**
     * Before 32 lower-case hex digits, which a gateway derives from a signature, this prefix makes the id temporary and is no part
     * of it. Rules before version 6 reject its space, so they never store the id under a second key.
     */
    public static final String DERIVED_TRANSFER_ID_PREFIX = "tmp ";

    public static final int DERIVED_TRANSFER_ID_DIGITS = 32;

    public static final int MAX_SHARDS_PER_GATEWAY = 16;
    /** The slots from here to those for market data are the web API's. Its clients retry by client order id. */
    public static final int FIRST_WEB_SLOT = 256;

    /** A gateway serves the sessions from this slot on with the threads that it keeps for market data. */
    public static final int FIRST_MARKET_DATA_SLOT = 1 << 15;

    /** The observer's slot for a gateway's own bulk reads. No client can cause them, so they have no rate limit. */
    public static final int BULK_OBSERVER_SLOT = 1;

    public static final int MAX_MARKET_ID = 2_048;
    /** Also the highest key id. */
    public static final int MAX_ACCOUNT_ID = (1 << 26) - 1;

    /** From rules version 6 on, only the engine assigns the ids from here to {@link #LAST_ENGINE_ID}: to sub-accounts and created keys. */
    public static final int FIRST_ENGINE_ID = 16_000_000;

    /** Starts the second half of the ids that owner keys share, each of which takes more of their quota. */
    public static final int FIRST_SCARCE_ENGINE_ID = 18_000_000;

    public static final int LAST_ENGINE_ID = 23_999_999;

    /** The registry assigns the account ids from here to {@link #LAST_OWNER_KEY_ID} to owner keys. Each such key has the id of its account. */
    public static final int FIRST_OWNER_KEY_ID = 40_000_000;

    public static final int LAST_OWNER_KEY_ID = 59_999_999;

    public static final int INSURANCE_ACCOUNT_ID = 0;
    public static final int FEE_ACCOUNT_ID = 1;
    /** The account id in a {@code LinkQuery} of the conflated depth, which may lag and so awaits no mass cancel. */
    public static final int CONFLATED_DEPTH_ACCOUNT_ID = -1;
    /**
     * The key of the exchange's own readers of public data. A gateway accepts it without a log entry or an account.
     */
    public static final int OBSERVER_KEY_ID = 0;

    /** The key with the admin and read scopes that exists from genesis, on the fee account. */
    public static final int ADMIN_KEY_ID = 1;

    /** Money is an integer count of 10^-6 of the quote currency. */
    public static final int CASH_DECIMALS = 6;

    /** The {@code triggerPriceTicks} of an {@code AmendMatchingOrder} that every order matches. */
    public static final long ANY_TRIGGER_PRICE = -1;

    /** The time for which a listen key stays valid after its last renewal. */
    public static final long LISTEN_KEY_LIFETIME_MS = 3_600_000;

    private Limits() {}

    public static boolean isWebSlot(int slot) {
        return slot >= FIRST_WEB_SLOT && slot < FIRST_MARKET_DATA_SLOT;
    }

    public static boolean isMarketDataSession(int keyId, int slot) {
        return keyId == OBSERVER_KEY_ID || slot >= FIRST_MARKET_DATA_SLOT;
    }

    /** Returns whether an account id or key id is reserved for an owner key. */
    public static boolean isOwnerKeyId(int id) {
        return id >= FIRST_OWNER_KEY_ID && id <= LAST_OWNER_KEY_ID;
    }

    /** Returns whether an account id or key id is in the range for sub-accounts and created keys. */
    public static boolean isEngineId(int id) {
        return id >= FIRST_ENGINE_ID && id <= LAST_ENGINE_ID;
    }
}
