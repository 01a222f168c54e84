package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarginSettings;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.sbe.OrderReason;

/** Keeps the remainder of a fired order that cannot trade now: it is untriggered again, and the next round retries it. */
final class StopRemainders {
    private StopRemainders() {}

    /** Returns whether an order stays although {@code reason} would close one without a trigger. */
    static boolean shouldKeep(ExchangeState state, MarginCalculator margin, long order, OrderReason reason) {
        boolean isTemporary = reason == OrderReason.MARGIN
                || reason == OrderReason.MATCH_LIMIT
                || (reason == OrderReason.UNFILLED_REMAINDER
                        && OrderRecord.hasAttribute(order, OrderRecord.MARKET_ORDER));
        if (!isTemporary
                || !state.getRules().keepsStopRemainders()
                || OrderExtensionRecord.TRIGGER_KIND.get(state.knownOrders.getExtension(order)) == 0) {
            return false;
        }
        // An order that only adds to the position, and lacks margin although all its prices are live, protects nothing.
        return reason != OrderReason.MARGIN
                || Sides.getReducibleLots(
                                PositionRecord.LOTS.get(state.openOrders.getPosition(order)),
                                OrderRecord.getSide(order))
                        > 0
                || margin.hasNonLivePosition(state.openOrders.getAccount(order))
                || isHolderRestricted(state, margin, order);
    }

    /** Returns whether a market that will resume withholds cash from the top-up of an isolated order. */
    private static boolean isHolderRestricted(ExchangeState state, MarginCalculator margin, long order) {
        if (!MarginSettings.isIsolated(OrderRecord.ACCOUNT_ID.get(order))
                || !state.getRules().fundsIsolatedBesideNonLiveMarkets()) {
            return false;
        }
        long holder = state.accounts.getAccount(state.knownOrders.getHolderId(order));
        return margin.hasNonLivePosition(holder) || OutagePrices.hasOutdatedPosition(state, holder);
    }

    /** Makes a fired order that is not in the book untriggered again. */
    static void keepRemainder(ExchangeState state, long order, Market market) {
        state.openOrders.untriggered.restoreTrigger(order, market, GlobalRecord.RETRY_ROUND.get(state.global) + 1);
        if (OrderRecord.hasAttribute(order, OrderRecord.MARKET_ORDER)) {
            OrderRecord.PRICE_TICKS.set(order, 0);
        }
    }
}
