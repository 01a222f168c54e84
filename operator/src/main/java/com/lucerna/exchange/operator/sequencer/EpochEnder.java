package com.lucerna.exchange.operator.sequencer;

/** Appends the entry that ends an epoch, which the handoff protocol chooses. */
@FunctionalInterface
public interface EpochEnder {
    /** Returns false if the log is full; the caller tries again before it appends anything else. */
    boolean endEpoch(long timeMs);
}
