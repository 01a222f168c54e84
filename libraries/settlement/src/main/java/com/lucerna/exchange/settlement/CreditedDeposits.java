package com.lucerna.exchange.settlement;

/** The number of the last deposit that the exchange has credited, and the sum up to it. */
public record CreditedDeposits(long depositCursor, long depositedTotal) {
    public static final CreditedDeposits NONE = new CreditedDeposits(0, 0);
}
