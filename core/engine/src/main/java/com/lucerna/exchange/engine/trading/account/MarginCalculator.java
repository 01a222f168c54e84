package com.lucerna.exchange.engine.trading.account;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.NonLiveSums;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.engine.state.Trade;

/**
 * Margin checks in O(1), on the {@link MarginSums}. A check that passes on bounds also passes on the exact values, and any other
 * check is decided on the exact values, so the mode of the sums never changes a result.
 */
public final class MarginCalculator {
    /** Equity exceeds its lower bound by less than this, so below it the balance limit needs no exact check. */
    private static final long MAX_BOUND_ERROR = EngineLimits.BALANCE_LIMIT / 2;

    // The results of the last call of evaluateAccount.
    public long equity;
    public long maintenanceMargin;

    /** True during the entry checks and the execution of a stop that fires, and false between them. */
    public boolean isFiringStop;

    private final ExchangeState state;
    private final GainHold hold;
    private final AccountState accounts;
    private final Markets markets;
    private final MarginSums sums;
    private final NonLiveSums nonLiveSums;

    private final int[] positionIndexes = AccountState.createPositionList();

    public MarginCalculator(ExchangeState state) {
        this.state = state;
        hold = new GainHold(state);
        accounts = state.accounts;
        markets = state.markets;
        sums = state.marginSums;
        nonLiveSums = state.nonLiveSums;
    }

    /** Sets the exact {@link #equity} and {@link #maintenanceMargin}. */
    public void evaluateAccount(long account) {
        sums.renewExactSums(account);
        equity = MarginSums.getMinEquity(account);
        maintenanceMargin = AccountRecord.MAX_MAINTENANCE_MARGIN.get(account);
    }

    public long computeInitialMargin(long account) {
        sums.renewExactSums(account);
        return sums.claimInitialMargin(account, positionIndexes);
    }

