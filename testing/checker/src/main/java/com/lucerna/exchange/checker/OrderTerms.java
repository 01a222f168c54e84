package com.lucerna.exchange.checker;

/** Packs the side, price and total quantity of an order into one {@code long}. */
public final class OrderTerms {
    /** Stands for an order that is not open. */
    public static final long CLOSED = 0;

    private static final int QUANTITY_BITS = 27;
    public static final long MAX_QUANTITY_LOTS = (1L << QUANTITY_BITS) - 1;
    public static final long MAX_PRICE_TICKS = (1L << (Long.SIZE - QUANTITY_BITS - 2)) - 1;

    private OrderTerms() {}

    /** Clamps the price and the quantity to at least 1 and at most their maximum. */
    public static long pack(boolean isBuy, long priceTicks, long quantityLots) {
        return Math.clamp(priceTicks, 1, MAX_PRICE_TICKS) << (QUANTITY_BITS + 1)
                | Math.clamp(quantityLots, 1, MAX_QUANTITY_LOTS) << 1
                | (isBuy ? 1 : 0);
    }

    public static boolean isBuy(long terms) {
        return (terms & 1) != 0;
    }

    public static long getPriceTicks(long terms) {
        return terms >>> (QUANTITY_BITS + 1);
    }

    public static long getQuantityLots(long terms) {
        return (terms >>> 1) & MAX_QUANTITY_LOTS;
    }

    static String describe(long terms) {
        return terms == CLOSED
                ? "closed"
                : (isBuy(terms) ? "buy" : "sell") + " priceTicks=" + getPriceTicks(terms) + " quantityLots="
                        + getQuantityLots(terms);
    }
}
