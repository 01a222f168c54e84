package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.MarginWaivers;
import java.util.Arrays;

/**
 * Maintains each account's cached equity and margins, and the {@link PositionRows} that they are summed from. Fills and orders update
 * the sums in O(1). They are derived state, in one of two modes.
 *
 * <p>As <em>bounds</em> they are the lowest equity and the highest margins over the envelopes of the marks, so they outlast
 * ordinary moves. As <em>exact</em> sums they serve an account near a limit, and are summed again after any mark has changed.
 */
public final class MarginSums {
    // An account's stamp is a version of the envelopes or of the marks, followed by these flags.
    private static final int IS_EXACT = 1;
    private static final int HAS_INITIAL_MARGIN = 2;
    private static final int FLAG_COUNT = 2;

    public MarginWaivers waivers = MarginWaivers.NONE;

    private final AccountState accounts;
    private final MarginSettings settings;
    private final Markets markets;

    MarginSums(AccountState accounts, Markets markets) {
        this.accounts = accounts;
        this.markets = markets;
        settings = accounts.marginSettings;
    }

    public static boolean isExact(long account) {
        return (AccountRecord.SUMS_STAMP.get(account) & IS_EXACT) != 0;
    }

    /**
     * Returns whether the sums include the initial margin, which only orders need. Each position's reserved lots then cover its exposure.
     */
    public static boolean hasInitialMargin(long account) {
        return (AccountRecord.SUMS_STAMP.get(account) & HAS_INITIAL_MARGIN) != 0;
    }

    /**
     * Returns whether each position with exposure has a row with its leverage, and has reserved exactly that exposure. This outlasts a change
     * of the marks. Bounds are summed so rarely that their orders leave the rows alone.
     */
    public static boolean hasExposureRows(long account) {
        return isExact(account) && hasInitialMargin(account);
    }

    public static long getMinEquity(long account) {
        return AccountRecord.CASH.get(account) + AccountRecord.MIN_POSITION_VALUE.get(account);
    }

    /** Returns whether the sums hold at the present marks. Other sums have no meaning. */
    public boolean isCurrent(long account) {
        return getVersion(account) == getCurrentVersion(isExact(account));
    }

    /** Returns whether the account's {@link AccountRecord#POSITION_DEBIT} includes the last funding. */
    public boolean hasCurrentDebit(long account) {
        return getVersion(account) >= markets.getLastFundingVersion();
    }

    /** Makes the sums current, in either mode. */
    public void renewSums(long account) {
        if (!isCurrent(account)) {
            renewSums(account, isExact(account) && isNearLimit(account));
        }
    }

    /** Makes the sums current and exact. */
    public void renewExactSums(long account) {
        if (!isExact(account) || !isCurrent(account)) {
            renewSums(account, /* isExact= */ true);
        }
    }

    /** Returns the initial margin of current sums, or its bound. {@code positionIndexes} is scratch space. */
    public long claimInitialMargin(long account, int[] positionIndexes) {
        if (!hasInitialMargin(account)) {
            AccountRecord.SUMS_STAMP.add(account, HAS_INITIAL_MARGIN);
            int positionCount = accounts.listPositions(account, positionIndexes);
            if (isExact(account)) {
                rebuildRows(account, positionIndexes, positionCount);
                sumRows(account);
            } else {
                sumInitialMarginBound(account, positionIndexes, positionCount);
            }
        }
        return AccountRecord.MAX_INITIAL_MARGIN.get(account);
    }

    /** Starts loading the rows if the account's next order will probably read them. It reads both cache lines of the account. */
    public void prefetchRows(long account) {
        if (isExact(account) || !isCurrent(account)) {
            PositionRows.prefetchRows(account);
        }
    }

    /** Must precede a change of the position's lots or cost. Its funding must be settled. */
    public void removePosition(long account, long position, Market market) {
        addPositionTerms(account, position, market, -1);
    }

    /** Must follow a change of the position's lots or cost. */
    public void addPosition(long account, long position, Market market) {
        addPositionTerms(account, position, market, 1);
        accounts.updateRowLots(account, position);
        updateExposure(account, position);
    }

    /** Must accompany the settlement of a position's funding. */
    public static void recordFundingPayment(long account, long payment) {
        AccountRecord.MIN_POSITION_VALUE.add(account, payment);
        AccountRecord.POSITION_DEBIT.add(account, -payment);
    }

    /** Must follow every change of a position's open lots. */
    void updateExposure(long account, long position) {
        reserveLots(account, position, PositionRecord.getExposureLots(position, Sides.BUY, 0));
    }

    /** May replace {@link #updateExposure} after a fall, which only loosens a bound. */
    void releaseExposure(long account, long position) {
        if (isExact(account)) {
            updateExposure(account, position);
        }
    }

