package com.lucerna.exchange.client.stream;

/** One consumer's use of a stream. The consumers of a session share one subscription at the gateway, which ends with the last. */
@FunctionalInterface
public interface Subscription extends AutoCloseable {
    /** Ends this use, and no other. A repeat has no effect. */
    @Override
    void close();
}
