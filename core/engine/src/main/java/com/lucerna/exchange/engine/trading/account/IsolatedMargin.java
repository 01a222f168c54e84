package com.lucerna.exchange.engine.trading.account;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;

/**
 * Moves cash to an isolated account before an order needs it, and back once neither an order nor the position does. For solvency
 * each move is a transfer, so held gains stay where they are, and a holder never pays the deficit of its isolated account.
 */
public final class IsolatedMargin {
    private static final int DEFERRED_RELEASES_PER_BATCH = 256;

    /** After each command, this many accounts are released even if other traders have spent the output budget. */
    private static final int FREE_RELEASE_COUNT = 16;

    /** Bounds the work of {@link #releaseCollateral}, which cannot continue in a later batch. */
    private static final int MAX_COLLATERAL_ACCOUNTS = 4_096;

    /** Includes the sub-accounts, so that one owner cannot reach {@link #MAX_COLLATERAL_ACCOUNTS}. */
    private static final int MAX_COLLATERAL_ACCOUNTS_PER_OWNER = 256;

    private final ExchangeState state;
    private final AccountState accounts;
    private final MarginSettings settings;
    private final MarginCalculator margin;
    private final GainHold hold;
    private final Ledger ledger;
    private final OutputBudget outputBudget;

    // The sums over the orders of one isolated account.
    private final long[] orderNotionals = new long[2];
    private final long[] orderLots = new long[2];
    /** The part of {@link #orderLots} that keeps its whole notional. */
    private final long[] collateralLots = new long[2];

    private long fillCosts;

    public IsolatedMargin(
            ExchangeState state, MarginCalculator margin, GainHold hold, Ledger ledger, OutputBudget outputBudget) {
        this.outputBudget = outputBudget;
        this.state = state;
        this.margin = margin;
        this.hold = hold;
        this.ledger = ledger;
        accounts = state.accounts;
        settings = state.marginSettings;
    }

    /**
     * Adds to an isolated position's account what the holder can provide for an order that is not reduce-only, and returns that amount.
     * {@link #endTopUp} must follow the order's checks.
     *
     * @param replacedLots the remainder at {@code replacedTicks} of the order that an amend replaces, or 0
     * @param replacedPriority the priority of that order
     */
    public long beginTopUp(
            long position,
            Market market,
            int side,
            int priceTicks,
            int lots,
            int replacedTicks,
            int replacedLots,
            long replacedPriority) {
        int isolatedId = PositionRecord.ACCOUNT_ID.get(position);
        long account = accounts.getAccount(isolatedId);
        int addedLots = lots - replacedLots;
        margin.evaluateAccount(account);
        long equity = margin.equity;
        if (equity < margin.maintenanceMargin
                || PositionRecord.getOpenLots(position, side) + addedLots
                        <= Sides.getReducibleLots(PositionRecord.LOTS.get(position), side)) {
            return 0;
        }
        long setting = settings.getIsolatedSetting(isolatedId);
        sumOrders(setting, position, market, /* skipsInvalidated= */ false);
        addOrder(market, side, priceTicks, lots, 1);
        addOrder(market, side, replacedTicks, replacedLots, -1);
        collateralLots[side] += (needsCollateral(market) ? lots : 0)
                - (keepsCollateral(setting, market, replacedPriority) ? replacedLots : 0);
        long shortfall = Math.max(
                computeRequiredCash(setting, position, market) - AccountRecord.CASH.get(account),
                computeRequiredEquity(position, market, PositionRecord.getExposureLots(position, side, addedLots))
                        - equity);
        if (shortfall <= 0) {
            return 0;
        }
        long holder = accounts.getAccount(settings.getHolderId(isolatedId));
        long amount = ledger.limitTransfer(holder, account, Math.min(shortfall, margin.computeWithdrawable(holder)));
        accounts.addCashKeepingScanLevel(account, amount);
        return amount;
    }

    /** Takes back the result of {@link #beginTopUp}, and moves it for good if the order will use it. */
    public void endTopUp(int isolatedId, long amount, boolean isUsed) {
        if (amount == 0) {
            return;
        }
        accounts.addCashKeepingScanLevel(accounts.getAccount(isolatedId), -amount);
        if (isUsed) {
            long setting = settings.getIsolatedSetting(isolatedId);
            ledger.moveMargin(setting, MarginReason.AUTOMATIC, amount);
            if (state.getRules().returnsOrderMargin()) {
                settings.setOrderMargin(setting, MarginSettingRecord.ORDER_MARGIN.get(setting) + amount);
                settings.recordChange(isolatedId);
            }
        }
    }

    /** Must follow the checks that an order which can rest has passed, and precede its execution. */
    public void recordAcceptedOrder(int isolatedId, Market market) {
        long setting = settings.getIsolatedSetting(isolatedId);
        if (addsCollateralAccount(setting, market) && !isAtCollateralLimit(isolatedId)) {
            settings.setCollateralPriority(setting, MarketRecord.SEQUENCE.get(market.record) + 1);
        }
    }

