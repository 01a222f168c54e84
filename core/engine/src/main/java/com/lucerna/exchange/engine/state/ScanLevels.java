package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;

/**
 * Lets a price update visit only the accounts that a move of its size can breach. A scan of a level visits the accounts up to that level.
 *
 * <p>Each level from 1 to {@link #MAX_BANDED} has a ratio of equity to maintenance margin, and in each market a band around a
 * reference mark. An account that had that ratio at marks within the bands keeps its maintenance margin at any such marks. A mark that
 * leaves a band requests a scan of its level. Levels and bands are replicated state, since they decide where a slice ends.
 */
public final class ScanLevels {
    /** Every scan visits this level. Before rules version 5 it has all accounts. */
    public static final int AT_RISK = 0;

    /** The highest level after a fill. A fill that raises a position has passed a stricter check. */
    public static final int MAX_AFTER_FILL = 2;

    public static final int MAX_BANDED = 4;

    /** The level of an account that has only orders. A scan of this level visits all accounts that are not idle. */
    public static final int ALL_ACTIVE = 5;

    /** No phase visits such an account. It has no position, order, debt or held gain. */
    public static final int IDLE = 6;

    /** By level, the equity above the maintenance margin, in quarters of that margin. */
    private static final int[] SURPLUS_QUARTERS = {0, 1, 3, 12, 48};

    /**
     * A band of w to each side, up to 1/4, allows a move of 8w/3. That costs 1.5 times as much of the notional, with the
     * rise of the margin. So a quarter of the maintenance margin covers a w of 1/32 of the initial margin rate.
     */
    private static final int MARGIN_RATE_PER_BAND = 32;

    private static final int MAX_BAND_PPM = 250_000;

    /** Covers the rounding of a position's maintenance margin over all tiers. */
    private static final int ROUNDING_PER_POSITION = 8;

    /** Below this the required equity fits int64. */
    private static final long MAX_MARGIN = 1L << 56;

    private ScanLevels() {}

    /** Returns whether the account's current {@link MarginSums} show the ratio of {@code level}. */
    public static boolean hasRatio(long account, int level) {
        long margin = AccountRecord.MAX_MAINTENANCE_MARGIN.get(account)
                + (long) ROUNDING_PER_POSITION * AccountRecord.POSITION_COUNT.get(account);
        return margin < MAX_MARGIN && MarginSums.getMinEquity(account) >= margin + margin * SURPLUS_QUARTERS[level] / 4;
    }

    /** Must follow each change of a mark. */
    public static void recordMove(ExchangeState state, Market market) {
        if (!state.getRules().hasScanLevels()) {
            return;
        }
        if (!market.hasOpenInterest()) {
            centerBands(market, MAX_BANDED);
        }
        for (int level = 1; level <= MAX_BANDED; level++) {
            long referenceTicks = getReferenceField(level).get(market.record);
            long bandPpm =
                    Math.min(MAX_BAND_PPM, market.getMinMarginPpm() * SURPLUS_QUARTERS[level] / MARGIN_RATE_PER_BAND);
            if (Math.abs(market.getMarkTicks() - referenceTicks) * Arithmetic.MILLION > referenceTicks * bandPpm) {
                state.requestRiskScan(level);
            }
        }
    }

    /** Unless the market has no positions, a scan of {@code maxLevel} must follow. */
    public static void centerBands(Market market, int maxLevel) {
        for (int level = 1; level <= Math.min(maxLevel, MAX_BANDED); level++) {
            market.updateField(getReferenceField(level), market.getMarkTicks());
        }
    }

    private static Field.Int64 getReferenceField(int level) {
        return MarketRecord.REFERENCE_MARKS_TICKS.get(level - 1);
    }
}
