package com.lucerna.exchange.engine.state;

/** The trade that is being checked or booked. One instance is reused. */
public final class Trade {
    @SuppressWarnings("NullAway.Init") // setTerms precedes every use.
    public Market market;

    public int takerSide;
    public int priceTicks;
    public int lots;
    public long makerFee;
    public long id;

    public void setTerms(Market market, int takerSide, int priceTicks, int lots) {
        this.market = market;
        this.takerSide = takerSide;
        this.priceTicks = priceTicks;
        this.lots = lots;
    }

    public long computeFee(int feePpm) {
        return Arithmetic.scalePpmUp(market.getNotional(lots, priceTicks), feePpm);
    }

    public long computeMakerFee() {
        return computeFee(MarketRecord.MAKER_FEE_PPM.get(market.record));
    }

    public long computeTakerFee() {
        return computeFee(MarketRecord.TAKER_FEE_PPM.get(market.record));
    }

    /** Returns the change of the equity of the party on {@code side}, before its fee. */
    public long computeEquityChange(int side) {
        return Sides.getSign(side) * market.getNotional(lots, market.getMarkTicks() - priceTicks);
    }
}
