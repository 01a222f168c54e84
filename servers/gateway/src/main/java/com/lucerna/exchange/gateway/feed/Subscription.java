package com.lucerna.exchange.gateway.feed;

/** One sink's interest in one feed. */
public abstract class Subscription {
    /** Returned by {@link #pollHeartbeat} when none is due. */
    public static final long NOT_IDLE = -1;

    final FeedSink sink;

    /** Whether the sink has had a frame of this subscription since the last {@link #pollHeartbeat}. */
    boolean hasNewOutput = true;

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

    /** Returns the next sequence number if the subscription is idle and has sent nothing since the previous call. */
    public final long pollHeartbeat() {
        boolean isSilent = !hasNewOutput && isActive();
        // The heartbeat is output too, so every second call yields one.
        hasNewOutput = isSilent;
        return isSilent ? findIdleCursor() : NOT_IDLE;
    }

    /** Returns the next sequence number if the sink has had all that this shard has received, or else {@link #NOT_IDLE}. */
    abstract long findIdleCursor();

    abstract void remove();
}
