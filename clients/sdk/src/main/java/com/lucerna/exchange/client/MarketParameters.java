package com.lucerna.exchange.client;

import java.math.BigDecimal;
import java.util.List;

/** The definition of a market. docs/trading-rules.md explains each field; rates are in parts per million. */
public record MarketParameters(
        int marketId,
        String symbol,
        long tickSizeNanos,
        long lotSizeNanos,
        int makerFeePpm,
        int takerFeePpm,
        int priceBandPpm,
        int liquidationSlippagePpm,
        int liquidationPenaltyPpm,
        int maxFundingRatePpm,
        long fundingIntervalMs,
        long indexTimeoutMs,
        long impactNotional,
        long maxOrderLots,
        long maxPositionLots,
        long maxPriceTicks,
        long maxOpenInterestLots,
        int maxBasisPpm,
        int minSourceCount,
        List<MarginTier> tiers) {
    private static final int NANOS_SCALE = 9;

    /** The initial margin rate of the notional from {@code minNotional} up to the next tier. */
    public record MarginTier(long minNotional, int initialMarginPpm) {}

    public BigDecimal toPrice(long priceTicks) {
        return BigDecimal.valueOf(tickSizeNanos, NANOS_SCALE)
                .stripTrailingZeros()
                .multiply(BigDecimal.valueOf(priceTicks));
    }

    public BigDecimal toQuantity(long lots) {
        return BigDecimal.valueOf(lotSizeNanos, NANOS_SCALE)
                .stripTrailingZeros()
                .multiply(BigDecimal.valueOf(lots));
    }

    /** Throws {@link IllegalArgumentException} unless {@code price} is a whole number of ticks. */
    public long toTicks(BigDecimal price) {
        return Decimals.divideExactly("price", price, toPrice(1));
    }

    /** Throws {@link IllegalArgumentException} unless {@code quantity} is a whole number of lots. */
    public long toLots(BigDecimal quantity) {
        return Decimals.divideExactly("quantity", quantity, toQuantity(1));
    }
}
