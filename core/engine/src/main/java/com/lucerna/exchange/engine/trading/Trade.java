package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.Arithmetic;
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
        return computeFee(MarketRecord.MAKER_FEE_PPM.get(market.record));
    }

    long computeTakerFee() {
        return computeFee(MarketRecord.TAKER_FEE_PPM.get(market.record));
    }

    /** Returns the change of the equity of the party on {@code side}, before its fee. */
    long computeEquityChange(int side) {
        return Sides.getSign(side) * market.getNotional(lots, market.getMarkTicks() - priceTicks);
    }
}
