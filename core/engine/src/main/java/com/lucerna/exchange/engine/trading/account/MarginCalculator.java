package com.lucerna.exchange.engine.trading.account;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;

/**
 * Margin checks in O(1) for all but accounts near a limit.
 *
 * <p>Each mark stays inside an envelope until {@link Markets#getEnvelopeVersion()} changes. An account caches its lowest
 * equity and highest margins over those envelopes. A check that passes on these bounds also passes on the exact values,
 * and any other check is decided on the exact values, so the cache never changes a result.
 */
public final class MarginCalculator {
    /** Equity exceeds its lower bound by less than this, so below it the balance limit needs no exact check. */
    private static final long MAX_BOUND_ERROR = EngineLimits.BALANCE_LIMIT / 2;

    // The results of the last call of evaluateAccount.
    public long equity;
    public long maintenanceMargin;
    public long grossNotional;
    long owedFunding;

    private final ExchangeState state;
    private final GainHold hold;
    private final AccountState accounts;
    private final Markets markets;

    private final int[] nonLiveMarketIds = new int[EngineLimits.MAX_MARKET_ID];
    private final int[] positionIndexes = AccountState.createPositionList();

    public MarginCalculator(ExchangeState state) {
        this.state = state;
        hold = new GainHold(state);
        accounts = state.accounts;
        markets = state.markets;
    }

    /** Returns the funding payment that a position has not settled yet. */
    static long computeFundingPayment(long position, Market market) {
        long indexChange = MarketRecord.FUNDING_INDEX.get(market.record) - PositionRecord.FUNDING_INDEX.get(position);
        return indexChange == 0
                ? 0
                : Arithmetic.scalePpbUp(PositionRecord.LOTS.get(position) * market.unit, indexChange);
    }

    /** Starts loading what {@link #evaluateAccount} reads. */
    public void prefetchPositions(long account) {
        accounts.prefetchDirectory(account);
        accounts.prefetchNonzeroPositions(account);
    }

    /** Computes the exact values in O(nonzero positions), and renews the account's bounds of them. */
    public void evaluateAccount(long account) {
        equity = AccountRecord.CASH.get(account);
        maintenanceMargin = 0;
        grossNotional = 0;
        owedFunding = 0;
        AccountRecord.MIN_POSITION_VALUE.set(account, 0);
        AccountRecord.MAX_MAINTENANCE_MARGIN.set(account, 0);
        AccountRecord.MAX_GROSS_NOTIONAL.set(account, 0);
        for (int rank = 0, count = AccountRecord.POSITION_COUNT.get(account); rank < count; rank++) {
            long position = accounts.getNonzeroPosition(account, rank);
            Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
            int lots = PositionRecord.LOTS.get(position);
            long notional = market.getNotional(lots, market.getMarkTicks());
            equity += notional - PositionRecord.COST.get(position);
            maintenanceMargin += market.computeMaintenanceMargin(lots, market.getMarkTicks());
            grossNotional += Math.abs(notional);
            owedFunding += computeFundingPayment(position, market);
            addToBounds(account, position, market, 1);
        }
        equity -= owedFunding;
        AccountRecord.MIN_POSITION_VALUE.add(account, -owedFunding);
        AccountRecord.EQUITY_BOUNDS_VERSION.set(account, markets.getEnvelopeVersion());
    }

    /** Adds a position to the account's equity and maintenance bounds ({@code factor} 1), or takes it out (-1). */
    static void addToBounds(long account, long position, Market market, int factor) {
        int lots = PositionRecord.LOTS.get(position);
        int adverseMarkTicks = lots > 0 ? market.getMinMarkTicks() : market.getMaxMarkTicks();
        long minValue = market.getNotional(lots, adverseMarkTicks) - PositionRecord.COST.get(position);
        AccountRecord.MIN_POSITION_VALUE.add(account, factor * minValue);
        AccountRecord.MAX_GROSS_NOTIONAL.add(account, factor * market.getMaxNotional(lots));
        AccountRecord.MAX_MAINTENANCE_MARGIN.add(
                account, factor * market.computeMaintenanceMargin(lots, market.getMaxMarkTicks()));
    }

