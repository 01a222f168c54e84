package com.lucerna.exchange.webapi.access;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;

/**
 * Limits the messages that cost a reply but no rate limit: pings, and calls that are refused before they start. One read can hold
 * thousands, so pausing a connection's input does not bound them, and their garbage can stall every thread of the gateway. Thread-safe.
 */
public final class OverheadLimiter {
    /** Of the connections of addresses together, and again of those of owners. A refusal takes about 30 microseconds. */
    public static final int MESSAGES_PER_SECOND = 10_000;

    /** Covers a connection's keep-alive pings, and the refusals between its pauses, whatever other connections send. */
    public static final int FREE_MESSAGES_PER_SECOND = 4;

    private static final int GUARANTEED_OWNER_MESSAGES_PER_SECOND = 100;

    private final AnonymousCallLimiter addressLimiter;

    /** Separate, so that clients without a key cannot have a trader's connection closed. */
    private final AnonymousCallLimiter ownerLimiter;

    private final EpochClock clock;

    public OverheadLimiter(EpochClock clock) {
        this.clock = clock;
        addressLimiter = new AnonymousCallLimiter(MESSAGES_PER_SECOND, clock);
        ownerLimiter = new AnonymousCallLimiter(MESSAGES_PER_SECOND, GUARANTEED_OWNER_MESSAGES_PER_SECOND, clock);
    }

    Counter createCounter() {
        return new Counter();
    }

    /** The messages of one connection. Used only on its thread. */
    final class Counter {
        private long second;
        private int messageCount;

        boolean tryAddMessage(Object source, boolean isOwner) {
            long nowSecond = TimeUnit.MILLISECONDS.toSeconds(clock.time());
            messageCount = nowSecond == second ? messageCount + 1 : 1;
            second = nowSecond;
            return messageCount <= FREE_MESSAGES_PER_SECOND
                    || (isOwner ? ownerLimiter : addressLimiter).tryAcquire(source, 1);
        }
    }
}
