package com.lucerna.exchange.loadgen.plan;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.List;

/**
 * A market of the workload in the exchange's units.
 *
 * @param tickValue the cash units that one lot is worth at a price of one tick
 */
public record MarketPlan(Workload.Market market, int marketId, long tickValue) {
    public static final long CASH_UNITS_PER_QUOTE = 1_000_000;
    public static final int TAKER_FEE_PPM = 450;

    private static final int MAKER_FEE_PPM = 150;
    /** Wide enough for a sweep through the whole preloaded book, and for orders priced from a stale book. */
    private static final int PRICE_BAND_PPM = 900_000;

    private static final int LIQUIDATION_SLIPPAGE_PPM = 50_000;
    private static final int LIQUIDATION_PENALTY_PPM = 5_000;
    private static final int MAX_FUNDING_RATE_PPM = 50_000;
    private static final long MAX_POSITION_VALUE = 1L << 53;
    private static final int PRICE_HEADROOM_FACTOR = 4;

    /** How a market appears to users. {@code lotSizeNanos} divides 10^12. */
    public record Listing(String symbol, long lotSizeNanos) {}

    /** Returns a listing in which one lot is one contract. */
    public Listing getDefaultListing() {
        return new Listing("M" + marketId + "USDT", 1_000_000_000);
    }

    static MarketPlan createPlan(Workload.Market market, int marketId) {
        long tickValue = Math.round(market.lotValue() * CASH_UNITS_PER_QUOTE / market.startPriceTicks());
        if (tickValue == 0) {
            throw new UserInputException("market_class: lot_value=" + market.lotValue() + " over start_price_ticks="
                    + market.startPriceTicks() + " rounds to 0 in units of 0.000001 in market=" + market.number());
        }
        return new MarketPlan(market, marketId, tickValue);
    }

    public long getStartPriceTicks() {
        return market.startPriceTicks();
    }

    /** Returns the highest valid price. It is outside the price band, so a sell at this price never trades. */
    public long getMaxPriceTicks() {
        double highestPriceTicks = market.startPriceTicks() * market.path().getMaxRatio();
        return Math.min(Integer.MAX_VALUE, (long) (PRICE_HEADROOM_FACTOR * highestPriceTicks));
    }

    public long getMaxLots() {
        return Math.clamp(MAX_POSITION_VALUE / getMaxPriceTicks() / tickValue, 1, Integer.MAX_VALUE);
    }

    public int getInitialMarginPpm() {
        return (int) Math.round(1e6 / market.maxLeverage());
    }

    /** Returns the cash units that {@code lots} are worth at the start price. */
    public long computeStartNotional(long lots) {
        return Math.abs(lots) * market.startPriceTicks() * tickValue;
    }

    /** Returns the listing. The mark equals the oracle price, and funding settles only at a funding event. */
    public MarketParameters createParameters(Listing listing, long indexTimeoutMs) {
        return new MarketParameters(
                marketId,
                listing.symbol(),
                /* tickSizeNanos= */ Math.multiplyExact(tickValue, 1_000_000_000_000L / listing.lotSizeNanos()),
                listing.lotSizeNanos(),
                MAKER_FEE_PPM,
                TAKER_FEE_PPM,
                PRICE_BAND_PPM,
                LIQUIDATION_SLIPPAGE_PPM,
                LIQUIDATION_PENALTY_PPM,
                MAX_FUNDING_RATE_PPM,
                /* fundingIntervalMs= */ 0,
                indexTimeoutMs,
                /* impactNotional= */ 0,
                getMaxLots(),
                getMaxLots(),
                getMaxPriceTicks(),
                /* maxOpenInterestLots= */ 0,
                /* maxBasisPpm= */ 0,
                /* minSourceCount= */ 1,
                List.of(new MarketParameters.MarginTier(0, getInitialMarginPpm())));
    }
}
