package com.lucerna.exchange.protocol;

/** The prices at which stops fire, for the engine and its clients. */
public final class StopPrices {
    /** A stop with {@code priceProtect} waits while the last price and the mark differ by more than this part of the mark. */
    public static final int MAX_PROTECTED_DEVIATION_PPM = 50_000;

    private static final long MILLION = 1_000_000;

    private StopPrices() {}

    /** Returns how far the price must move back from {@code extremeTicks} for a trailing stop to fire. */
    public static long computeCallbackTicks(long extremeTicks, int callbackPpm) {
        return Math.max(1, extremeTicks * callbackPpm / MILLION);
    }

    public static boolean exceedsProtectedDeviation(long lastTicks, long markTicks) {
        return Math.abs(lastTicks - markTicks) * MILLION > markTicks * MAX_PROTECTED_DEVIATION_PPM;
    }
}
