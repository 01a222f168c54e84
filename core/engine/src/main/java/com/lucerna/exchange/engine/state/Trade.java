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

    /** Returns the change of the equity of the party on {@code side}, before its fee. */
    public long computeEquityChange(int side) {
        return Sides.getSign(side) * market.getNotional(lots, market.getMarkTicks() - priceTicks);
    }
}
