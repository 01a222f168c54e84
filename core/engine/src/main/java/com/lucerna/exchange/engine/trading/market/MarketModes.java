package com.lucerna.exchange.engine.trading.market;

import static com.lucerna.exchange.engine.trading.market.InvalidParameterException.checkField;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SettleMarketDecoder;

/** Changes the modes of markets, and settles and delists them. */
public final class MarketModes {
    private final ExchangeState state;
    private final PriceOracle oracle;
    private final EventWriter events;

    public MarketModes(ExchangeState state, PriceOracle oracle, EventWriter events) {
        this.state = state;
        this.oracle = oracle;
        this.events = events;
    }

    public ResultCode setMarketMode(SetMarketModeDecoder command) {
        Market[] markets = state.markets.selectMarkets(command.marketId());
        if (markets == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        checkField(
                SetMarketModeDecoder.modeId(),
                command.mode() != MarketMode.SETTLING && command.mode() != MarketMode.DELISTED);
        if (command.marketId() != 0 && markets[0].hasMode(MarketMode.SETTLING)) {
            return ResultCode.MARKET_MODE;
        }
        for (Market market : markets) {
            if (command.marketId() != 0 || !market.isRetired()) {
                changeMode(market, command.mode());
            }
        }
        state.requestRiskScan();
        return ResultCode.OK;
    }

    /** Fixes the market's price. The risk scan then cancels its orders and closes its positions. */
    public ResultCode settleMarket(SettleMarketDecoder command) {
        Market market = state.markets.findMarket(command.marketId());
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        if (market.isRetired()) {
            return ResultCode.MARKET_MODE;
        }
        if (!market.isValidPrice(command.priceTicks())) {
            return ResultCode.INVALID_PRICE;
        }
        state.markets.setMode(market, MarketMode.SETTLING);
        oracle.fixPrice(market, (int) command.priceTicks());
        events.emitPriceEvent(market);
        state.requestRiskScan();
        return ResultCode.OK;
    }

    /** Delists each settling market that has no position or order left, and requests another scan for the others. */
    public void delistSettledMarkets() {
        for (Market market : state.markets.getSettlingMarkets()) {
            if (MarketRecord.OPEN_INTEREST_LOTS.get(market.record) == 0 && !market.hasOpenOrders()) {
                changeMode(market, MarketMode.DELISTED);
            } else {
                state.requestRiskScan();
            }
        }
    }

    private void changeMode(Market market, MarketMode mode) {
        boolean wasDelisted = market.hasMode(MarketMode.DELISTED);
        boolean wasFrozen = oracle.isMarkFrozen(market);
        if (mode == MarketMode.OPEN && !wasDelisted && !market.hasMode(MarketMode.OPEN)) {
            OutagePrices.expireReportsAtOpening(state, market);
        }
        state.markets.setMode(market, mode);
        if (mode == MarketMode.HALTED) {
            // The administrator may halt the market because one of those prices was wrong.
            market.triggers.dropQueuedPrices();
        }
        if (wasDelisted) {
            oracle.fixPrice(market, 0);
            if (state.getRules().clearsLastPriceAtRelisting()) {
                state.markets.setLastPrice(market, 0, /* isCurrent= */ false);
            }
        } else if (wasFrozen && mode == MarketMode.OPEN) {
            oracle.unfreezeMark(market);
        }
        events.emitPriceEvent(market);
    }
}