    /** Makes the initial margin allow for {@code exposureLots}. For exact sums that must be the position's exposure. */
    public void reserveLots(long account, long position, long exposureLots) {
        long oldLots = PositionRecord.RESERVED_LOTS.get(position);
        if ((exposureLots > oldLots || (isExact(account) && exposureLots != oldLots)) && hasInitialMargin(account)) {
            setReservedLots(account, position, oldLots, exposureLots);
        }
    }

    private void setReservedLots(long account, long position, long oldLots, long newLots) {
        int marketId = PositionRecord.MARKET_ID.get(position);
        int leverage = isExact(account) ? setRowExposure(account, position, newLots) : settings.getLeverage(position);
        PositionRecord.RESERVED_LOTS.set(position, newLots);
        if (isCurrent(account)) {
            MarketTerms marketTerms = getMarketTerms(account);
            addInitialMargin(
                    account,
                    computeInitialMargin(marketTerms, marketId, newLots, leverage)
                            - computeInitialMargin(marketTerms, marketId, oldLots, leverage));
        }
    }

    /** Returns the position's leverage. */
    private int setRowExposure(long account, long position, long exposureLots) {
        long row = PositionRows.claimRow(account, PositionRecord.MARKET_ID.get(position));
        if (PositionRows.EXPOSURE_LOTS.get(row) == 0) {
            PositionRows.LEVERAGE.set(row, settings.getLeverage(position));
        }
        int leverage = PositionRows.LEVERAGE.get(row);
        PositionRows.EXPOSURE_LOTS.set(row, exposureLots);
        PositionRows.removeRowIfEmpty(account, row);
        return leverage;
    }

    private void renewSums(long account, boolean isExact) {
        if (!hasCurrentDebit(account)) {
            sumDebit(account);
        }
        if (isExact(account) && !isExact) {
            PositionRows.clearExposures(account);
        }
        boolean keepsInitialMargin = isExact && hasExposureRows(account);
        AccountRecord.SUMS_STAMP.set(
                account,
                getCurrentVersion(isExact) << FLAG_COUNT
                        | (isExact ? IS_EXACT : 0)
                        | (keepsInitialMargin ? HAS_INITIAL_MARGIN : 0));
        sumRows(account);
    }

