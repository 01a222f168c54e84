package com.lucerna.exchange.benchmarks.engine;

/** A feature of the rules that a mix can switch on for most of its traffic, to find those that make the engine slow. */
public enum Feature {
    CLIENT_ORDER_IDS,
    /** Cancels and amends name the order by its client order id. */
    TARGET_BY_CLIENT_ID,
    /** Orders with client order ids come from sessions of the web API, and so have idempotency entries. */
    WEB_ORDERS,
    /** Makers have chosen a leverage in all markets, and traders in the most popular third. */
    CHOSEN_LEVERAGE,
    /** Traders use isolated margin in the most popular third of the markets. */
    ISOLATED_MARGIN,
    /** Each sender is one of the eight sub-accounts of an owner. */
    SUB_ACCOUNTS,
    /** Each owner limits the notional of orders and positions, and prevents self-trades. */
    RISK_LIMITS,
    FEE_TIERS,
    /** One market, in which many accounts have positions, is halted after the set-up. */
    HALTED_MARKET,
    /** Each market has its own price reports, which are spread evenly over the interval. */
    SEPARATE_REPORTS,
    /** Most positions of makers are beyond the first margin tier. */
    MARGIN_TIERS,
    /** Resting orders expire after a day. */
    EXPIRY,
    /** Each order belongs to its session, for cancel-on-disconnect. */
    SESSION_SCOPE,
    /** About one in twenty commands is followed by a disconnect and a login. */
    RECONNECTS
}
