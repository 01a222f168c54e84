package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideCeil;
import static com.lucerna.exchange.reference.model.Arithmetic.divideTrunc;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;

/** An account's position in one market. */
final class Position {
    final Market market;
    final Map<Side, OrderReason> voidReasons = new TreeMap<>();

    /** For each side with voided orders, the id up to which stops were spared. */
    final Map<Side, Long> sparedOrderIds = new TreeMap<>();

    long lots;
    long cost;
    long fundingIndex;

    Position(Market market) {
        this.market = market;
    }

    Side getSide() {
        return lots > 0 ? Side.BUY : Side.SELL;
    }

    long getReducibleLots(Side orderSide) {
        return Math.max(0, -Arithmetic.getSign(orderSide) * lots);
    }

    long computeNotional() {
        return market.computeNotional(market.markTicks, Math.abs(lots));
    }

    /** Returns the unsettled funding in 10^-9 of a cash unit. */
    BigInteger computeExactFunding() {
        return multiply(lots, market.unit, market.fundingIndex - fundingIndex);
    }

    long computeFundingPayment() {
        return divideCeil(computeExactFunding(), Arithmetic.BILLION).longValueExact();
    }

    /** Changes the lots and the cost, and returns the realized profit. */
    long applyFill(Side side, long priceTicks, long fillLots) {
        int sign = Arithmetic.getSign(side);
        long closedLots = Math.min(fillLots, getReducibleLots(side));
        long releasedCost = closedLots == 0
                ? 0
                : divideTrunc(multiply(cost, closedLots), Math.abs(lots)).longValueExact();
        cost = Arithmetic.sumExact(
                cost, -releasedCost, sign * market.computeNotional(priceTicks, fillLots - closedLots));
        lots += sign * fillLots;
        return -sign * market.computeNotional(priceTicks, closedLots) - releasedCost;
    }
}
