package com.lucerna.exchange.consensus;

/** The term and index of an entry, ordered as Raft compares the last entries of logs (§5.4.1). */
record LogPosition(long term, long index) {
    static final LogPosition ZERO = new LogPosition(0, 0);

    boolean isAtLeast(LogPosition other) {
        return term != other.term ? term > other.term : index >= other.index;
    }

    LogPosition max(LogPosition other) {
        return isAtLeast(other) ? this : other;
    }
}
