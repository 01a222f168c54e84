package com.lucerna.exchange.engine;

/** The times of a batch and the grace period, as docs/trading-rules.md defines them. It is mutable so that reading them allocates nothing. */
public final class EngineTimes {
    public long earliestMs;
    public long latestMs;
    public long steadyMs;
    public long requestMs;
    public long disconnectGraceMs;

    public void copyFrom(EngineTimes source) {
        earliestMs = source.earliestMs;
        latestMs = source.latestMs;
        steadyMs = source.steadyMs;
        requestMs = source.requestMs;
        disconnectGraceMs = source.disconnectGraceMs;
    }
}
