package com.lucerna.exchange.loadgen.feed;

/** Receives the events of a full feed that change a book. */
interface BookChangeListener {
    /** An order joins the back of a price level. */
    default void onQueued(int marketIndex, long sequence, long orderId, long priceTicks, long remainingLots) {}

    /** An order shrinks, or leaves the book if {@code remainingLots} is 0. */
    default void onReduced(int marketIndex, long sequence, long orderId, long remainingLots) {}

    /** The gateway has marked a gap, so events are missing. */
    default void onGap(int marketIndex) {}
}