    public long computeGrossNotional(long account) {
        long notional = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = markets.getRowMarket(row);
            notional += market.getNotional(Math.abs(PositionRows.LOTS.get(row)), market.getMarkTicks());
        }
        return notional;
    }

    private long computeOwedFunding(long account) {
        long payment = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            payment += markets.getRowMarket(row).computeFundingPayment(accounts.getRowPosition(account, row));
        }
        return payment;
    }

    /** Gives the account the highest of the {@link ScanLevels} up to {@code maxLevel} whose ratio it has. */
    public void updateScanLevel(long account, int maxLevel) {
        int level = maxLevel;
        if (level > ScanLevels.AT_RISK && !hasRatioOnSums(account, level)) {
            sums.renewExactSums(account);
            while (level > ScanLevels.AT_RISK && !ScanLevels.hasRatio(account, level)) {
                level--;
            }
        }
        accounts.setScanLevel(account, level);
    }

    /** Returns whether a visit of the scan can do without the account's positions. */
    public boolean hasSumsForVisit(long account) {
        if (!state.getRules().hasScanLevels()) {
            return hasMarginOnSums(account);
        }
        return hasRatioOnSums(account, ScanLevels.MAX_BANDED)
                || (MarginSums.isExact(account) && sums.isCurrent(account));
    }

    private boolean hasMarginOnSums(long account) {
        return sums.isCurrent(account)
                && MarginSums.getMinEquity(account) >= AccountRecord.MAX_MAINTENANCE_MARGIN.get(account);
    }

    private boolean hasRatioOnSums(long account, int level) {
        return sums.isCurrent(account) && ScanLevels.hasRatio(account, level);
    }

    /** Returns whether the account's equity covers its initial margin with {@code addedLots} more open on a side. */
    public boolean canAddOpenLots(long account, long position, Market market, int side, long addedLots) {
        long oldLots = PositionRecord.getExposureLots(position, side, 0);
        long newLots = PositionRecord.getExposureLots(position, side, addedLots);
        if (newLots <= oldLots) {
            return true;
        }
        long minEquity = getMinEquity(account);
        if (!MarginSums.isExact(account)) {
            sums.claimInitialMargin(account, positionIndexes);
            sums.reserveLots(account, position, newLots);
            if (minEquity >= AccountRecord.MAX_INITIAL_MARGIN.get(account)) {
                return true;
            }
        }
        return coversExactMargin(account, position, market, oldLots, newLots) || isWaived(account, market, newLots);
    }

    private boolean isWaived(long account, Market market, long exposureLots) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        return state.getRulesVersion() == RulesVersion.V5
                && state.marginSettings.hasIsolatedAccounts(accountId)
                && sums.waivers.isWaived(GlobalRecord.POSITION.get(state.global), accountId, market.id, exposureLots);
    }

    private boolean coversExactMargin(long account, long position, Market market, long oldLots, long newLots) {
        int markTicks = market.getMarkTicks();
        int leverage = state.marginSettings.getLeverage(position);
        long addedMargin = MarginSettings.computeInitialMargin(market, market.getNotional(newLots, markTicks), leverage)
                - MarginSettings.computeInitialMargin(market, market.getNotional(oldLots, markTicks), leverage);
        evaluateAccount(account);
        return addedMargin == 0 || equity >= computeInitialMargin(account) + addedMargin;
    }

    /** Returns the exact equity of a holder with that of its isolated accounts. */
    public long computeTotalEquity(int holderId) {
        MarginSettings settings = state.marginSettings;
        long totalEquity = 0;
        for (long setting = settings.findFirstSetting(holderId);
                setting != NO_RECORD;
                setting = settings.findNextSetting(setting)) {
            totalEquity += computeIsolatedEquity(setting);
        }
        evaluateAccount(accounts.getAccount(holderId));
        return totalEquity + equity;
    }

    public long computeIsolatedEquity(long setting) {
        if (!accounts.hasRecord(MarginSettingRecord.ISOLATED_ID.get(setting))) {
            return 0;
        }
        evaluateAccount(state.marginSettings.getIsolatedAccount(setting));
        return equity;
    }

    public boolean hasPositiveEquity(long account) {
        if (getMinEquity(account) > 0) {
            return true;
        }
        evaluateAccount(account);
        return equity > 0;
    }

    /** Returns whether {@code equity >= MM}. If it returns false, the exact values are this account's. */
    public boolean meetsMaintenanceMargin(long account) {
        if (!state.getRules().hasScanLevels()) {
            // Every price update visits every account, so bounds pay off. A scan level needs the exact sums anyway.
            sums.renewSums(account);
        }
        if (hasMarginOnSums(account)) {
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
            state.requestRiskScan(ScanLevels.AT_RISK);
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
        if (!isReducing
                && isLagging(market)
                && !canOpenWhileLagging(account, market, storedLots, newLots, pendingEquity + equityChange)) {
            return false;
        }
        boolean needsFullCollateral =
                !markets.areAllLive(state.getSteadyMs()) && state.getRules().requiresNonLiveCollateral();
        if (minEquity / 2 > AccountRecord.MAX_MAINTENANCE_MARGIN.get(account) + newPositionMargin
                && minEquity <= EngineLimits.BALANCE_LIMIT - MAX_BOUND_ERROR
                && (!needsFullCollateral || coversNonLiveCollateral(account, market, minEquity, storedLots, newLots))) {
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
            long rebate = side == trade.takerSide ? Math.max(0, -trade.makerFee) : 0;
            long otherPartyGain = rebate - freeChange - fee;
            // A stop that cannot cross the spread would leave the position to lose more than the spread.
            boolean allowsSpread = !isLive
                    || (isFiringStop
                            && side == trade.takerSide
                            && state.getRules().allowsSpreadBesideNonLiveMarkets());
            if (nonLiveNotional > 0
                    && otherPartyGain > (allowsSpread ? (oldMargin - newMargin) / 10 : 0)
                    && freeEquity + freeChange
                            < computeRequiredEquity(freeEquity, oldMargin - otherMargin, newPositionMargin)) {
                return false;
            }
        }
        if (isReducing) {
            // An account that already lacks staleMargin may still close, since a grace period can defer its
            // liquidation.
            long staleMargin = StaleMarks.computeStaleMargin(state, account, market);
            return newEquity >= (oldEquity >= staleMargin ? staleMargin : 0)
                    && newEquity >= computeRequiredEquity(oldEquity, oldMargin, newMargin);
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
        int storedLots = PositionRecord.LOTS.get(position);
        long newLots = storedLots + (long) sign * lots;
        long newMargin = market.computeMaintenanceMargin(newLots, markTicks);
        long minEquity = getMinEquity(account);
        long spareEquity = minEquity - maxLoss - 2 * (AccountRecord.MAX_MAINTENANCE_MARGIN.get(account) + newMargin);
        return spareEquity >= 0
                && !isLagging(market)
                && minEquity <= MAX_BOUND_ERROR / 2
                && AccountRecord.MAX_GROSS_NOTIONAL.get(account)
                        <= EngineLimits.MAX_ACCOUNT_NOTIONAL - EngineLimits.MAX_NOTIONAL
                && (markets.areAllLive(state.getSteadyMs())
                        || coversNonLiveCollateral(account, market, minEquity - maxLoss, storedLots, newLots));
    }

    /**
     * Returns true only if fills that take a position from {@code storedLots} up to {@code newLots} pass the checks of the non-live
     * collateral. {@code minEquity} is a lower bound of the equity after any of them, and covers the maintenance margin.
     */
    private boolean coversNonLiveCollateral(long account, Market market, long minEquity, int storedLots, long newLots) {
        long nonLiveNotional = computeNonLiveNotional(account);
        if (nonLiveNotional == 0 && market.isLive(state.getSteadyMs())) {
            return true;
        }
        long spareEquity = minEquity
                - AccountRecord.MAX_MAINTENANCE_MARGIN.get(account)
                - nonLiveNotional
                - computeCollateral(market, newLots);
        return spareEquity >= 0
                && spareEquity
                        >= computeBasisGain(account) + Math.max(0, computeBasisGain(market, newLots - storedLots));
    }

    /** Traders know where a lagging index will be in 3 s, so leverage at its mark would let them choose a deficit. */
    boolean isLagging(Market market) {
        return market.hasWaitingReports() && state.getRules().guardsIndex();
    }

    private boolean canOpenWhileLagging(long account, Market market, int storedLots, long newLots, long equityChange) {
        if (MarginSettings.isIsolated(AccountRecord.ACCOUNT_ID.get(account)) && market.isLive(state.getSteadyMs())) {
            // Its equity may include the margin of another order, which a cancel in a live market returns.
            return false;
        }
        long addedNotional = market.getNotional(Math.abs(newLots) - Math.abs(storedLots), market.getMarkTicks());
        evaluateAccount(account);
        return equity + equityChange >= computeLaggingNotional(account) + addedNotional;
    }

    /** Returns the notional of the account's positions in markets that lag or are not live. */
    private long computeLaggingNotional(long account) {
        long notional = 0;
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = markets.getRowMarket(row);
            if (isLagging(market) || !market.isLive(state.getSteadyMs())) {
                notional += market.getNotional(Math.abs(PositionRows.LOTS.get(row)), market.getMarkTicks());
            }
        }
        return notional;
    }

    public boolean hasNonLivePosition(long account) {
        return computeNonLiveNotional(account) != 0;
    }

    /** Evaluates the account, and returns its withdrawable amount. */
    public long computeWithdrawable(long account) {
        return computeFreeCash(
                account, Math.max(computeInitialMargin(account), Math.ceilDiv(computeGrossNotional(account), 10)), 0);
    }

    /** Evaluates the account, and returns the cash that it can lose while it keeps {@code minEquity}, {@code minCash}, its collateral and its held gain. */
    long computeFreeCash(long account, long minEquity, long minCash) {
        long collateral = state.getRules().requiresNonLiveCollateral() ? computeCollateral(account) : 0;
        long laggingNotional = state.getRules().guardsIndex() ? computeLaggingNotional(account) : 0;
        return computeSurplusCash(account, Math.max(minEquity, Math.max(collateral, laggingNotional)), minCash);
    }

    /** As {@link #computeFreeCash}, but the account need not keep its collateral. */
    long computeSurplusCash(long account, long minEquity, long minCash) {
        evaluateAccount(account);
        long freeEquity = Math.max(0, equity - minEquity) - hold.computeHeldAmount(account);
        return Math.max(
                0, Math.min(AccountRecord.CASH.get(account) - computeOwedFunding(account) - minCash, freeEquity));
    }

    /** Returns by how much the account's live positions are worth more at the mark, which traders can steer, than at the index. */
    public long computeBasisGain(long account) {
        return NonLiveSums.BASIS_GAIN.get(nonLiveSums.claimEntry(account));
    }

    private long computeBasisGain(Market market, long lots) {
        return market.isLive(state.getSteadyMs())
                ? market.getNotional(lots, market.getMarkTicks() - MarketRecord.INDEX_PRICE_TICKS.get(market.record))
                : 0;
    }

    /** Returns the notional of the account's positions in markets that are not live. */
    public long computeNonLiveNotional(long account) {
        return markets.areAllLive(state.getSteadyMs())
                ? 0
                : NonLiveSums.NON_LIVE_NOTIONAL.get(nonLiveSums.claimEntry(account));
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

    /** Evaluates the account, and returns the sum of its positions' collateral. */
    private long computeCollateral(long account) {
        evaluateAccount(account);
        if (markets.areAllLive(state.getSteadyMs())) {
            return maintenanceMargin;
        }
        long entry = nonLiveSums.claimEntry(account);
        return maintenanceMargin - NonLiveSums.NON_LIVE_MARGIN.get(entry) + NonLiveSums.NON_LIVE_NOTIONAL.get(entry);
    }

    /** Returns a position's maintenance margin, or its whole notional while it cannot be liquidated. */
    private long computeCollateral(Market market, long lots) {
        return market.isLive(state.getSteadyMs())
                ? market.computeMaintenanceMargin(lots, market.getMarkTicks())
                : market.getNotional(Math.abs(lots), market.getMarkTicks());
    }

    private long getMinEquity(long account) {
        sums.renewSums(account);
        return MarginSums.getMinEquity(account);
    }
}
