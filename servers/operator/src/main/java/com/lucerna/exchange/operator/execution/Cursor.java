package com.lucerna.exchange.operator.execution;

import java.util.concurrent.atomic.AtomicLongArray;

/** A count with one writing thread, alone on its cache line. */
final class Cursor {
    private static final int VALUE_INDEX = 15;

    private final AtomicLongArray paddedValue = new AtomicLongArray(2 * VALUE_INDEX + 1);

    long getValue() {
        return paddedValue.getAcquire(VALUE_INDEX);
    }

    void increment() {
        add(1);
    }

    void add(long delta) {
        paddedValue.setRelease(VALUE_INDEX, paddedValue.getPlain(VALUE_INDEX) + delta);
    }
}
