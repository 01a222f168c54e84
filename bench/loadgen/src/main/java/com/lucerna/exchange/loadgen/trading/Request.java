package com.lucerna.exchange.loadgen.trading;

/** A mutable description of one order, cancel or amend, stored as {@link #WORD_COUNT} longs while it is in flight. */
@SuppressWarnings("EnumOrdinal")
final class Request {
    static final int WORD_COUNT = 6;
    /** The {@code scheduledNs} of a preloaded order, which counts in no figure. */
    static final long NOT_SCHEDULED = -1;

    private static final Kind[] KINDS = Kind.values();

    enum Kind {
        /** Marks a free entry. */
        NONE,
        PLACE,
        CANCEL,
        AMEND,
        /** A cancel or an amend of an order that is known to be closed. */
        CLOSED_TARGET
    }

    Kind kind = Kind.NONE;
    long scheduledNs;
    long positionAtSend;
    long orderId;
    /** The order's {@link OrderTerms} before a cancel or an amend. */
    long oldTerms;
    /** The order's terms if a new order or an amend is accepted. */
    long newTerms;
    /** The list of the {@link OrderInventory} that holds the order. */
    int listIndex;

    int phaseIndex;
    boolean isRiskReducing;

    void writeTo(long[] words, int offset) {
        words[offset] =
                kind.ordinal() | (isRiskReducing ? 1 << 8 : 0) | (long) listIndex << 16 | (long) phaseIndex << 32;
        words[offset + 1] = scheduledNs;
        words[offset + 2] = positionAtSend;
        words[offset + 3] = orderId;
        words[offset + 4] = oldTerms;
        words[offset + 5] = newTerms;
    }

    static void setPositionAtSend(long[] words, int requestCount, long position) {
        for (int index = 0; index < requestCount; index++) {
            words[index * WORD_COUNT + 2] = position;
        }
    }

    void readFrom(long[] words, int offset) {
        long header = words[offset];
        kind = KINDS[(int) header & 0xFF];
        isRiskReducing = (header & 1 << 8) != 0;
        listIndex = (int) header >>> 16;
        phaseIndex = (int) (header >>> 32);
        scheduledNs = words[offset + 1];
        positionAtSend = words[offset + 2];
        orderId = words[offset + 3];
        oldTerms = words[offset + 4];
        newTerms = words[offset + 5];
    }
}
