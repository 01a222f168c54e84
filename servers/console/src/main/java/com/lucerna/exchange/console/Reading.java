package com.lucerna.exchange.console;

import java.util.concurrent.TimeUnit;

/** A value, and the {@link System#nanoTime} at which it was read. */
record Reading<T>(T value, long timeNs) {
    /** The age from which a value is stale. */
    static final long MAX_AGE_MS = 3000;

    Reading(T value) {
        this(value, System.nanoTime());
    }

    long getAgeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timeNs);
    }

    boolean isFresh() {
        return getAgeMs() < MAX_AGE_MS;
    }
}
