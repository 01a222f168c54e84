package com.lucerna.exchange.engine.state;

import java.math.BigInteger;

/** Exact integer formulas whose intermediate product needs more than 64 bits. */
public final class Arithmetic {
    public static final long MILLION = 1_000_000;
    public static final long BILLION = 1_000_000_000;

    /** Its product with 10^6 fits int64. */
    private static final long MAX_UNSPLIT_AMOUNT = 1L << 43;

    private Arithmetic() {}

    /** Returns ceil(amount * ppm / 10^6), for {@code amount >= 0} and {@code abs(ppm) <= 10^6}. */
    public static long scalePpmUp(long amount, int ppm) {
        if (amount < MAX_UNSPLIT_AMOUNT && ppm >= 0) {
            return (amount * ppm + MILLION - 1) / MILLION;
        }
        return amount / MILLION * ppm + Math.ceilDiv(amount % MILLION * ppm, MILLION);
    }

    /** Returns floor(amount * ppm / 10^6), for {@code amount >= 0} and {@code abs(ppm) <= 10^6}. */
    public static long scalePpmDown(long amount, int ppm) {
        return -scalePpmUp(amount, -ppm);
    }

    /** Returns floor(a * b / divisor) for non-negative factors, or {@link Long#MAX_VALUE} if that is less. */
    public static long multiplyDivideDown(long a, long b, long divisor) {
        return fitsProduct(a, b) ? a * b / divisor : divideWide(a, b, 0, divisor);
    }

    /** Returns ceil(a * b / divisor) for non-negative factors, or {@link Long#MAX_VALUE} if that is less. */
    public static long multiplyDivideUp(long a, long b, long divisor) {
        return fitsProduct(a, b) ? Math.ceilDiv(a * b, divisor) : divideWide(a, b, divisor - 1, divisor);
    }

    /** Returns ceil(a * b / 10^9) for factors of any sign. */
    public static long scalePpbUp(long a, long b) {
        long bRemainder = Math.floorMod(b, BILLION);
        return a * Math.floorDiv(b, BILLION)
                + Math.floorDiv(a, BILLION) * bRemainder
                + Math.ceilDiv(Math.floorMod(a, BILLION) * bRemainder, BILLION);
    }

    /** Returns what {@link #scalePpbUp} adds by rounding, in billionths. */
    public static long getPpbRoundingExcess(long a, long b) {
        return Math.floorMod(-Math.floorMod(a, BILLION) * Math.floorMod(b, BILLION), BILLION);
    }

    private static boolean fitsProduct(long a, long b) {
        return Math.multiplyHigh(a, b) == 0 && a * b >= 0;
    }

    private static long divideWide(long a, long b, long addend, long divisor) {
        BigInteger quotient = BigInteger.valueOf(a)
                .multiply(BigInteger.valueOf(b))
                .add(BigInteger.valueOf(addend))
                .divide(BigInteger.valueOf(divisor));
        return quotient.bitLength() < Long.SIZE ? quotient.longValue() : Long.MAX_VALUE;
    }
}
