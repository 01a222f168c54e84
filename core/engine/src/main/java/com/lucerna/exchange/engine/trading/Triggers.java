package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.TriggerKind;

/** Fires stop and take-profit orders in bounded slices. */
final class Triggers {
    private static final int SLICE_BUDGET = 512;
    private static final int ORDER_COST = 16;
    private static final int STEP_COST = 8;

    private final ExchangeState state;
    private final EntryChecks entryChecks;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final OrderRequest request = new OrderRequest();
    /** False only if no order is due. It spares most batches a pass over the markets. */
    private boolean mayHaveDueOrders = true;

    Triggers(ExchangeState state, EntryChecks entryChecks, Matcher matcher, OrderRemover remover) {
        this.state = state;
        this.entryChecks = entryChecks;
        this.matcher = matcher;
        this.remover = remover;
    }

    /** Must follow whatever can move a mark or make a market live. */
    void recheckMarkets() {
        mayHaveDueOrders = true;
    }

    boolean hasDueOrders() {
        if (mayHaveDueOrders) {
            for (Market market : state.markets.getListedMarkets()) {
                if (findDueOrder(market) != NO_RECORD) {
                    return true;
                }
            }
        }
        return false;
    }

    void fireDueOrders() {
        if (!mayHaveDueOrders) {
            return;
        }
        int budget = SLICE_BUDGET;
        for (Market market : state.markets.getListedMarkets()) {
            for (long order; (order = findDueOrder(market)) != NO_RECORD; ) {
                if (budget <= 0) {
                    return;
                }
                budget -= ORDER_COST + STEP_COST * fireOrder(order, market);
            }
        }
        mayHaveDueOrders = false;
    }

    private long findDueOrder(Market market) {
        long order = findDueOrder(market, TriggerKind.MARK_AT_OR_ABOVE.value());
        return order != NO_RECORD ? order : findDueOrder(market, TriggerKind.MARK_AT_OR_BELOW.value());
    }

    private long findDueOrder(Market market, int triggerKind) {
        SortedIndex triggers = market.getTriggers(triggerKind);
        boolean isDue = !triggers.isEmpty()
                && triggers.getFirstMajor() <= Market.getTriggerSign(triggerKind) * market.getMarkTicks()
                && market.isLive(state.getNowMs());
        return isDue ? state.knownOrders.table.getRecord(triggers.getFirstValue()) : NO_RECORD;
    }

    /** Returns the number of steps. */
    private int fireOrder(long order, Market market) {
        if (state.openOrders.isVoidedOrExpired(order, state.getNowMs())) {
            remover.removeVoidedOrExpired(order, market);
            return 0;
        }
        request.setTerms(
                OrderRecord.ACCOUNT_ID.get(order),
                OrderRecord.ATTRIBUTES.get(order),
                OrderRecord.PRICE_TICKS.get(order),
                OrderRecord.QUANTITY_LOTS.get(order),
                0);
        if (entryChecks.checkEntry(request, state.openOrders.getPosition(order), market) != ResultCode.OK) {
            remover.removeOrder(order, market, OrderReason.TRIGGER_REJECTED);
            return 0;
        }
        state.openOrders.releaseTrigger(order, market);
        OrderRecord.PRICE_TICKS.set(order, request.priceTicks);
        OrderRecord.QUANTITY_LOTS.set(order, request.lots);
        return matcher.executeOrder(order, market, OrderReason.TRIGGERED, 0);
    }
}
