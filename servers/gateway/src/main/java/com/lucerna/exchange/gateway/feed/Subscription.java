package com.lucerna.exchange.gateway.feed;

/** One sink's interest in one feed. */
public abstract class Subscription {
    final FeedSink sink;

    /** The index in its {@link SubscriptionList}, or -1 once removed. */
    int listIndex = -1;

    Subscription(FeedSink sink) {
        this.sink = sink;
    }

    /** Returns false once it has been cancelled or rejected. */
    public final boolean isActive() {
        return listIndex >= 0;
    }

    /** Stops the delivery. A repeat has no effect. */
    public final void cancel() {
        if (isActive()) {
            remove();
        }
    }

    abstract void remove();
}
