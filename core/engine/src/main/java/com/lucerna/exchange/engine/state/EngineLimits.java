package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.protocol.Limits;

/** The limits in the first table of {@code docs/trading-rules.md}. */
public final class EngineLimits {
    /** This limit and the next two size the tables. {@code Rules.getIdLimits} has those of each rules version. */
    public static final int MAX_MARKET_ID = Limits.MAX_MARKET_ID;
    /** The highest account id and key id. */
    public static final int MAX_ID = Limits.MAX_ACCOUNT_ID;

    /** The pairs of account and market that have ever had a chosen leverage or margin mode. */
    static final int MAX_MARGIN_SETTINGS = 1 << 25;

    /** The ids above {@link #MAX_ID} up to this one are those of {@link MarginSettings isolated accounts}. */
    public static final int MAX_ISOLATED_ID = MAX_ID + MAX_MARGIN_SETTINGS;

    /** It bounds the sum over an isolated position's orders. */
    public static final int MAX_ISOLATED_ORDERS = 200;

    public static final int MAX_SESSIONS = (1 << 24) - 1;

    public static final long BALANCE_LIMIT = 1L << 59;
    public static final long MAX_NOTIONAL = 1L << 53;
    /** Bounds the notional of an account's positions at the highest prices, and so every sum over its positions. */
    public static final long MAX_ACCOUNT_NOTIONAL = 1L << 61;
    /** Open orders are not within that bound, so an account's initial margin saturates here. */
    public static final long MAX_INITIAL_MARGIN = 1L << 62;

    public static final int DEFAULT_MAX_OPEN_ORDERS = 100_000;
    public static final int MAX_OPEN_ORDERS = 1 << 28;

    /** Before rules version 3, the oldest closed order is forgotten beyond this count. */
    public static final int MAX_CLOSED_ORDERS = 1 << 20;

    public static final int MAX_KNOWN_ORDERS = MAX_OPEN_ORDERS + MAX_CLOSED_ORDERS;

    /** Twice the closed web orders and rejections at which the busiest accounts are limited. */
    static final int MAX_IDEMPOTENCY_ENTRIES = 1 << 27;

    /** An account's limit of closed orders of the web API, as a multiple of its limit of open orders. */
    static final int CLOSED_WEB_ORDERS_PER_OPEN_ORDER = 10;

    /** While this many are known in all, that limit is at most {@link #REDUCED_CLOSED_WEB_ORDER_LIMIT}. */
    static final int LIMIT_REDUCTION_WEB_ORDER_COUNT = 1 << 25;

    public static final int REDUCED_CLOSED_WEB_ORDER_LIMIT = 256;

    /** Under memory pressure it replaces that limit for an order that can reduce a position. */
    public static final int REDUCING_CLOSED_WEB_ORDER_LIMIT = 1_024;

    public static final int MAX_REDUCE_ONLY_ORDERS = 32;
    public static final int MAX_UNTRIGGERED_ORDERS = 1_024;

    /** It bounds the removals that follow the close of a position. */
    public static final int MAX_TIED_ORDERS = 32;

    /** By how many reduce-only orders an account may exceed its limits of orders while its cancelled orders await removal. */
    public static final int MAX_REPLACEMENT_ORDERS = 64;
    /** Under memory pressure, the limit of both kinds for a position whose account has its reserved orders. */
    public static final int MAX_PROTECTIVE_ORDERS = 4;

    public static final int MAX_SESSIONS_PER_KEY = 256;
    static final int MAX_QUOTE_GROUPS = 1 << 24;

    public static final int MAX_PRICE_LEVELS = (1 << 25) - 1;
    /** From rules version 4, each account can rest this many orders whatever the others do. */
    public static final int RESERVED_OPEN_ORDERS = 16;
    /** The levels beyond this count are those of the reserved orders of 2^20 accounts. */
    static final int MAX_SHARED_PRICE_LEVELS = MAX_PRICE_LEVELS - (1 << 20) * RESERVED_OPEN_ORDERS;

    /** While this many results are stored in all, a session's window is {@link #REDUCED_WINDOW_SIZE}. */
    public static final int WINDOW_REDUCTION_RESULT_COUNT = 1 << 27;

    public static final int REDUCED_WINDOW_SIZE = 32;
    public static final int MAX_TIERS = 8;
    public static final int MAX_PRICE_SOURCES = 16;
    public static final int MAX_WAITING_REPORTS = 6;

    /** At this count of nonzero positions and armed dead-man switches, commands that could add one are refused. */
    static final int MAX_POSITIONS_AND_SWITCHES = 1 << 26;

    /**
     * The capacity of the table of position records. A record in use has an open order, a position or a switch, so at most
     * 5/8 are in use. {@link PositionSweeper} keeps the unused ones within the rest.
     */
    static final int MAX_POSITIONS = 1 << 29;

    private EngineLimits() {}
}
