package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.StopFlagsDecoder;
import com.lucerna.exchange.protocol.sbe.StopFlagsEncoder;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The further terms of an order with a trigger. They need rules version 5.
 *
 * @param followsLastPrice whether the trigger follows the last trade in place of the mark
 * @param isPriceProtected whether the order waits while those two prices differ by over 5%
 * @param endsWithPosition whether a reduce-only order is cancelled when its position closes or flips
 * @param closesPosition whether a market order with the quantity 0 takes the position's size when it fires
 * @param callbackPpm if positive, a market order is a trailing stop, whose trigger price activates it, or is 0 for the present price
 */
public record StopOptions(
        boolean followsLastPrice,
        boolean isPriceProtected,
        boolean endsWithPosition,
        boolean closesPosition,
        int callbackPpm) {
    public static final StopOptions NONE = new StopOptions(false, false, false, false, 0);

    public StopOptions withLastPrice() {
        return new StopOptions(true, isPriceProtected, endsWithPosition, closesPosition, callbackPpm);
    }

    public StopOptions withPriceProtection() {
        return new StopOptions(followsLastPrice, true, endsWithPosition, closesPosition, callbackPpm);
    }

    public StopOptions withEndAtClose() {
        return new StopOptions(followsLastPrice, isPriceProtected, true, closesPosition, callbackPpm);
    }

    /** It includes {@link #withEndAtClose}. */
    public StopOptions withWholePosition() {
        return new StopOptions(followsLastPrice, isPriceProtected, true, true, callbackPpm);
    }

    public StopOptions withCallbackPpm(int newCallbackPpm) {
        return new StopOptions(followsLastPrice, isPriceProtected, endsWithPosition, closesPosition, newCallbackPpm);
    }

    public boolean isTrailing() {
        return callbackPpm != 0;
    }

    /** Converts a callback in percent, or throws {@link IllegalArgumentException} unless it is a whole ppm above 0 and below 100. */
    public static int toCallbackPpm(String name, BigDecimal percent) {
        long callbackPpm = Decimals.divideExactly(name, percent, new BigDecimal("0.0001"));
        if (callbackPpm < 1 || callbackPpm > 999_999) {
            throw new IllegalArgumentException(name + "=" + percent.toPlainString() + " is not above 0 and below 100");
        }
        return (int) callbackPpm;
    }

    public BigDecimal getCallbackPercent() {
        return BigDecimal.valueOf(callbackPpm, 4).stripTrailingZeros();
    }

    /** {@code flags} is null in a message without these terms. */
    static StopOptions decodeOptions(@Nullable StopFlagsDecoder flags, int callbackPpm) {
        return flags == null || (flags.isEmpty() && callbackPpm == 0)
                ? NONE
                : new StopOptions(
                        flags.lastPrice(),
                        flags.priceProtect(),
                        flags.endsWithPosition(),
                        flags.closePosition(),
                        callbackPpm);
    }

    void encodeFlags(StopFlagsEncoder flags) {
        flags.lastPrice(followsLastPrice)
                .priceProtect(isPriceProtected)
                .endsWithPosition(endsWithPosition)
                .closePosition(closesPosition);
    }
}
