package com.lucerna.exchange.consensus;

/** The state in which a {@link RaftLog} found its disk when it was opened. */
public enum DiskCondition {
    /**
     * Freshly initialized, or every checksum is valid apart from a torn final write, which was truncated. The disk
     * may still be an old copy.
     */
    INTACT,
    /** The directory is missing or was never initialized. */
    EMPTY,
    /** The term and vote, or an entry before the final write, failed validation. The log holds the valid prefix. */
    DAMAGED
}
