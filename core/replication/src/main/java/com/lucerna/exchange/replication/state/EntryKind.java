package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.protocol.ExclusionRecord;

/** The kind of a {@link LogEntry}. The order is the encoding, so new kinds go at the end. */
public enum EntryKind {
    /** The payload is a message list of engine inputs, possibly empty. */
    BATCH,
    /** Ends the current epoch. The payload is an {@link ArchiveProgress}, or empty. */
    EPOCH_END,
    /** The payload is a {@link HandoffPlan}. */
    ANNOUNCE,
    /** Ends the last epoch before the handoff epoch and stops all inputs. The payload is the int64 announcement id. */
    SEAL,
    /** Hands the exchange to the announced generation. The payload is the int64 announcement id. */
    COMMIT,
    /** Cancels the handoff. The payload is the int64 announcement id. */
    ABORT,
    /** The payload is the mask of the gateways that get no outputs from here on, as in an {@link ExclusionRecord}. */
    WITNESS_SET,
    /** Raises the rules version for good. The payload is the int32 version of the following entries. */
    RAISE_RULES;

    private static final EntryKind[] VALUES = values();

    /** Returns whether a snapshot is taken after an entry of this kind. */
    public boolean isEpochEnd() {
        return this == EPOCH_END || this == SEAL;
    }

    public int getMinPayloadBytes() {
        return switch (this) {
            case BATCH, EPOCH_END -> 0;
            case ANNOUNCE -> HandoffPlan.ENCODED_BYTES;
            case SEAL, COMMIT, ABORT -> Long.BYTES;
            case WITNESS_SET -> ExclusionRecord.MASK_BYTES;
            case RAISE_RULES -> Integer.BYTES;
        };
    }

    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }

    public static EntryKind fromCode(int code) {
        if (code < 0 || code >= VALUES.length) {
            throw new IllegalArgumentException("unknown entry kind: code=" + code);
        }
        return VALUES[code];
    }
}
