package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetLeverageDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The commands of leverage and isolated margin, and the automatic moves of isolated cash. */
final class Margins {
    /** The terms of an order that counts as open lots. */
    private record OpenLots(Side side, long priceTicks, long lots, boolean keepsCollateral) {}

    private final ExchangeState state;
    private final EventWriter events;
    private final Ledger ledger;

    Margins(ExchangeState state, EventWriter events, Ledger ledger) {
        this.state = state;
        this.events = events;
        this.ledger = ledger;
    }

    Outcome setLeverage(Account holder, int marketId, int leverage) {
        Market market = state.getMarket(marketId);
        Rejection.checkField(
                SetLeverageDecoder.leverageId(),
                leverage == 0 || (leverage > 0 && Math.ceilDiv(1_000_000, leverage) >= market.getMinMarginPpm()));
        int oldLeverage = holder.getLeverage(market);
        if (leverage != oldLeverage) {
            Account account = holder.getTradingAccount(market);
            long cost = Math.abs(account.getPosition(market).cost);
            if (!account.isIsolated()) {
                long notional = market.computeNotional(
                        market.markTicks,
                        Math.max(
                                account.computeExposureLots(market, Side.BUY),
                                account.computeExposureLots(market, Side.SELL)));
                long addedMargin = MarginSetting.computeInitialMargin(market, notional, leverage)
                        - MarginSetting.computeInitialMargin(market, notional, oldLeverage);
                require(
                        addedMargin <= 0 || account.computeEquity() >= account.computeInitialMargin() + addedMargin,
                        ResultCode.INSUFFICIENT_MARGIN);
            } else if (computeRatePpm(market, leverage) > computeRatePpm(market, oldLeverage)) {
                checkUnused(account, market);
            }
            MarginSetting setting = ensureSetting(holder, market);
            setting.leverage = leverage;
            if (account.isIsolated()) {
                addMargin(
                        setting,
                        MarginSetting.computeInitialMargin(market, cost, oldLeverage)
                                - MarginSetting.computeInitialMargin(market, cost, leverage));
            }
            events.emitMarginEvent(setting, MarginReason.SETTING, 0);
        }
        return Outcome.createFromCode(ResultCode.OK, 0);
    }

    private static long computeRatePpm(Market market, int leverage) {
        return Math.max(market.getMinMarginPpm(), leverage == 0 ? 0 : Math.ceilDiv(1_000_000, leverage));
    }

    Outcome setMarginMode(Account holder, int marketId, MarginMode mode) {
        Market market = state.getMarket(marketId);
        Account account = holder.getTradingAccount(market);
        if (account.isIsolated() != (mode == MarginMode.ISOLATED)) {
            checkUnused(account, market);
            MarginSetting setting = ensureSetting(holder, market);
            setting.mode = mode;
            setting.isolated.maxOpenOrders = Math.min(200, holder.maxOpenOrders);
            state.accounts.put(setting.isolated.id, setting.isolated);
            events.emitMarginEvent(setting, MarginReason.SETTING, 0);
        }
        return Outcome.createFromCode(ResultCode.OK, 0);
    }

    private static void checkUnused(Account account, Market market) {
        require(account.getPosition(market).lots == 0, ResultCode.POSITION_OPEN);
        require(
                account.openOrders.values().stream().noneMatch(order -> order.market.id == market.id),
                ResultCode.ORDERS_OPEN);
    }

    private MarginSetting ensureSetting(Account holder, Market market) {
        return holder.marginSettings.computeIfAbsent(market.id, _ -> {
            require(!state.hasMemoryPressure && state.marginSettings.size() < 1 << 25, ResultCode.LIMIT_EXCEEDED);
            var isolated = new Account(Limits.MAX_ACCOUNT_ID + 1 + state.marginSettings.size(), holder);
            isolated.scanLevel = ScanLevels.IDLE;
            state.marginSettings.add(new MarginSetting(market, isolated));
            return state.marginSettings.getLast();
        });
    }

