package com.lucerna.exchange.telemetry;

import java.util.concurrent.atomic.AtomicLong;

/** A monotonic count with one writing thread. An update is a plain store. */
public final class Counter {
    private final AtomicLong value = new AtomicLong();

    Counter() {}

    public void increment() {
        add(1);
    }

    public void add(long amount) {
        value.setOpaque(value.getPlain() + amount);
    }

    public long getValue() {
        return value.getOpaque();
    }
}
