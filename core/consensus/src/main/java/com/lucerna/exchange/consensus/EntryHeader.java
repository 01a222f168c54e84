package com.lucerna.exchange.consensus;

/** The uint32 before each entry of an AppendRequest: the type code in the top byte, the payload length below. */
final class EntryHeader {
    static final int BYTES = Integer.BYTES;
    private static final int TYPE_SHIFT = 24;

    private EntryHeader() {}

    static int encode(EntryType type, int payloadLength) {
        return type.getCode() << TYPE_SHIFT | payloadLength;
    }

    static EntryType decodeType(int header) {
        return MessageFields.decodeEntryType(header >>> TYPE_SHIFT);
    }

    static int decodeLength(int header) {
        return header & ((1 << TYPE_SHIFT) - 1);
    }
}