    /** Returns whether a resting order may get no top-up, because too many isolated accounts of its owner or of all owners have one. */
    public boolean exceedsCollateralLimit(int isolatedId, Market market) {
        return addsCollateralAccount(settings.getIsolatedSetting(isolatedId), market)
                && isAtCollateralLimit(isolatedId);
    }

    private boolean isAtCollateralLimit(int isolatedId) {
        return settings.getCollateralAccountCount() >= MAX_COLLATERAL_ACCOUNTS
                || state.owners.countCollateralAccounts(settings.getHolderId(isolatedId))
                        >= MAX_COLLATERAL_ACCOUNTS_PER_OWNER;
    }

    private boolean addsCollateralAccount(long setting, Market market) {
        return needsCollateral(market) && MarginSettingRecord.COLLATERAL_PRIORITY.get(setting) == 0;
    }

    /** Returns whether orders can trade in {@code market}, and each opening fill needs the position's whole notional. */
    private boolean needsCollateral(Market market) {
        return state.getRules().movesOrderMarginWhileNotLive()
                && market.hasMode(MarketMode.OPEN)
                && !market.isLive(state.getSteadyMs());
    }

    private boolean keepsCollateral(long setting, Market market, long priority) {
        long minPriority = MarginSettingRecord.COLLATERAL_PRIORITY.get(setting);
        return minPriority != 0 && priority >= minPriority && needsCollateral(market);
    }

    /** Must follow each command, each other input and the timers. */
    public void releaseChangedAccounts() {
        if (settings.isEmpty()) {
            return;
        }
        for (int count = 0, isolatedId; (isolatedId = settings.changedIds.findIdFrom(0)) != IdSet.NO_ID; count++) {
            settings.changedIds.removeId(isolatedId);
            if (count >= FREE_RELEASE_COUNT && outputBudget.isSpent()) {
                settings.setReleaseDeferral(
                        settings.getIsolatedSetting(isolatedId), MarginSettingRecord.AWAITS_HOLD_END);
            } else {
                releaseCash(isolatedId);
            }
        }
    }

    /** Must precede the price that ends a stale index, so that its gap cannot take the collateral of orders that have not filled. */
    public void releaseCollateral(Market market) {
        for (int isolatedId; (isolatedId = settings.findCollateralId(market.id)) != 0; ) {
            settings.setCollateralPriority(settings.getIsolatedSetting(isolatedId), 0);
            releaseCash(isolatedId);
        }
    }

    /** Must follow the last event of each batch that can change an order or a position. */
    public void releaseDueAccounts() {
        releaseChangedAccounts();
        for (int count = 0, isolatedId;
                count < DEFERRED_RELEASES_PER_BATCH && (isolatedId = findDueRelease()) != IdSet.NO_ID;
                count++) {
            releaseCash(isolatedId);
        }
    }

    public boolean hasDueReleases() {
        return findDueRelease() != IdSet.NO_ID;
    }

    /** Returns an isolated id, or {@link IdSet#NO_ID}. It takes one search for each awaited market. */
    private int findDueRelease() {
        SortedIndex releases = settings.deferredReleases;
        if (releases.isEmpty() || hold.isActive()) {
            return IdSet.NO_ID;
        }
        for (long node = releases.getFirstNode();
                node != NO_RECORD;
                node = releases.findHigherNode(SortedIndex.getMajor(node), Long.MAX_VALUE)) {
            int marketId = (int) SortedIndex.getMajor(node);
            if (marketId == 0 || !restrictsRelease(state.markets.getMarket(marketId))) {
                return SortedIndex.getValue(node);
            }
        }
        return IdSet.NO_ID;
    }

    /** Returns whether a position in {@code market} keeps collateral, or blocks its account's transfers. */
    private boolean restrictsRelease(Market market) {
        return !market.isLive(state.getSteadyMs())
                || OutagePrices.isOutdated(state, market)
                || margin.isLagging(market);
    }

