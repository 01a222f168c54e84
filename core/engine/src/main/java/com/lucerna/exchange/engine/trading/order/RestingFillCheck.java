package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.FeeTiers;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;

/** Finds whether an order would pass the fill check as a maker, for a fill of any size. */
final class RestingFillCheck {
    private final MarginCalculator margin;
    private final FeeTiers feeTiers;
    private final Trade trade = new Trade();

    RestingFillCheck(MarginCalculator margin, FeeTiers feeTiers) {
        this.feeTiers = feeTiers;
        this.margin = margin;
    }

    /**
     * Apart from rounding, the surplus of a fill is concave in its size among reducing fills, and again among the others. So the
     * ends of those two ranges decide. The last two parameters are those of {@link MarginCalculator#passesFillCheck}.
     */
    boolean passesAnyFill(
            long position, Market market, int side, int priceTicks, int lots, int pendingLots, long pendingEquity) {
        int reducingLots =
                Math.min(lots, Sides.getReducibleLots(PositionRecord.LOTS.get(position) + pendingLots, side));
        for (int endIndex = 0, previousLots = 0; endIndex < 4; endIndex++) {
            int fillLots = switch (endIndex) {
                case 0 -> 1;
                case 1 -> reducingLots;
                case 2 -> Math.min(reducingLots, lots - 1) + 1;
                default -> lots;
            };
            if (fillLots > previousLots) {
                previousLots = fillLots;
                trade.setTerms(market, Sides.getOpposite(side), priceTicks, fillLots);
                // A liquidation pays no rebate.
                long fee = Math.max(
                        0, trade.computeFee(feeTiers.getMakerFeePpm(PositionRecord.ACCOUNT_ID.get(position), market)));
                if (!margin.passesFillCheck(trade, position, side, fee, pendingLots, pendingEquity)) {
                    return false;
                }
            }
        }
        return true;
    }
}
