package com.lucerna.exchange.protocol;

/**
 * The rates that an account of a fee tier pays in a market: the lower of the two, but not so low that a trade with an account
 * without a tier costs the fee account money. If no tier's rebate exceeds any tier's taker rate, no pair of accounts does.
 * Neither rate exceeds the market's.
 */
public final class FeeRates {
    /** The highest rate. A tier with this rate leaves that of each market unchanged. */
    public static final int MAX_FEE_PPM = 10_000;

    private FeeRates() {}

    public static int computeMakerFeePpm(int marketMakerPpm, int marketTakerPpm, int tierMakerPpm) {
        return Math.max(Math.min(marketMakerPpm, tierMakerPpm), -marketTakerPpm);
    }

    public static int computeTakerFeePpm(int marketMakerPpm, int marketTakerPpm, int tierTakerPpm) {
        return Math.max(Math.min(marketTakerPpm, tierTakerPpm), -marketMakerPpm);
    }
}