    /** Returns the exact initial margin in O(position records), and renews the account's bound of it. */
    public long computeInitialMargin(long account) {
        long initialMargin = 0;
        long maxInitialMargin = 0;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            Market market = markets.getMarket(PositionRecord.MARKET_ID.get(position));
            long exposureLots = getExposureLots(position, Sides.BUY, 0);
            PositionRecord.RESERVED_LOTS.set(position, exposureLots);
            initialMargin = addMargin(initialMargin, market.computeMargin(exposureLots, market.getMarkTicks()));
            maxInitialMargin =
                    addMargin(maxInitialMargin, market.computeMargin(exposureLots, market.getMaxMarkTicks()));
        }
        AccountRecord.MAX_INITIAL_MARGIN.set(account, maxInitialMargin);
        AccountRecord.INITIAL_MARGIN_BOUND_VERSION.set(account, markets.getEnvelopeVersion());
        return initialMargin;
    }

    /** Must follow every rise of a position's exposure. A fall may be left out: the bound only gets looser. */
    public static void reserveExposure(long account, long position, Market market) {
        reserveLots(account, position, market, getExposureLots(position, Sides.BUY, 0));
    }

    /** Returns whether the account's equity covers its initial margin with {@code addedLots} more open on a side. */
    public boolean canAddOpenLots(long account, long position, Market market, int side, long addedLots) {
        long oldLots = getExposureLots(position, side, 0);
        long newLots = getExposureLots(position, side, addedLots);
        if (newLots <= oldLots) {
            return true;
        }
        reserveLots(account, position, market, newLots);
        if (AccountRecord.INITIAL_MARGIN_BOUND_VERSION.get(account) == markets.getEnvelopeVersion()
                && getMinEquity(account) >= AccountRecord.MAX_INITIAL_MARGIN.get(account)) {
            return true;
        }
        prefetchPositions(account);
        int markTicks = market.getMarkTicks();
        long addedMargin = market.computeMargin(newLots, markTicks) - market.computeMargin(oldLots, markTicks);
        evaluateAccount(account);
        return addedMargin == 0 || equity >= computeInitialMargin(account) + addedMargin;
    }

    public boolean hasPositiveEquity(long account) {
        if (getMinEquity(account) > 0) {
            return true;
        }
        evaluateAccount(account);
        return equity > 0;
    }

    /** Returns whether current bounds show {@code equity >= MM}. */
    public boolean hasSafeBounds(long account) {
        return AccountRecord.EQUITY_BOUNDS_VERSION.get(account) == markets.getEnvelopeVersion()
                && getMinEquity(account) >= AccountRecord.MAX_MAINTENANCE_MARGIN.get(account);
    }

    /** Returns whether {@code equity >= MM}. If it returns false, the exact values are this account's. */
    public boolean meetsMaintenanceMargin(long account) {
        if (hasSafeBounds(account)) {
            return true;
        }
        evaluateAccount(account);
        return equity >= maintenanceMargin;
    }

    /**
     * Must precede a fill of the position in the book. An account under its maintenance margin can lose so much by it
     * that a small move of another market bankrupts it before the scan arrives.
     */
    public void holdGainsIfUnderMargin(long position) {
        if (state.getRules().holdsGainsUnderMargin()
                && !meetsMaintenanceMargin(accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position)))) {
            hold.holdForNextScan();
            state.requestRiskScan();
        }
    }

    /**
     * The fill check of the party on {@code side}. A dry run passes the changes of lots and equity from the fills that it
     * has simulated for this position; otherwise both are 0.
     */
    public boolean passesFillCheck(
            Trade trade, long position, int side, long fee, int pendingLots, long pendingEquity) {
        Market market = trade.market;
        long account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
        int storedLots = PositionRecord.LOTS.get(position);
        int oldLots = storedLots + pendingLots;
        long newLots = oldLots + (long) Sides.getSign(side) * trade.lots;
        boolean isReducing = trade.lots <= Sides.getReducibleLots(oldLots, side);
        if (!isReducing && Math.abs(newLots) > MarketRecord.MAX_POSITION_LOTS.get(market.record)) {
            return false;
        }
        long equityChange = trade.computeEquityChange(side) - fee;
        int markTicks = market.getMarkTicks();
        long newPositionMargin = market.computeMaintenanceMargin(newLots, markTicks);
        long minEquity = getMinEquity(account) + pendingEquity + equityChange;
        // getMinEquity has renewed the account's bounds.
        long addedNotional = market.getMaxNotional(newLots) - market.getMaxNotional(storedLots);
        if (AccountRecord.MAX_GROSS_NOTIONAL.get(account) + addedNotional > EngineLimits.MAX_ACCOUNT_NOTIONAL) {
            return false;
        }
        boolean needsFullCollateral =
                !markets.areAllLive(state.getSteadyMs()) && state.getRules().requiresNonLiveCollateral();
        if ((!needsFullCollateral || hasOnlyLivePrices(account, market))
                && minEquity / 2 > AccountRecord.MAX_MAINTENANCE_MARGIN.get(account) + newPositionMargin
                && minEquity <= EngineLimits.BALANCE_LIMIT - MAX_BOUND_ERROR) {
            return true;
        }
        evaluateAccount(account);
        long otherMargin = maintenanceMargin - market.computeMaintenanceMargin(storedLots, markTicks);
        long oldEquity = equity + pendingEquity;
        long newEquity = oldEquity + equityChange;
        long oldMargin = otherMargin + market.computeMaintenanceMargin(oldLots, markTicks);
        long newMargin = otherMargin + newPositionMargin;
        if (needsFullCollateral
                && (!isReducing || equityChange < newMargin - oldMargin)
                && newEquity
                        < computeCollateral(account)
                                - computeCollateral(market, storedLots)
                                + computeCollateral(market, newLots)) {
            return false;
        }
        if (isReducing && needsFullCollateral && state.getRules().protectsNonLiveCollateral()) {
            // The collateral of other positions that cannot be liquidated is not this fill's to lose.
            boolean isLive = market.isLive(state.getSteadyMs());
            long nonLiveNotional =
                    computeNonLiveNotional(account) - (isLive ? 0 : computeCollateral(market, storedLots));
            long freeEquity =
                    oldEquity - nonLiveNotional - computeBasisGain(account) - computeBasisGain(market, pendingLots);
            long freeChange = equityChange - computeBasisGain(market, newLots - oldLots);
            long rebate = side == trade.takerSide ? Math.max(0, -trade.computeMakerFee()) : 0;
            long otherPartyGain = rebate - freeChange - fee;
            if (nonLiveNotional > 0
                    && otherPartyGain > (isLive ? 0 : (oldMargin - newMargin) / 10)
                    && freeEquity + freeChange
                            < computeRequiredEquity(freeEquity, oldMargin - otherMargin, newPositionMargin)) {
                return false;
            }
        }
        if (isReducing) {
            return newEquity >= 0 && newEquity >= computeRequiredEquity(oldEquity, oldMargin, newMargin);
        }
        return 2 * newMargin <= newEquity && newEquity <= EngineLimits.BALANCE_LIMIT;
    }

    /**
     * Returns whether the account's bounds show that all fills of an order of {@code lots} at {@code priceTicks} or better
     * pass the fill check. If not, only that check decides.
     */
    public boolean coversAllFills(long position, Market market, int side, int priceTicks, int lots) {
        long account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
        int markTicks = market.getMarkTicks();
        int sign = Sides.getSign(side);
        int feePpm =
                Math.max(MarketRecord.MAKER_FEE_PPM.get(market.record), MarketRecord.TAKER_FEE_PPM.get(market.record));
        // Each of at most one fill per lot rounds its fee up.
        long maxLoss = market.getNotional(lots, Math.max(0, sign * (priceTicks - markTicks)))
                + Arithmetic.scalePpmUp(market.getNotional(lots, priceTicks), feePpm)
                + lots;
        long newMargin =
                market.computeMaintenanceMargin(PositionRecord.LOTS.get(position) + (long) sign * lots, markTicks);
        long minEquity = getMinEquity(account);
        long spareEquity = minEquity - maxLoss - 2 * (AccountRecord.MAX_MAINTENANCE_MARGIN.get(account) + newMargin);
        return spareEquity >= 0
                && minEquity <= MAX_BOUND_ERROR / 2
                && AccountRecord.MAX_GROSS_NOTIONAL.get(account)
                        <= EngineLimits.MAX_ACCOUNT_NOTIONAL - EngineLimits.MAX_NOTIONAL
                && hasOnlyLivePrices(account, market);
    }

    private boolean hasOnlyLivePrices(long account, Market market) {
        return markets.areAllLive(state.getSteadyMs())
                || (market.isLive(state.getSteadyMs()) && computeNonLiveNotional(account) == 0);
    }

    public boolean hasNonLivePosition(long account) {
        return !markets.areAllLive(state.getSteadyMs()) && computeNonLiveNotional(account) != 0;
    }

    /** Returns the withdrawable amount of the account that was evaluated last. */
    public long computeWithdrawable(long account, long initialMargin) {
        long retained = Math.max(initialMargin, Math.ceilDiv(grossNotional, 10));
        if (state.getRules().requiresNonLiveCollateral()) {
            retained = Math.max(retained, computeCollateral(account));
        }
        long freeEquity = Math.max(0, equity - retained) - hold.computeHeldAmount(account);
        return Math.max(0, Math.min(AccountRecord.CASH.get(account) - owedFunding, freeEquity));
    }

    /** Returns by how much the account's live positions are worth more at the mark, which traders can steer, than at the index. */
    public long computeBasisGain(long account) {
        long gain = 0;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            long position = accounts.getPosition(AccountRecord.ACCOUNT_ID.get(account), marketId);
            gain += computeBasisGain(markets.getMarket(marketId), PositionRecord.LOTS.get(position));
        }
        return gain;
    }

    private long computeBasisGain(Market market, long lots) {
        return market.isLive(state.getSteadyMs())
                ? market.getNotional(lots, market.getMarkTicks() - MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                : 0;
    }

    /** Returns the notional of the account's positions in markets that are not live. It visits the shorter of the two lists. */
    public long computeNonLiveNotional(long account) {
        long notional = 0;
        int positionCount = AccountRecord.POSITION_COUNT.get(account);
        int marketCount = markets.listNonLiveMarkets(state.getSteadyMs(), nonLiveMarketIds, positionCount);
        if (marketCount < positionCount) {
            for (int i = 0; i < marketCount; i++) {
                long position = accounts.getPosition(AccountRecord.ACCOUNT_ID.get(account), nonLiveMarketIds[i]);
                notional +=
                        computeCollateral(markets.getMarket(nonLiveMarketIds[i]), PositionRecord.LOTS.get(position));
            }
            return notional;
        }
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            Market market = markets.getMarket(marketId);
            if (!market.isLive(state.getSteadyMs())) {
                long position = accounts.getPosition(AccountRecord.ACCOUNT_ID.get(account), marketId);
                notional += computeCollateral(market, PositionRecord.LOTS.get(position));
            }
        }
        return notional;
    }

    /** Returns the least equity after a reducing fill: an account under its margin must keep its ratio to it. */
    private long computeRequiredEquity(long oldEquity, long oldMargin, long newMargin) {
        if (oldEquity >= oldMargin) {
            return newMargin;
        }
        if (!state.getRules().scalesEquityOfReducingFill()) {
            return newMargin + oldEquity - oldMargin;
        }
        return oldEquity <= 0 ? 0 : Arithmetic.multiplyDivideUp(oldEquity, newMargin, oldMargin);
    }

    private long computeCollateral(long account) {
        long collateral = 0;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            long position = accounts.getPosition(AccountRecord.ACCOUNT_ID.get(account), marketId);
            collateral += computeCollateral(markets.getMarket(marketId), PositionRecord.LOTS.get(position));
        }
        return collateral;
    }

    /** Returns a position's maintenance margin, or its whole notional while it cannot be liquidated. */
    private long computeCollateral(Market market, long lots) {
        return market.isLive(state.getSteadyMs())
                ? market.computeMaintenanceMargin(lots, market.getMarkTicks())
                : market.getNotional(Math.abs(lots), market.getMarkTicks());
    }

    private static long addMargin(long initialMargin, long addedMargin) {
        return Math.min(initialMargin + addedMargin, EngineLimits.MAX_INITIAL_MARGIN);
    }

    private long getMinEquity(long account) {
        if (AccountRecord.EQUITY_BOUNDS_VERSION.get(account) != markets.getEnvelopeVersion()) {
            prefetchPositions(account);
            evaluateAccount(account);
        }
        return AccountRecord.CASH.get(account) + AccountRecord.MIN_POSITION_VALUE.get(account);
    }

    private static void reserveLots(long account, long position, Market market, long exposureLots) {
        long reservedLots = PositionRecord.RESERVED_LOTS.get(position);
        if (exposureLots > reservedLots) {
            int markTicks = market.getMaxMarkTicks();
            long addedMargin =
                    market.computeMargin(exposureLots, markTicks) - market.computeMargin(reservedLots, markTicks);
            AccountRecord.MAX_INITIAL_MARGIN.set(
                    account, addMargin(AccountRecord.MAX_INITIAL_MARGIN.get(account), addedMargin));
            PositionRecord.RESERVED_LOTS.set(position, exposureLots);
        }
    }

    /** Returns the larger absolute position that filling all orders of one side would give. */
    private static long getExposureLots(long position, int side, long addedLots) {
        long lots = (long) Sides.getSign(side) * PositionRecord.LOTS.get(position);
        return Math.max(
                PositionRecord.getOpenLots(position, side) + addedLots + lots,
                PositionRecord.getOpenLots(position, Sides.getOpposite(side)) - lots);
    }
}