    private void releaseCash(int isolatedId) {
        long setting = settings.getIsolatedSetting(isolatedId);
        long account = accounts.getAccount(isolatedId);
        Market market = state.markets.getMarket(MarginSettingRecord.MARKET_ID.get(setting));
        long position = accounts.getPosition(isolatedId, market.id);
        if (PositionRecord.LOTS.get(position) == 0) {
            settings.clearAddedMargin(isolatedId);
        }
        sumOrders(setting, position, market, state.getRules().returnsOrderMargin());
        int lots = PositionRecord.LOTS.get(position);
        long longLots = orderLots[Sides.BUY] + lots;
        long shortLots = orderLots[Sides.SELL] - lots;
        long requiredCash = computeRequiredCash(setting, position, market);
        long freeCash = margin.computeFreeCash(
                account, computeRequiredEquity(position, market, Math.max(longLots, shortLots)), requiredCash);
        // The largest position that an opening fill can give.
        long openingLots = Math.max(
                orderLots[Sides.BUY] == 0 ? 0 : Math.max(0, longLots), orderLots[Sides.SELL] == 0 ? 0 : shortLots);
        long holder = accounts.getAccount(settings.getHolderId(isolatedId));
        long amount = ledger.limitTransfer(account, holder, freeCash);
        long orderMargin = MarginSettingRecord.ORDER_MARGIN.get(setting);
        if (orderMargin > amount && AccountRecord.IS_LIQUIDATING.get(account) == 0) {
            // The position keeps only its maintenance margin of this part, so that an order cannot refill its loss.
            // That holds at any mark, because the rest is the cash that the position would have had without the order.
            long minEquity = Math.max(
                    computeRequiredEquity(position, market, openingLots),
                    market.computeMaintenanceMargin(Math.abs(lots), market.getMarkTicks()) + fillCosts);
            long surplus = margin.computeSurplusCash(account, minEquity, openingLots == 0 ? 0 : requiredCash);
            amount = Math.clamp(ledger.limitCredit(holder, surplus), amount, orderMargin);
        }
        if (amount > 0) {
            ledger.moveMargin(setting, MarginReason.AUTOMATIC, -amount);
        }
        boolean hasCollateral = collateralLots[Sides.BUY] + collateralLots[Sides.SELL] > 0;
        if (!hasCollateral) {
            settings.setCollateralPriority(setting, 0);
        }
        int deferral = (lots != 0 || hasCollateral) && restrictsRelease(market)
                ? MarginSettingRecord.AWAITS_MARKET
                : hold.isActive() ? MarginSettingRecord.AWAITS_HOLD_END : MarginSettingRecord.NOT_DEFERRED;
        settings.setReleaseDeferral(
                setting, AccountRecord.CASH.get(account) > 0 ? deferral : MarginSettingRecord.NOT_DEFERRED);
        if (openingLots == 0 && MarginSettingRecord.RELEASE_DEFERRAL.get(setting) == MarginSettingRecord.NOT_DEFERRED) {
            settings.setOrderMargin(setting, 0);
        } else {
            settings.chargeOrderMargin(isolatedId, market, amount, state.getSteadyMs());
        }
    }

    /** Values the position at its cost. Orders get half the tiers' margin as slack, so that they still pass the fill check after the mark has passed their price. */
    private long computeRequiredCash(long setting, long position, Market market) {
        long maxMargin = 0;
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            long notional = Sides.getSign(side) * PositionRecord.COST.get(position) + orderNotionals[side];
            if (notional > 0) {
                maxMargin = Math.max(
                        maxMargin,
                        Math.max(
                                MarginSettings.computeInitialMargin(
                                        market, notional, MarginSettingRecord.LEVERAGE.get(setting)),
                                market.computeNotionalMargin(notional)
                                        + market.computeNotionalMargin(orderNotionals[side]) / 2));
            }
        }
        return maxMargin + fillCosts + MarginSettingRecord.ADDED_MARGIN.get(setting);
    }

    private long computeRequiredEquity(long position, Market market, long exposureLots) {
        long minEquity = settings.computeInitialMargin(position, market, exposureLots, market.getMarkTicks());
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            if (collateralLots[side] > 0) {
                long lots = (long) Sides.getSign(side) * PositionRecord.LOTS.get(position) + collateralLots[side];
                minEquity = Math.max(minEquity, market.getNotional(lots, market.getMarkTicks()));
            }
        }
        return minEquity + fillCosts;
    }

    /** Sums the orders that count as open lots. */
    private void sumOrders(long setting, long position, Market market, boolean skipsInvalidated) {
        long ordersAddress = state.knownOrders.table.getAddress();
        fillCosts = 0;
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            orderNotionals[side] = 0;
            orderLots[side] = 0;
            collateralLots[side] = 0;
            long order = PositionRecord.ORDERS.findFirst(ordersAddress, PositionRecord.getSideBlock(position, side));
            for (; order != NO_RECORD; order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
                if (OrderRecord.isResting(order)
                        && !OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)
                        && !state.openOrders.isVoided(order)
                        && !(skipsInvalidated && state.ownedOrders.isInvalidated(order))) {
                    int lots = OrderRecord.getRemainingLots(order);
                    addOrder(market, side, OrderRecord.PRICE_TICKS.get(order), lots, 1);
                    collateralLots[side] +=
                            keepsCollateral(setting, market, OrderRecord.PRIORITY.get(order)) ? lots : 0;
                }
            }
        }
    }

    /** An order's fills cost at most their loss against the mark and the higher fee, which each of at most one fill per lot rounds up. */
    private void addOrder(Market market, int side, int priceTicks, int lots, int factor) {
        int markTicks = market.getMarkTicks();
        long notional = market.getNotional(lots, Math.max(priceTicks, markTicks));
        int feePpm =
                Math.max(MarketRecord.MAKER_FEE_PPM.get(market.record), MarketRecord.TAKER_FEE_PPM.get(market.record));
        long fee = feePpm == 0 ? 0 : Arithmetic.scalePpmUp(notional, feePpm) + lots;
        orderNotionals[side] += factor * notional;
        orderLots[side] += (long) factor * lots;
        fillCosts +=
                factor * (fee + market.getNotional(lots, Math.max(0, Sides.getSign(side) * (priceTicks - markTicks))));
    }
}
