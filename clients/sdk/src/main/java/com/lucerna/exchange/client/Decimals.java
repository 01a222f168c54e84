package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Exact conversions between decimal numbers and the exchange's integer units. */
public final class Decimals {
    /** Bounds the cost of a division, which a number such as 1e999999999 would make enormous. */
    private static final int MAX_DIGITS = 40;

    private Decimals() {}

    public static BigDecimal toCashAmount(long cashUnits) {
        return BigDecimal.valueOf(cashUnits, Limits.CASH_DECIMALS);
    }

    public static long toCashUnits(BigDecimal amount) {
        return divideExactly("amount", amount, toCashAmount(1));
    }

    /** Returns {@code value / unit}, or throws {@link IllegalArgumentException} unless that is a 64-bit integer. */
    public static long divideExactly(String name, BigDecimal value, BigDecimal unit) {
        if (value.precision() > MAX_DIGITS || value.scale() > MAX_DIGITS || value.scale() < -MAX_DIGITS) {
            throw new IllegalArgumentException(name + " has more than " + MAX_DIGITS + " digits");
        }
        BigDecimal[] quotientAndRemainder = value.divideAndRemainder(unit);
        if (quotientAndRemainder[1].signum() != 0) {
            throw new IllegalArgumentException(
                    name + "=" + value.toPlainString() + " is not a multiple of " + unit.toPlainString());
        }
        BigInteger quotient = quotientAndRemainder[0].toBigInteger();
        if (quotient.bitLength() >= Long.SIZE) {
            throw new IllegalArgumentException(name + "=" + value.toPlainString() + " is too large");
        }
        return quotient.longValue();
    }
}
