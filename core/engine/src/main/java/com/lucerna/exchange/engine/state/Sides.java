package com.lucerna.exchange.engine.state;

/** Order sides as their wire values, which index arrays and records. A long position has the buy side. */
public final class Sides {
    public static final int BUY = 0;
    public static final int SELL = 1;

    private Sides() {}

    /** Returns +1 for a buy and -1 for a sell. */
    public static int getSign(int side) {
        return 1 - 2 * side;
    }

    public static int getOpposite(int side) {
        return side ^ 1;
    }

    public static int getPositionSide(long lots) {
        return lots > 0 ? BUY : SELL;
    }

    /** Returns how many lots an order on {@code side} can trade without growing or flipping the position. */
    public static int getReducibleLots(int positionLots, int side) {
        return Math.max(0, -getSign(side) * positionLots);
    }
}
