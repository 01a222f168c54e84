package com.lucerna.exchange.engine.state;

/** The limits in the first table of {@code docs/trading-rules.md}. */
public final class EngineLimits {
    public static final int MAX_MARKET_ID = 256;
    /** The highest account id, key id and session id. */
    public static final int MAX_ID = (1 << 22) - 1;

    public static final long BALANCE_LIMIT = 1L << 59;
    public static final long MAX_NOTIONAL = 1L << 53;
    public static final int DEFAULT_MAX_OPEN_ORDERS = 100_000;
    public static final int MAX_OPEN_ORDERS = 1 << 28;
    public static final int MAX_CLOSED_ORDERS = 1 << 20;
    public static final int MAX_REDUCE_ONLY_ORDERS = 32;
    public static final int MAX_SESSIONS_PER_KEY = 256;
    public static final int MAX_TIERS = 8;
    public static final int MAX_PRICE_SOURCES = 16;

    private EngineLimits() {}
}
