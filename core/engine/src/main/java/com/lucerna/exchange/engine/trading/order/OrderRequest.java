package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.OrderRecord;

/** The terms of a new, triggered or amended order while they are checked. One instance is reused. */
final class OrderRequest {
    int accountId;
    /** Packed as in {@link OrderRecord#ATTRIBUTES}. */
    int attributes;

    int priceTicks;
    /** The lots that would execute or rest. */
    int lots;
    /** The remainder of the order that an amend replaces, or 0. */
    int replacedLots;

    // The price and the priority of that order. They have no meaning without replacedLots.
    int replacedPriceTicks;
    long replacedPriority;

    void setTerms(int accountId, int attributes, int priceTicks, int lots, int replacedLots) {
        this.accountId = accountId;
        this.attributes = attributes;
        this.priceTicks = priceTicks;
        this.lots = lots;
        this.replacedLots = replacedLots;
    }

    int getSide() {
        return OrderRecord.unpackSide(attributes);
    }

    boolean hasAttribute(int attribute) {
        return (attributes & attribute) != 0;
    }
}
