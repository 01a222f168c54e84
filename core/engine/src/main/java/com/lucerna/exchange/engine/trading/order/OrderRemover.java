package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SideFilter;

/** Takes lots out of open orders without a trade: removals, size cuts and mass cancels. */
public final class OrderRemover {
    /** Small, because each removal is an event for every subscriber; larger batches remove more, to keep up. */
    private static final int BASE_REMOVALS_PER_BATCH = 16;

    private static final int INPUT_BYTES_PER_REMOVAL = 64;

    private final ExchangeState state;
    private final long global;
    private final OpenOrders openOrders;
    private final EventWriter events;

    private final RemovalPrefetcher prefetcher;
    private final int[] positionIndexes = AccountState.createPositionList();

    public OrderRemover(ExchangeState state, EventWriter events) {
        this.state = state;
        global = state.global;
        this.events = events;
        openOrders = state.openOrders;
        prefetcher = new RemovalPrefetcher(state);
    }

    void removeOrder(long order, Market market, OrderReason reason) {
        if (OrderRecord.isResting(order)) {
            events.emitBookEvent(market, BookAction.REMOVE, order, OrderRecord.PRICE_TICKS.get(order), 0);
        }
        events.emitOrderEvent(order, OrderRecord.STATUS_CANCELLED, reason);
        openOrders.closeOrder(order, market, OrderRecord.STATUS_CANCELLED, reason);
    }

    public void removeVoidedOrExpired(long order, Market market) {
        removeOrder(order, market, openOrders.getLapseReason(order));
    }

    /** Lowers a resting order's quantity by less than its remainder. */
    void reduceOrder(long order, Market market, int lots, OrderReason reason) {
        openOrders.reduceQuantity(order, market, lots);
        events.emitBookEvent(
                market,
                BookAction.REDUCE,
                order,
                OrderRecord.PRICE_TICKS.get(order),
                OrderRecord.getRemainingLots(order));
        events.emitOrderEvent(order, OrderRecord.STATUS_OPEN, reason);
    }

    /** Voids a holder's orders, those of its isolated accounts included, in one market, or in all for {@code marketId} 0, and returns their number. */
    public long voidOrders(int accountId, int marketId, SideFilter sides, OrderReason reason, boolean sparesStops) {
        if (AccountRecord.OPEN_ORDER_COUNT.get(state.accounts.getAccount(accountId)) == 0
                && !state.marginSettings.hasSettings(accountId)) {
            return 0;
        }
        if (marketId != 0) {
            return voidPositionOrders(
                    state.marginSettings.getTradingPosition(accountId, marketId), sides, reason, sparesStops);
        }
        return voidListedPositions(
                state.accounts.listHeldPositions(accountId, positionIndexes), sides, reason, sparesStops);
    }

    private long voidListedPositions(int positionCount, SideFilter sides, OrderReason reason, boolean sparesStops) {
        long orderCount = 0;
        for (int i = 0; i < positionCount; i++) {
            orderCount +=
                    voidPositionOrders(state.accounts.getPositionAt(positionIndexes[i]), sides, reason, sparesStops);
        }
        return orderCount;
    }

    /** Returns the number of orders that it voided. */
    public int voidPositionOrders(long position, SideFilter sides, OrderReason reason) {
        return voidPositionOrders(position, sides, reason, /* sparesStops= */ false);
    }

    private int voidPositionOrders(long position, SideFilter sides, OrderReason reason, boolean sparesStops) {
        return (sides == SideFilter.SELL ? 0 : openOrders.voided.voidOrders(position, Sides.BUY, reason, sparesStops))
                + (sides == SideFilter.BUY
                        ? 0
                        : openOrders.voided.voidOrders(position, Sides.SELL, reason, sparesStops));
    }

    /** Voids the orders that the account's own cash backs. */
    public void voidAllOrders(int accountId, OrderReason reason) {
        long account = state.accounts.getAccount(accountId);
        if (AccountRecord.OPEN_ORDER_COUNT.get(account) > 0) {
            voidListedPositions(
                    state.accounts.listPositions(account, positionIndexes),
                    SideFilter.BOTH,
                    reason,
                    /* sparesStops= */ false);
        }
    }

    public boolean hasDueRemovals() {
        return openOrders.voided.hasCancelledOrders()
                || openOrders.getNextExpiryMs() <= RuleClocks.getEarliestMs(global)
                || RiskChecks.findRestrictedStop(state) != NO_RECORD;
    }

    /** Removes one slice of expired, voided and invalidated orders. From rules version 4 the markets take turns, because reads of a book wait for it. */
    public void removeDueOrders(int inputBytes) {
        int maxCount = BASE_REMOVALS_PER_BATCH + inputBytes / INPUT_BYTES_PER_REMOVAL;
        long earliestMs = RuleClocks.getEarliestMs(global);
        boolean isByMarket = state.getRules().removesVoidedOrdersByMarket();
        int cursor = GlobalRecord.REMOVAL_CURSOR.get(global);
        long order;
        for (int i = 0;
                i < maxCount && (order = openOrders.findNextRemoval(earliestMs, isByMarket)) != NO_RECORD;
                i++) {
            int marketId = OrderRecord.MARKET_ID.get(order);
            cursor = openOrders.getNextExpiryMs() <= earliestMs ? cursor : marketId;
            prefetcher.prefetchNext();
            removeVoidedOrExpired(order, state.markets.getMarket(marketId));
        }
        GlobalRecord.REMOVAL_CURSOR.set(global, isByMarket && openOrders.voided.hasCancelledOrders() ? cursor : 0);
        for (int i = 0; i < maxCount && (order = RiskChecks.findRestrictedStop(state)) != NO_RECORD; i++) {
            removeOrder(
                    order,
                    state.markets.getMarket(OrderRecord.MARKET_ID.get(order)),
                    openOrders.isVoidedOrExpired(order, earliestMs)
                            ? openOrders.getLapseReason(order)
                            : OrderReason.RISK_CONTROL);
        }
    }
}
