package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PendingTrimRecord;
import com.lucerna.exchange.engine.state.PendingTrims;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.TiedOrders;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;
import com.lucerna.exchange.protocol.sbe.OrderReason;

/** Cuts a position's resting reduce-only orders to what it can reduce, and ends the tied orders of a closed one. */
public final class Trimmer {
    // A position costs 1, and so does each output. An order takes more input bytes to place than its removal costs.
    private static final int BASE_SLICE_BUDGET = 256;
    private static final int INPUT_BYTES_PER_COST = 8;

    private final ExchangeState state;
    private final OpenOrders openOrders;
    private final TiedOrders tiedOrders;
    private final PendingTrims pendingTrims;
    private final OrderRemover remover;
    private final CommandResult result;
    private final OutputBudget outputBudget;

    public Trimmer(ExchangeState state, OrderRemover remover, CommandResult result, OutputBudget outputBudget) {
        this.state = state;
        this.remover = remover;
        this.result = result;
        this.outputBudget = outputBudget;
        openOrders = state.openOrders;
        tiedOrders = openOrders.untriggered.tiedOrders;
        pendingTrims = openOrders.pendingTrims;
    }

    /** Trims the position of the other party of a trade, or leaves that to a slice if the output budget is spent. */
    void trimCounterparty(long position, Market market) {
        if (!outputBudget.isSpent() || pendingTrims.isFull()) {
            trimPosition(position, market);
        } else if (hasTrimmableOrders(position, Sides.BUY) || hasTrimmableOrders(position, Sides.SELL)) {
            pendingTrims.addPosition(position, market);
        }
    }

    private boolean hasTrimmableOrders(long position, int side) {
        return openOrders.findFirstReduceOnly(position, side) != NO_RECORD
                || (PositionRecord.UNTRIGGERED_COUNT.get(position) != 0
                        && tiedOrders.findOrderAfter(position, side, 0) != NO_RECORD);
    }

    public boolean hasWork() {
        return !pendingTrims.isEmpty();
    }

    public void runSlice(int inputBytes) {
        outputBudget.beginPart();
        int maxCost = BASE_SLICE_BUDGET + inputBytes / INPUT_BYTES_PER_COST;
        for (int positionCount = 0;
                hasWork() && positionCount + outputBudget.getPartOutputCount() < maxCost && !outputBudget.isSpent();
                positionCount++) {
            int accountId = PendingTrimRecord.ACCOUNT_ID.get(pendingTrims.getFirstRecord());
            int marketId = PendingTrimRecord.MARKET_ID.get(pendingTrims.getFirstRecord());
            // The record of a position without orders may have been freed, and then reads as zeros.
            trimOrders(state.accounts.getPosition(accountId, marketId), state.markets.getMarket(marketId));
            pendingTrims.removePosition(accountId, marketId);
        }
    }

    void trimPosition(long position, Market market) {
        trimOrders(position, market);
        if (hasWork()) {
            pendingTrims.removePosition(PositionRecord.ACCOUNT_ID.get(position), market.id);
        }
    }

    private void trimOrders(long position, Market market) {
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            for (long order; (order = findLapsedReduceOnly(position, side)) != NO_RECORD; ) {
                remover.removeVoidedOrExpired(order, market);
            }
            while (openOrders.findFirstReduceOnly(position, side) != NO_RECORD
                    && trimLastOrder(position, market, side)) {
                // Each pass removes one order.
            }
        }
        if (!tiedOrders.isEmpty() && PositionRecord.UNTRIGGERED_COUNT.get(position) != 0) {
            removeTiedOrders(position, market, Sides.BUY);
            removeTiedOrders(position, market, Sides.SELL);
        }
    }

    /** Returns whether a resting reduce-only order has lapsed, and so must not displace one that can trade. */
    static boolean isTrimmedFirst(ExchangeState state, long order) {
        return state.getRules().discountsCancelledOrders()
                && state.openOrders.isVoidedOrExpired(order, RuleClocks.getEarliestMs(state.global));
    }

    /** Returns the side's order with the lowest id for which {@link #isTrimmedFirst} holds, or no record. */
    private long findLapsedReduceOnly(long position, int side) {
        long firstOrder = NO_RECORD;
        long order = openOrders.findFirstReduceOnly(position, side);
        for (; order != NO_RECORD; order = openOrders.findNextReduceOnly(order)) {
            if ((firstOrder == NO_RECORD || OrderRecord.ORDER_ID.get(order) < OrderRecord.ORDER_ID.get(firstOrder))
                    && isTrimmedFirst(state, order)) {
                firstOrder = order;
            }
        }
        return firstOrder;
    }

    /** Takes the excess from the least aggressive order. Returns whether it removed that, so that an excess may remain. */
    private boolean trimLastOrder(long position, Market market, int side) {
        long excessLots = -Sides.getReducibleLots(PositionRecord.LOTS.get(position), side);
        long lastOrder = openOrders.findFirstReduceOnly(position, side);
        for (long order = lastOrder; order != NO_RECORD; order = openOrders.findNextReduceOnly(order)) {
            excessLots += OrderRecord.getRemainingLots(order);
            lastOrder = market.getBook(side).isLaterOrder(order, lastOrder) ? order : lastOrder;
        }
        if (excessLots >= OrderRecord.getRemainingLots(lastOrder)) {
            result.refreshOrder(lastOrder, OrderRecord.STATUS_CANCELLED, OrderReason.REDUCE_ONLY);
            remover.removeOrder(lastOrder, market, OrderReason.REDUCE_ONLY);
            return true;
        }
        if (excessLots > 0) {
            remover.reduceOrder(lastOrder, market, (int) excessLots, OrderReason.REDUCE_ONLY);
            result.refreshOrder(lastOrder, OrderRecord.STATUS_OPEN, OrderReason.PLACED);
        }
        return false;
    }

    private void removeTiedOrders(long position, Market market, int side) {
        boolean isClosed = Sides.getReducibleLots(PositionRecord.LOTS.get(position), side) == 0;
        if (!isClosed && !hasWork()) {
            return;
        }
        long orderId = 0;
        for (long order; (order = tiedOrders.findOrderAfter(position, side, orderId)) != NO_RECORD; ) {
            orderId = OrderRecord.ORDER_ID.get(order);
            if (!openOrders.isVoided(order) && (isClosed || pendingTrims.hasLapsed(order))) {
                remover.removeOrder(order, market, OrderReason.POSITION_CLOSED);
            }
        }
    }
}