    private void sumDebit(long account) {
        accounts.prefetchDirectory(account);
        accounts.prefetchNonzeroPositions(account);
        long debit = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            long position = accounts.getRowPosition(account, row);
            debit += PositionRecord.COST.get(position)
                    + markets.getRowMarket(row).computeFundingPayment(position);
        }
        AccountRecord.POSITION_DEBIT.set(account, debit);
    }

    /** Computes the sums in the mode of the account's stamp, without a read of any position record. */
    private void sumRows(long account) {
        MarketTerms marketTerms = getMarketTerms(account);
        boolean hasExposures = hasExposureRows(account);
        long value = -AccountRecord.POSITION_DEBIT.get(account);
        long grossNotional = 0;
        long maintenanceMargin = 0;
        long initialMargin = 0;
        for (long row = PositionRows.getFirstRow(account), endRow = PositionRows.getEndRow(account);
                row < endRow;
                row += PositionRows.ROW_BYTES) {
            int marketId = PositionRows.MARKET_ID.get(row);
            long terms = marketTerms.getTerms(marketId);
            long lots = PositionRows.LOTS.get(row);
            value += computeMinValue(terms, lots);
            grossNotional += Math.abs(lots) * MarketTerms.LIMIT_LOT_VALUE.get(terms);
            maintenanceMargin += computeMaintenanceMargin(marketTerms, marketId, lots);
            if (hasExposures) {
                initialMargin = Math.min(
                        initialMargin
                                + computeInitialMargin(
                                        marketTerms,
                                        marketId,
                                        PositionRows.EXPOSURE_LOTS.get(row),
                                        PositionRows.LEVERAGE.get(row)),
                        EngineLimits.MAX_INITIAL_MARGIN);
            }
        }
        AccountRecord.MIN_POSITION_VALUE.set(account, value);
        AccountRecord.MAX_GROSS_NOTIONAL.set(account, grossNotional);
        AccountRecord.MAX_MAINTENANCE_MARGIN.set(account, maintenanceMargin);
        AccountRecord.MAX_INITIAL_MARGIN.set(account, initialMargin);
    }

    /** Reserves the position's exposure without an update of the sums, and returns it. */
    private static long resetReservedLots(long position) {
        long exposureLots = PositionRecord.getExposureLots(position, Sides.BUY, 0);
        PositionRecord.RESERVED_LOTS.set(position, exposureLots);
        return exposureLots;
    }

    private void sumInitialMarginBound(long account, int[] positionIndexes, int positionCount) {
        long initialMargin = 0;
        for (int i = 0; i < positionCount; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            long exposureLots = resetReservedLots(position);
            int leverage = exposureLots == 0 ? 0 : settings.getLeverage(position);
            initialMargin = Math.min(
                    initialMargin
                            + computeInitialMargin(
                                    markets.envelopeTerms,
                                    PositionRecord.MARKET_ID.get(position),
                                    exposureLots,
                                    leverage),
                    EngineLimits.MAX_INITIAL_MARGIN);
        }
        AccountRecord.MAX_INITIAL_MARGIN.set(account, initialMargin);
    }

    /** Gives a row to each position with exposure. It overwrites {@code positionIndexes}. */
    private void rebuildRows(long account, int[] positionIndexes, int positionCount) {
        int[] marketIds = positionIndexes;
        int rowCount = 0;
        for (int i = 0; i < positionCount; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            marketIds[rowCount] = PositionRecord.MARKET_ID.get(position);
            rowCount += resetReservedLots(position) == 0 ? 0 : 1;
        }
        Arrays.sort(marketIds, 0, rowCount);
        AccountRecord.ROW_COUNT.set(account, 0);
        for (int i = 0; i < rowCount; i++) {
            long row = PositionRows.appendRow(account, marketIds[i]);
            long position = accounts.getRowPosition(account, row);
            PositionRows.LEVERAGE.set(row, settings.getLeverage(position));
            PositionRows.LOTS.set(row, PositionRecord.LOTS.get(position));
            PositionRows.EXPOSURE_LOTS.set(row, PositionRecord.RESERVED_LOTS.get(position));
        }
    }

    /** A sum that has saturated is dropped, because it no longer has all of its terms. */
    private static void addInitialMargin(long account, long amount) {
        long oldMargin = AccountRecord.MAX_INITIAL_MARGIN.get(account);
        if (Math.max(oldMargin, AccountRecord.MAX_INITIAL_MARGIN.add(account, amount))
                >= EngineLimits.MAX_INITIAL_MARGIN) {
            discardInitialMargin(account);
        }
    }

    /** Must follow a change of the account's leverage in any market. */
    static void discardInitialMargin(long account) {
        AccountRecord.SUMS_STAMP.set(account, AccountRecord.SUMS_STAMP.get(account) & ~HAS_INITIAL_MARGIN);
    }

    private void addPositionTerms(long account, long position, Market market, int factor) {
        MarketTerms marketTerms = getMarketTerms(account);
        long terms = marketTerms.getTerms(market.id);
        long lots = PositionRecord.LOTS.get(position);
        long cost = PositionRecord.COST.get(position);
        AccountRecord.POSITION_DEBIT.add(account, factor * cost);
        AccountRecord.MIN_POSITION_VALUE.add(account, factor * (computeMinValue(terms, lots) - cost));
        AccountRecord.MAX_GROSS_NOTIONAL.add(account, factor * Math.abs(lots) * MarketTerms.LIMIT_LOT_VALUE.get(terms));
        AccountRecord.MAX_MAINTENANCE_MARGIN.add(
                account, factor * computeMaintenanceMargin(marketTerms, market.id, lots));
    }

    private static long computeMinValue(long terms, long lots) {
        long minLotValue = MarketTerms.MIN_LOT_VALUE.get(terms);
        // A short position is worth least at the highest mark. A branch would be unpredictable.
        return lots * (minLotValue + (lots >> 63 & (MarketTerms.MAX_LOT_VALUE.get(terms) - minLotValue)));
    }

    private static long computeMaintenanceMargin(MarketTerms marketTerms, int marketId, long lots) {
        long terms = marketTerms.getTerms(marketId);
        return marketTerms.computeMargin(terms, marketId, Math.abs(lots) * MarketTerms.MAX_LOT_VALUE.get(terms)) / 2;
    }

    private static long computeInitialMargin(MarketTerms marketTerms, int marketId, long lots, int leverage) {
        long terms = marketTerms.getTerms(marketId);
        long notional = lots * MarketTerms.MAX_LOT_VALUE.get(terms);
        return MarginSettings.applyLeverage(marketTerms.computeMargin(terms, marketId, notional), notional, leverage);
    }

    private MarketTerms getMarketTerms(long account) {
        return isExact(account) ? markets.markTerms : markets.envelopeTerms;
    }

    private long getCurrentVersion(boolean isExact) {
        return isExact ? markets.getMarkVersion() : markets.getEnvelopeVersion();
    }

    private static long getVersion(long account) {
        return AccountRecord.SUMS_STAMP.get(account) >>> FLAG_COUNT;
    }

    /** Estimates from outdated sums whether checks would fail on bounds. It selects only the mode. */
    private static boolean isNearLimit(long account) {
        return getMinEquity(account) / 2
                <= (hasInitialMargin(account)
                        ? AccountRecord.MAX_INITIAL_MARGIN.get(account)
                        : AccountRecord.MAX_MAINTENANCE_MARGIN.get(account));
    }
}
