package com.lucerna.exchange.telemetry;

import java.util.concurrent.atomic.AtomicLong;

/** A current value that any thread may read. An update is a plain store. */
public final class Gauge {
    private final AtomicLong value = new AtomicLong();

    Gauge() {}

    public void setValue(long newValue) {
        value.setOpaque(newValue);
    }

    public long getValue() {
        return value.getOpaque();
    }
}