    Outcome adjustMargin(Account holder, int marketId, long amount) {
        Market market = state.getMarket(marketId);
        MarginSetting setting = holder.findSetting(market)
                .filter(candidate -> state.accounts.containsKey(candidate.isolated.id))
                .orElseThrow(() -> new Rejection(ResultCode.MARGIN_MODE));
        if (amount > 0) {
            require(setting.isolated.getPosition(market).lots != 0, ResultCode.MARGIN_MODE);
            ledger.checkTransfer(holder, setting.isolated, amount);
        } else {
            ledger.checkTransfer(setting.isolated, holder, -amount);
        }
        addMargin(setting, amount);
        ledger.moveMargin(setting, MarginReason.REQUESTED, amount);
        setting.chargeOrderMargin(Math.max(0, -amount), state.steadyMs);
        return Outcome.createFromCode(ResultCode.OK, setting.isolated.cash);
    }

    private static void addMargin(MarginSetting setting, long amount) {
        setting.addedMargin = Math.clamp(setting.addedMargin + amount, 0, ExchangeState.BALANCE_LIMIT);
    }

    private boolean isAtCollateralLimit(Account account) {
        List<Integer> ownerIds = state.marginSettings.stream()
                .filter(setting -> setting.collateralPriority != 0)
                .map(setting -> state.ownership.getOwnerId(setting.isolated.id))
                .toList();
        return ownerIds.size() >= 4_096
                || Collections.frequency(ownerIds, state.ownership.getOwnerId(account.id)) >= 256;
    }

    /** Runs the checks of an order that will have {@code lots} left at {@code priceTicks}, with the cash that its holder moves if they return true. */
    void runWithTopUp(Order order, long priceTicks, long lots, BooleanSupplier checks) {
        long amount = order.account.isIsolated() && !order.isReduceOnly ? computeTopUp(order, priceTicks, lots) : 0;
        boolean addsCollateralAccount = order.account.isIsolated()
                && !order.isReduceOnly
                && order.canRest()
                && needsCollateral(order.market)
                && order.account.findSetting(order.market).orElseThrow().collateralPriority == 0;
        boolean exceedsLimit = addsCollateralAccount && isAtCollateralLimit(order.account);
        require(amount <= 0 || !exceedsLimit, ResultCode.LIMIT_EXCEEDED);
        order.account.cash += amount;
        boolean isUsed;
        try {
            isUsed = checks.getAsBoolean();
        } finally {
            order.account.cash -= amount;
        }
        if (addsCollateralAccount && !exceedsLimit) {
            order.account.findSetting(order.market).orElseThrow().collateralPriority = order.market.sequence + 1;
        }
        if (amount > 0 && isUsed) {
            MarginSetting setting = order.account.findSetting(order.market).orElseThrow();
            ledger.moveMargin(setting, MarginReason.AUTOMATIC, amount);
            if (state.hasRules(RulesVersion.V6)) {
                setting.orderMargin = Math.min(ExchangeState.BALANCE_LIMIT, setting.orderMargin + amount);
                order.account.hasChanged = true;
            }
        }
    }

    private boolean needsCollateral(Market market) {
        return state.hasRules(RulesVersion.V6)
                && market.mode == MarketMode.OPEN
                && !market.hasFreshIndex(state.steadyMs);
    }

    private long computeTopUp(Order order, long priceTicks, long lots) {
        Account account = order.account;
        MarginSetting setting = account.findSetting(order.market).orElseThrow();
        List<OpenLots> orders = new ArrayList<>(listOpenLots(setting, other -> other.id == order.id));
        orders.add(new OpenLots(order.side, priceTicks, lots, needsCollateral(order.market)));
        if (account.computeEquity() < account.computeMaintenanceMargin()
                || computeExposureLots(setting, orders, order.side) <= 0) {
            return 0;
        }
        long shortfall = Math.max(
                computeRequiredCash(setting, orders) - account.cash,
                computeRequiredEquity(setting, orders) - account.computeEquity());
        return ledger.limitTransfer(
                account.getHolder(),
                account,
                Math.min(shortfall, state.solvency.computeWithdrawable(account.getHolder())));
    }

