package com.lucerna.exchange.operator.sequencer;

/** Appends the entry that ends an epoch, which the handoff protocol chooses and may postpone. */
public interface EpochEnder {
    /** Returns whether the epoch must end although its schedule does not say so. */
    boolean isEpochEndRequested();

    /** Returns whether an end that is due must wait. Batches continue meanwhile, and the end stays requested. */
    boolean postponeEpochEnd(long timeMs);

    /** Returns false if the log is full; the caller tries again before it appends anything else. */
    boolean endEpoch(long timeMs);
}
