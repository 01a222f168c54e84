package com.lucerna.exchange.consensus;

/** The kind of a log entry. Only an {@link #APPLICATION} entry changes an application's state. */
public enum EntryType {
    /** A payload given to {@link RaftNode#propose}. */
    APPLICATION,
    /** The first entry of a leader's term, and the first after the confirmation of its branch; its payload is empty. */
    TERM_START,
    /** Admits one incarnation of a recovering node as a voter. */
    REJOIN,
    /** A payload given to {@link RaftNode#appendAnnotation}. Releases up to 9953d830 cannot read it. */
    ANNOTATION;

    private static final EntryType[] VALUES = values();

    /** Returns the stable code of this type in files and messages. New types go at the end. */
    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }

    public static EntryType fromCode(int code) {
        if (code < 0 || code >= VALUES.length) {
            throw new IllegalArgumentException("unknown entry type: code=" + code);
        }
        return VALUES[code];
    }
}