    void releaseChangedAccounts() {
        int accountCount = 0;
        for (MarginSetting setting : state.marginSettings) {
            Account account = setting.isolated;
            if (account.hasChanged || (account.hasMassCancel && state.hasRules(RulesVersion.V6))) {
                if (++accountCount > 16 && state.isOutputBudgetSpent()) {
                    account.hasChanged = false;
                    setting.isReleaseDeferred = true;
                    setting.awaitsMarket = false;
                } else {
                    releaseCash(setting);
                }
            }
            account.hasMassCancel = false;
        }
    }

    void releaseCollateral(Market market) {
        for (MarginSetting setting : state.marginSettings) {
            if (setting.market.id == market.id && setting.collateralPriority != 0) {
                setting.collateralPriority = 0;
                releaseCash(setting);
            }
        }
    }

    void releaseDueAccounts() {
        releaseChangedAccounts();
        findDueReleases().limit(256).forEach(this::releaseCash);
    }

    Stream<MarginSetting> findDueReleases() {
        return state.marginSettings.stream()
                .filter(setting -> setting.isReleaseDeferred && !state.solvency.isHolding)
                .filter(setting -> !setting.awaitsMarket || hasCurrentMark(setting.market))
                .sorted(Comparator.comparingInt(setting -> setting.awaitsMarket ? setting.market.id : 0));
    }

    private boolean hasCurrentMark(Market market) {
        return market.isLive(state.steadyMs)
                && !state.isOutdated(market)
                && !(state.hasRules(RulesVersion.V7) && market.guard.hasWaitingReports());
    }

    private void releaseCash(MarginSetting setting) {
        Account account = setting.isolated;
        account.hasChanged = false;
        setting.addedMargin = account.getNonzeroPositions().isEmpty() ? 0 : setting.addedMargin;
        List<OpenLots> orders =
                listOpenLots(setting, order -> order.isInvalidated() && state.hasRules(RulesVersion.V6));
        long collateral = Math.max(
                account.computeCollateral(state.steadyMs),
                state.hasRules(RulesVersion.V7) ? account.computeLaggingNotional(state.steadyMs) : 0);
        long freeCash = computeFreeCash(
                account,
                Math.max(computeRequiredEquity(setting, orders), collateral),
                computeRequiredCash(setting, orders));
        long openingLots = orders.stream()
                .mapToLong(order -> computeExposureLots(setting, orders, order.side()))
                .reduce(0, Math::max);
        long openingMargin = MarginSetting.computeInitialMargin(
                setting.market,
                setting.market.computeNotional(setting.market.markTicks, openingLots),
                setting.leverage);
        long freeOrderMargin = computeFreeCash(
                account,
                sumFillCosts(setting.market, orders)
                        + Math.max(
                                Math.max(openingMargin, account.computeMaintenanceMargin()),
                                computeOrderCollateral(setting, orders)),
                openingLots > 0 ? computeRequiredCash(setting, orders) : 0);
        long amount = Math.max(
                ledger.limitTransfer(account, account.getHolder(), freeCash),
                account.isLiquidating
                        ? 0
                        : ledger.limitCredit(account.getHolder(), Math.min(setting.orderMargin, freeOrderMargin)));
        if (amount > 0) {
            ledger.moveMargin(setting, MarginReason.AUTOMATIC, -amount);
        }
        setting.collateralPriority =
                orders.stream().anyMatch(OpenLots::keepsCollateral) ? setting.collateralPriority : 0;
        setting.awaitsMarket = (!account.getNonzeroPositions().isEmpty() || setting.collateralPriority != 0)
                && !hasCurrentMark(setting.market);
        setting.isReleaseDeferred = (state.solvency.isHolding || setting.awaitsMarket) && account.cash > 0;
        setting.chargeOrderMargin(amount, state.steadyMs);
        setting.orderMargin = openingLots > 0 || setting.isReleaseDeferred ? setting.orderMargin : 0;
    }

