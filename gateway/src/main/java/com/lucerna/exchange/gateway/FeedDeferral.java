package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a saturated shard stops reading live events, which are a third of its work and of its clients', so that
 * a burst of orders is answered first. Events wait for a bounded time, and only once between two idle moments.
 */
final class FeedDeferral {
    /** A duty cycle is this long only if requests queue up. */
    private static final long SATURATED_CYCLE_NS = MICROSECONDS.toNanos(400);

    private static final long MAX_DEFERRAL_NS = MILLISECONDS.toNanos(20);

    private enum State {
        READING,
        DEFERRING,
        /** The deferred events make long duty cycles themselves. */
        CATCHING_UP
    }

    private State state = State.READING;
    private long startNs;

    /** Takes the length of the duty cycle that began at {@code nowNs}, which is 0 if it was idle. */
    void recordCycle(long nowNs, long cycleNs) {
        if (state == State.READING && cycleNs > SATURATED_CYCLE_NS) {
            state = State.DEFERRING;
            startNs = nowNs;
        } else if (state == State.DEFERRING && (cycleNs == 0 || nowNs - startNs > MAX_DEFERRAL_NS)) {
            state = State.CATCHING_UP;
        } else if (state == State.CATCHING_UP && cycleNs == 0) {
            state = State.READING;
        }
    }

    boolean isDeferring() {
        return state == State.DEFERRING;
    }
}
