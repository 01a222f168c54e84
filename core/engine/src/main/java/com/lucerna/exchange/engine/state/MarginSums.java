package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.memory.Prefetcher;

/**
 * Maintains each account's cached equity and margins, which fills and orders update in O(1). They are derived state, in one of two modes.
 *
 * <p>As <em>bounds</em> they are the lowest equity and the highest margins over the envelopes of the marks, so they outlast
 * ordinary moves. As <em>exact</em> sums they serve an account near a limit, and follow the {@link MarkChanges} on their next use.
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
    private final MarkChanges changes;

    MarginSums(AccountState accounts, Markets markets) {
        this.accounts = accounts;
        this.markets = markets;
        settings = accounts.marginSettings;
        changes = markets.markChanges;
    }

    public static boolean isExact(long account) {
        return (AccountRecord.SUMS_STAMP.get(account) & IS_EXACT) != 0;
    }

    /** Returns whether the sums include the initial margin, which only orders need. */
    public static boolean hasInitialMargin(long account) {
        return (AccountRecord.SUMS_STAMP.get(account) & HAS_INITIAL_MARGIN) != 0;
    }

    public static long getMinEquity(long account) {
        return AccountRecord.CASH.get(account) + AccountRecord.MIN_POSITION_VALUE.get(account);
    }

    /** Returns whether the sums hold at the present marks. Other sums have no meaning. */
    public boolean isCurrent(long account) {
        return getVersion(account) == (isExact(account) ? changes.getVersion() : markets.getEnvelopeVersion());
    }

    /** For tests: returns whether the sums are current, or are exact and can still follow the marks' changes. */
    public boolean isUsable(long account) {
        return isCurrent(account) || (isExact(account) && changes.hasChangesFrom(getVersion(account)));
    }

    /** For tests: returns the mark that usable exact sums have for a market. */
    public int findMarkTicks(long account, Market market) {
        for (long number = getVersion(account); number < changes.getVersion(); number++) {
            if (changes.getMarketId(number) == market.id) {
                return changes.getOldMarkTicks(number);
            }
        }
        return market.getMarkTicks();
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
            sumInitialMargin(account, positionIndexes);
        }
        return AccountRecord.MAX_INITIAL_MARGIN.get(account);
    }

    /** Must precede a change of the position's lots or cost. */
    public void removePosition(long account, long position, Market market) {
        prepareUpdate(account);
        addPositionTerms(account, position, market, -1);
    }

    /** Must follow a change of the position's lots or cost. */
    public void addPosition(long account, long position, Market market) {
        addPositionTerms(account, position, market, 1);
        updateExposure(account, position);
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
        long reservedLots = PositionRecord.RESERVED_LOTS.get(position);
        if (exposureLots > reservedLots || (isExact(account) && exposureLots != reservedLots)) {
            setReservedLots(account, position, exposureLots);
        }
    }

    private void setReservedLots(long account, long position, long exposureLots) {
        prepareUpdate(account);
        Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
        int markTicks = getMaxMarkTicks(account, market);
        addInitialMargin(
                account,
                settings.computeInitialMargin(position, market, exposureLots, markTicks)
                        - settings.computeInitialMargin(
                                position, market, PositionRecord.RESERVED_LOTS.get(position), markTicks));
        PositionRecord.RESERVED_LOTS.set(position, exposureLots);
    }

    /** An update uses the present marks, so exact sums that cannot reach them lose their version. */
    private void prepareUpdate(long account) {
        if (isExact(account) && !isCurrent(account) && !tryApplyMarkChanges(account)) {
            AccountRecord.SUMS_STAMP.add(account, -getVersion(account) << FLAG_COUNT);
        }
    }

    private void renewSums(long account, boolean isExact) {
        if (isExact && isExact(account) && tryApplyMarkChanges(account)) {
            return;
        }
        AccountRecord.SUMS_STAMP.set(
                account,
                isExact ? changes.getVersion() << FLAG_COUNT | IS_EXACT : markets.getEnvelopeVersion() << FLAG_COUNT);
        AccountRecord.MIN_POSITION_VALUE.set(account, 0);
        AccountRecord.MAX_MAINTENANCE_MARGIN.set(account, 0);
        AccountRecord.MAX_GROSS_NOTIONAL.set(account, 0);
        accounts.prefetchDirectory(account);
        accounts.prefetchNonzeroPositions(account);
        for (int rank = 0, count = AccountRecord.POSITION_COUNT.get(account); rank < count; rank++) {
            long position = accounts.getNonzeroPosition(account, rank);
            Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
            addPositionTerms(account, position, market, 1);
            AccountRecord.MIN_POSITION_VALUE.add(account, -market.computeFundingPayment(position));
        }
    }

    /** Makes exact sums current and returns true, unless the changes outnumber the positions that the sums cover. */
    private boolean tryApplyMarkChanges(long account) {
        long firstNumber = getVersion(account);
        long endNumber = changes.getVersion();
        int positionCount = hasInitialMargin(account)
                ? AccountRecord.POSITION_RECORD_COUNT.get(account)
                : AccountRecord.POSITION_COUNT.get(account);
        if (endNumber - firstNumber > positionCount) {
            return false;
        }
        for (long number = firstNumber; number < endNumber; number++) {
            PositionDirectories.prefetchSlot(account, changes.getMarketId(number));
        }
        for (long number = firstNumber; number < endNumber; number++) {
            Prefetcher.touchRecord(getChangedPosition(account, number));
        }
        for (long number = firstNumber; number < endNumber; number++) {
            long position = getChangedPosition(account, number);
            int lots = PositionRecord.LOTS.get(position);
            long reservedLots = PositionRecord.RESERVED_LOTS.get(position);
            if (lots != 0 || reservedLots != 0) {
                Market market = markets.getMarket(changes.getMarketId(number));
                int oldTicks = changes.getOldMarkTicks(number);
                int newTicks = changes.getNewMarkTicks(number);
                AccountRecord.MIN_POSITION_VALUE.add(account, market.getNotional(lots, newTicks - oldTicks));
                AccountRecord.MAX_MAINTENANCE_MARGIN.add(
                        account,
                        market.computeMaintenanceMargin(lots, newTicks)
                                - market.computeMaintenanceMargin(lots, oldTicks));
                addInitialMargin(
                        account,
                        settings.computeInitialMargin(position, market, reservedLots, newTicks)
                                - settings.computeInitialMargin(position, market, reservedLots, oldTicks));
            }
        }
        AccountRecord.SUMS_STAMP.add(account, (endNumber - firstNumber) << FLAG_COUNT);
        return true;
    }

    private long getChangedPosition(long account, long number) {
        return accounts.getPositionAt(PositionDirectories.findPositionIndex(account, changes.getMarketId(number)));
    }

    private void sumInitialMargin(long account, int[] positionIndexes) {
        long initialMargin = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
            long exposureLots = PositionRecord.getExposureLots(position, Sides.BUY, 0);
            PositionRecord.RESERVED_LOTS.set(position, exposureLots);
            initialMargin = Math.min(
                    initialMargin
                            + settings.computeInitialMargin(
                                    position, market, exposureLots, getMaxMarkTicks(account, market)),
                    EngineLimits.MAX_INITIAL_MARGIN);
        }
        AccountRecord.MAX_INITIAL_MARGIN.set(account, initialMargin);
        AccountRecord.SUMS_STAMP.add(account, HAS_INITIAL_MARGIN);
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

    private static void addPositionTerms(long account, long position, Market market, int factor) {
        int lots = PositionRecord.LOTS.get(position);
        int maxMarkTicks = getMaxMarkTicks(account, market);
        int minMarkTicks = isExact(account) ? maxMarkTicks : market.getMinMarkTicks();
        long minValue = Math.min(market.getNotional(lots, minMarkTicks), market.getNotional(lots, maxMarkTicks));
        AccountRecord.MIN_POSITION_VALUE.add(account, factor * (minValue - PositionRecord.COST.get(position)));
        AccountRecord.MAX_GROSS_NOTIONAL.add(account, factor * market.getMaxNotional(lots));
        AccountRecord.MAX_MAINTENANCE_MARGIN.add(account, factor * market.computeMaintenanceMargin(lots, maxMarkTicks));
    }

    private static int getMaxMarkTicks(long account, Market market) {
        return isExact(account) ? market.getMarkTicks() : market.getMaxMarkTicks();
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
