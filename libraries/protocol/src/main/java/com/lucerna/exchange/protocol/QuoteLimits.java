package com.lucerna.exchange.protocol;

/** The limits of mass quotes that clients and the engine share. */
public final class QuoteLimits {
    /** The most levels on one side of a {@code MassQuote}. */
    public static final int MAX_LEVELS = 64;

    /** The number of an account's quote groups, whose ids start at 0. */
    public static final int GROUP_COUNT = 16;

    private QuoteLimits() {}
}
