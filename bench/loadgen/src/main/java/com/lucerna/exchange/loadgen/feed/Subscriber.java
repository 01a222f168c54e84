package com.lucerna.exchange.loadgen.feed;

/** A session that takes one kind of market data. */
public interface Subscriber {
    void subscribeMarket(int marketIndex);

    void unsubscribeMarket(int marketIndex);
}
