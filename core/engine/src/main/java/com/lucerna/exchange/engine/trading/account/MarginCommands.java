package com.lucerna.exchange.engine.trading.account;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSettingRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.AdjustMarginDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetLeverageDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeDecoder;

/** The commands that choose a market's leverage and margin mode, and adjust the margin of an isolated position. */
public final class MarginCommands {
    private final ExchangeState state;
    private final AccountState accounts;
    private final MarginSettings settings;
    private final MarginCalculator margin;
    private final Ledger ledger;
    private final EventWriter events;
    private final CommandResult result;

    public MarginCommands(
            ExchangeState state, MarginCalculator margin, Ledger ledger, EventWriter events, CommandResult result) {
        this.state = state;
        this.margin = margin;
        this.ledger = ledger;
        this.events = events;
        this.result = result;
        accounts = state.accounts;
        settings = state.marginSettings;
    }

    public ResultCode setLeverage(int accountId, SetLeverageDecoder command) {
        Market market = state.markets.findMarket(command.marketId());
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        int leverage = command.leverage();
        if (leverage < 0 || computeMarginPpm(market, leverage) < market.getMinMarginPpm()) {
            result.setInvalidFieldId(SetLeverageDecoder.leverageId());
            return ResultCode.INVALID_PARAMETER;
        }
        long setting = settings.getSetting(accountId, market.id);
        int oldLeverage = MarginSettingRecord.LEVERAGE.get(setting);
        if (leverage == oldLeverage) {
            return ResultCode.OK;
        }
        long position = settings.getTradingPosition(accountId, market.id);
        boolean isIsolated = MarginSettingRecord.IS_ISOLATED.get(setting) != 0;
        ResultCode code = !isIsolated
                ? checkCrossMargin(position, market, leverage)
                : computeMarginPpm(market, leverage)
                                > Math.max(market.getMinMarginPpm(), computeMarginPpm(market, oldLeverage))
                        ? checkUnused(position)
                        : ResultCode.OK;
        if (code != ResultCode.OK || !hasRoom(setting)) {
            return code == ResultCode.OK ? ResultCode.LIMIT_EXCEEDED : code;
        }
        setting = settings.claimSetting(accountId, market.id);
        settings.setLeverage(setting, leverage);
        if (isIsolated) {
            // The position keeps its cash, and so its liquidation price.
            long cost = Math.abs(PositionRecord.COST.get(position));
            addMargin(
                    setting,
                    MarginSettings.computeInitialMargin(market, cost, oldLeverage)
                            - MarginSettings.computeInitialMargin(market, cost, leverage));
        }
        events.emitMarginEvent(setting, MarginReason.SETTING, 0);
        return ResultCode.OK;
    }

    private static long computeMarginPpm(Market market, int leverage) {
        return leverage == 0 ? market.getMinMarginPpm() : Math.ceilDiv(Arithmetic.MILLION, leverage);
    }

    private ResultCode checkCrossMargin(long position, Market market, int leverage) {
        long exposureLots = PositionRecord.getExposureLots(position, Sides.BUY, 0);
        long addedMargin = MarginSettings.computeInitialMargin(
                        market, market.getNotional(exposureLots, market.getMarkTicks()), leverage)
                - settings.computeInitialMargin(position, market, exposureLots, market.getMarkTicks());
        if (addedMargin <= 0) {
            return ResultCode.OK;
        }
        long account = accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
        margin.evaluateAccount(account);
        return margin.equity >= margin.computeInitialMargin(account) + addedMargin
                ? ResultCode.OK
                : ResultCode.INSUFFICIENT_MARGIN;
    }

    public ResultCode setMarginMode(int accountId, SetMarginModeDecoder command) {
        int marketId = command.marketId();
        if (state.markets.findMarket(marketId) == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        long setting = settings.getSetting(accountId, marketId);
        if (command.marginMode() == MarginSettingRecord.getMode(setting)) {
            return ResultCode.OK;
        }
        ResultCode code = checkUnused(settings.getTradingPosition(accountId, marketId));
        if (code != ResultCode.OK || !hasRoom(setting)) {
            return code == ResultCode.OK ? ResultCode.LIMIT_EXCEEDED : code;
        }
        setting = settings.claimSetting(accountId, marketId);
        MarginSettingRecord.IS_ISOLATED.set(setting, command.marginMode() == MarginMode.ISOLATED ? 1 : 0);
        long isolated = accounts.claimAccount(MarginSettingRecord.ISOLATED_ID.get(setting));
        int maxOpenOrders = AccountRecord.MAX_OPEN_ORDERS.get(accounts.getAccount(accountId));
        AccountRecord.MAX_OPEN_ORDERS.set(
                isolated,
                maxOpenOrders == 0
                        ? EngineLimits.MAX_ISOLATED_ORDERS
                        : Math.min(maxOpenOrders, EngineLimits.MAX_ISOLATED_ORDERS));
        events.emitMarginEvent(setting, MarginReason.SETTING, 0);
        return ResultCode.OK;
    }

    /** Voided orders count, because each order's account is fixed. */
    private static ResultCode checkUnused(long position) {
        if (PositionRecord.LOTS.get(position) != 0) {
            return ResultCode.POSITION_OPEN;
        }
        return PositionRecord.hasOpenOrders(position) ? ResultCode.ORDERS_OPEN : ResultCode.OK;
    }

    private boolean hasRoom(long setting) {
        return MarginSettingRecord.ISOLATED_ID.get(setting) != 0 || !(settings.isFull() || state.hasMemoryPressure);
    }

    public ResultCode adjustMargin(int accountId, AdjustMarginDecoder command) {
        int marketId = command.marketId();
        if (state.markets.findMarket(marketId) == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        long setting = settings.getSetting(accountId, marketId);
        int isolatedId = MarginSettingRecord.ISOLATED_ID.get(setting);
        long amount = command.amount();
        // Cash can outlast the position and the mode, so a removal needs neither.
        if (isolatedId == 0
                || !accounts.hasRecord(isolatedId)
                || (amount > 0 && PositionRecord.LOTS.get(accounts.getPosition(isolatedId, marketId)) == 0)) {
            return ResultCode.MARGIN_MODE;
        }
        long holder = accounts.getAccount(accountId);
        long isolated = accounts.getAccount(isolatedId);
        ResultCode code = amount > 0
                ? ledger.checkTransfer(holder, isolated, amount)
                : ledger.checkTransfer(isolated, holder, -amount);
        if (code == ResultCode.OK) {
            addMargin(setting, amount);
            ledger.moveMargin(setting, MarginReason.REQUESTED, amount);
            settings.chargeOrderMargin(
                    isolatedId, state.markets.getMarket(marketId), Math.max(0, -amount), state.getSteadyMs());
            result.setValue(AccountRecord.CASH.get(isolated));
        }
        return code;
    }

    private void addMargin(long setting, long amount) {
        settings.table.prepareWrite(setting);
        MarginSettingRecord.ADDED_MARGIN.set(
                setting,
                Math.clamp(MarginSettingRecord.ADDED_MARGIN.get(setting) + amount, 0, EngineLimits.BALANCE_LIMIT));
    }
}
