package com.lucerna.exchange.engine;

/** The times of a batch, as docs/trading-rules.md defines them. It is mutable so that reading them allocates nothing. */
public final class EngineTimes {
    public long earliestMs;
    public long latestMs;
    public long steadyMs;
    public long requestMs;

    public void copyFrom(EngineTimes source) {
        earliestMs = source.earliestMs;
        latestMs = source.latestMs;
        steadyMs = source.steadyMs;
        requestMs = source.requestMs;
    }
}