    private long computeFreeCash(Account account, long minEquity, long minCash) {
        return Math.min(
                account.cash - account.computeOwedFunding() - minCash,
                account.computeEquity() - state.solvency.computeHeldGain(account) - minEquity);
    }

    private List<OpenLots> listOpenLots(MarginSetting setting, Predicate<Order> isOmitted) {
        return setting.isolated
                .findRestingOrders(setting.market)
                .filter(order -> !order.isReduceOnly && !isOmitted.test(order))
                .map(order -> new OpenLots(
                        order.side,
                        order.priceTicks,
                        order.getRemainingLots(),
                        needsCollateral(order.market)
                                && Arithmetic.isInRange(setting.collateralPriority, 1, order.priority)))
                .toList();
    }

    private static long computeExposureLots(MarginSetting setting, List<OpenLots> orders, Side side) {
        return Arithmetic.getSign(side) * setting.isolated.getPosition(setting.market).lots
                + orders.stream()
                        .filter(order -> order.side() == side)
                        .mapToLong(OpenLots::lots)
                        .sum();
    }

    private static long computeRequiredEquity(MarginSetting setting, List<OpenLots> orders) {
        Market market = setting.market;
        long lots = Math.max(
                computeExposureLots(setting, orders, Side.BUY), computeExposureLots(setting, orders, Side.SELL));
        long initialMargin = MarginSetting.computeInitialMargin(
                market, market.computeNotional(market.markTicks, lots), setting.leverage);
        return Math.max(initialMargin, computeOrderCollateral(setting, orders)) + sumFillCosts(market, orders);
    }

    private static long computeOrderCollateral(MarginSetting setting, List<OpenLots> orders) {
        List<OpenLots> staleOrders =
                orders.stream().filter(OpenLots::keepsCollateral).toList();
        long lots = staleOrders.stream()
                .mapToLong(order -> computeExposureLots(setting, staleOrders, order.side()))
                .reduce(0, Math::max);
        return setting.market.computeNotional(setting.market.markTicks, lots);
    }

    private static long computeRequiredCash(MarginSetting setting, List<OpenLots> orders) {
        return Math.max(computeSideMargin(setting, orders, Side.BUY), computeSideMargin(setting, orders, Side.SELL))
                + sumFillCosts(setting.market, orders)
                + setting.addedMargin;
    }

    private static long computeSideMargin(MarginSetting setting, List<OpenLots> orders, Side side) {
        Market market = setting.market;
        long orderNotional = orders.stream()
                .filter(order -> order.side() == side)
                .mapToLong(order -> computeNotional(market, order))
                .sum();
        long notional = Arithmetic.getSign(side) * setting.isolated.getPosition(market).cost + orderNotional;
        return notional <= 0
                ? 0
                : Math.max(
                        MarginSetting.computeInitialMargin(market, notional, setting.leverage),
                        market.computeMargin(notional) + market.computeMargin(orderNotional) / 2);
    }

    private static long sumFillCosts(Market market, List<OpenLots> orders) {
        int feePpm = Math.max(market.parameters.makerFeePpm, market.parameters.takerFeePpm);
        long sum = 0;
        for (OpenLots order : orders) {
            sum += Math.max(
                    0,
                    market.computeNotional(
                            order.priceTicks() - market.markTicks, Arithmetic.getSign(order.side()) * order.lots()));
            sum += feePpm > 0 ? Arithmetic.applyPpmCeil(computeNotional(market, order), feePpm) + order.lots() : 0;
        }
        return sum;
    }

    private static long computeNotional(Market market, OpenLots order) {
        return market.computeNotional(Math.max(order.priceTicks(), market.markTicks), order.lots());
    }
}
