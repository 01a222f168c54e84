package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Sides;

/** The trade that is being checked or booked. One instance is reused. */
final class Trade {
    @SuppressWarnings("NullAway.Init") // setTerms precedes every use.
    Market market;

    int takerSide;
    int priceTicks;
    int lots;
    long makerFee;
    long id;

    private final ExchangeState state;

    Trade(ExchangeState state) {
        this.state = state;
    }

    void setTerms(Market market, int takerSide, int priceTicks, int lots) {
        this.market = market;
        this.takerSide = takerSide;
        this.priceTicks = priceTicks;
        this.lots = lots;
    }

    long computeFee(int feePpm) {
        return Arithmetic.scalePpmUp(market.getNotional(lots, priceTicks), feePpm);
    }

    long computeMakerFee() {
        return computeTradingFee(MarketRecord.MAKER_FEE_PPM);
    }

    long computeTakerFee() {
        return computeTradingFee(MarketRecord.TAKER_FEE_PPM);
    }

    /** The fee rule of each supported rules version. Versions 1 and 2 have the same. */
    private long computeTradingFee(Field.Int32 feePpm) {
        return switch (state.getRulesVersion()) {
            case RulesVersion.PREVIOUS, RulesVersion.CURRENT -> computeFee(feePpm.get(market.record));
            default -> throw new IllegalStateException("rulesVersion=" + state.getRulesVersion() + " has no fee rule");
        };
    }

    /** Returns the change of the equity of the party on {@code side}, before its fee. */
    long computeEquityChange(int side) {
        return Sides.getSign(side) * market.getNotional(lots, market.getMarkTicks() - priceTicks);
    }
}
