package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.Side;
import java.math.BigInteger;
import java.util.Arrays;

/** Unbounded products and divisions with a named rounding. */
final class Arithmetic {
    static final long MILLION = 1_000_000;
    static final long BILLION = 1_000_000_000;

    private Arithmetic() {}

    static BigInteger multiply(long... factors) {
        BigInteger product = BigInteger.ONE;
        for (long factor : factors) {
            product = product.multiply(BigInteger.valueOf(factor));
        }
        return product;
    }

    /** Divides by a positive {@code divisor}, rounding toward minus infinity. */
    static BigInteger divideFloor(BigInteger dividend, long divisor) {
        BigInteger bigDivisor = BigInteger.valueOf(divisor);
        return dividend.subtract(dividend.mod(bigDivisor)).divide(bigDivisor);
    }

    /** Divides by a positive {@code divisor}, rounding toward plus infinity. */
    static BigInteger divideCeil(BigInteger dividend, long divisor) {
        return divideFloor(dividend.negate(), divisor).negate();
    }

    static BigInteger divideTrunc(BigInteger dividend, long divisor) {
        return dividend.divide(BigInteger.valueOf(divisor));
    }

    static long applyPpmFloor(long amount, long ratePpm) {
        return divideFloor(multiply(amount, ratePpm), MILLION).longValueExact();
    }

    static long applyPpmCeil(long amount, long ratePpm) {
        return divideCeil(multiply(amount, ratePpm), MILLION).longValueExact();
    }

    static long clampToRange(BigInteger value, long minimum, long maximum) {
        return value.max(BigInteger.valueOf(minimum))
                .min(BigInteger.valueOf(maximum))
                .longValueExact();
    }

    /** Returns the sum, or throws {@link ArithmeticException} if it does not fit in int64. */
    static long sumExact(long... terms) {
        return Arrays.stream(terms).reduce(0, Math::addExact);
    }

    static boolean isInRange(long value, long minimum, long maximum) {
        return value >= minimum && value <= maximum;
    }

    static int getSign(Side side) {
        return side == Side.BUY ? 1 : -1;
    }

    static Side getOpposite(Side side) {
        return side == Side.BUY ? Side.SELL : Side.BUY;
    }
}
