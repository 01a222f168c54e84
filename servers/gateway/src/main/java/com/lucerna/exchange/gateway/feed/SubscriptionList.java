package com.lucerna.exchange.gateway.feed;

import java.util.ArrayList;
import java.util.List;

/** An unordered list with constant-time removal. */
final class SubscriptionList<T extends Subscription> {
    private final List<T> subscriptions = new ArrayList<>(1);

    void add(T subscription) {
        subscription.listIndex = subscriptions.size();
        subscriptions.add(subscription);
    }

    void remove(T subscription) {
        T last = subscriptions.removeLast();
        if (last.listIndex != subscription.listIndex) {
            last.listIndex = subscription.listIndex;
            subscriptions.set(last.listIndex, last);
        }
        subscription.listIndex = -1;
    }

    T get(int index) {
        return subscriptions.get(index);
    }

    int getSize() {
        return subscriptions.size();
    }
}
