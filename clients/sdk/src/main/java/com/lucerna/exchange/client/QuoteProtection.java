package com.lucerna.exchange.client;

/**
 * The limits at which the exchange cancels a group's quotes in all markets. Notionals are in cash units, and a limit of 0 is off.
 *
 * @param windowMs the time from a first fill during which fills add up
 * @param freezeMs the time for which the group's quotes are then rejected, or 0 for until a reset
 * @param maxNotional the limit of buys plus sells
 * @param maxNetNotional the limit of the difference between buys and sells
 */
public record QuoteProtection(long windowMs, long freezeMs, long maxNotional, long maxNetNotional) {
    public static final QuoteProtection NONE = new QuoteProtection(0, 0, 0, 0);
}
