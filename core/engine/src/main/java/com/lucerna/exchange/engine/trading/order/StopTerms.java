package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketTriggers;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;

/** The trigger of the order that is being placed, with the further terms of a {@code PlaceStopOrder}. One instance is reused. */
final class StopTerms {
    private static final int MAX_CALLBACK_PPM = 999_999;

    /** 0 for an order without a trigger. */
    int triggerKind;

    private long triggerPriceTicks;
    private int flags;
    private int callbackPpm;

    /** Reads a {@code PlaceConditionalOrder} or a {@code PlaceStopOrder}, and returns whether its terms fit together. */
    boolean loadTerms(long message, int attributes) {
        boolean isStop = WireFields.TEMPLATE_ID.get(message) == PlaceStopOrderDecoder.TEMPLATE_ID;
        triggerKind = WireFields.TRIGGER_KIND.get(message);
        triggerPriceTicks = WireFields.TRIGGER_PRICE_TICKS.get(message);
        flags = isStop ? WireFields.STOP_FLAGS.get(message) : 0;
        callbackPpm = isStop ? WireFields.CALLBACK_PPM.get(message) : 0;
        boolean isMarket = (attributes & OrderRecord.MARKET_ORDER) != 0;
        return !isStop
                || (triggerKind != 0
                        && (callbackPpm == 0 || isMarket)
                        && (!endsWithPosition() || (attributes & OrderRecord.REDUCE_ONLY) != 0)
                        && (!closesPosition() || (endsWithPosition() && isMarket)));
    }

    void clearTerms() {
        triggerKind = 0;
        triggerPriceTicks = 0;
        flags = 0;
    }

    boolean endsWithPosition() {
        return (flags & OrderExtensionRecord.ENDS_WITH_POSITION) != 0;
    }

    boolean closesPosition() {
        return (flags & OrderExtensionRecord.CLOSE_POSITION) != 0;
    }

    /** A trigger price must not be reached yet, and an activation price must not be passed. */
    boolean hasValidTrigger(Market market) {
        if (triggerKind == 0) {
            return triggerPriceTicks == 0;
        }
        int slot = MarketTriggers.getSlot(triggerKind, flags);
        long priceTicks = getTriggerPriceTicks(market);
        boolean isAhead = MarketTriggers.getSign(slot) * priceTicks > market.triggers.getPresentKey(slot);
        return market.isValidPrice(priceTicks)
                && callbackPpm >= 0
                && callbackPpm <= MAX_CALLBACK_PPM
                && isAhead == (callbackPpm == 0);
    }

    /** Stores valid terms with a trigger in the extension of a new order. */
    void storeTerms(long extension, Market market, long global) {
        int priceTicks = (int) getTriggerPriceTicks(market);
        OrderExtensionRecord.TRIGGER_KIND.set(extension, triggerKind);
        OrderExtensionRecord.TRIGGER_PRICE_TICKS.set(extension, priceTicks);
        OrderExtensionRecord.STOP_FLAGS.set(extension, flags);
        OrderExtensionRecord.CALLBACK_PPM.set(extension, callbackPpm);
        OrderExtensionRecord.EXTREME_TICKS.set(extension, priceTicks == getFollowedTicks(market) ? priceTicks : 0);
        if (market.triggers.isReachedByQueue(extension)) {
            OrderExtensionRecord.RETRY_ROUND.set(extension, GlobalRecord.RETRY_ROUND.get(global) + 1);
            market.triggers.storeFirstPriceNumber(extension);
        }
        if (OrderExtensionRecord.hasStopTerms(extension)) {
            GlobalRecord.HAS_STOP_TERMS.set(global, 1);
        }
    }

    private long getTriggerPriceTicks(Market market) {
        return callbackPpm != 0 && triggerPriceTicks == 0 ? getFollowedTicks(market) : triggerPriceTicks;
    }

    private int getFollowedTicks(Market market) {
        return market.triggers.getPriceTicks(MarketTriggers.getSlot(triggerKind, flags));
    }
}
