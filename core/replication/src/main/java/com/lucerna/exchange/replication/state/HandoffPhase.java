package com.lucerna.exchange.replication.state;

/** The progress of the most recently announced handoff. The order is the encoding. */
public enum HandoffPhase {
    NONE,
    ANNOUNCED,
    /** Every entry except the outcome is ignored. */
    SEALED,
    COMMITTED,
    ABORTED;

    /** Returns whether the handoff is announced and has no outcome yet. */
    public boolean isPending() {
        return this == ANNOUNCED || this == SEALED;
    }
}
