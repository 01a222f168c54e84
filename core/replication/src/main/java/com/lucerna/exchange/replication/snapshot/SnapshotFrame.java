package com.lucerna.exchange.replication.snapshot;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.transport.Link;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The header of every frame on the snapshot port: uint16 version, uint16 type, int32 chunk index and int64 epoch. The
 * index {@link #MANIFEST_INDEX} means the epoch's manifest.
 */
public record SnapshotFrame(int type, long epoch, int chunkIndex) {
    /** From the server, on connection, on change and as a heartbeat. The payload is a {@link PeerSummary}. */
    public static final int SUMMARY = 1;
    /** From the client. No payload. */
    public static final int REQUEST = 2;
    /** The payload is the requested manifest or chunk, or empty if the server does not have it. */
    public static final int REPLY = 3;

    public static final int MANIFEST_INDEX = -1;
    public static final int HEADER_BYTES = 16;

    private static final short VERSION = 1;

    /** Decodes a header, or throws {@link IllegalArgumentException}. */
    public static SnapshotFrame decodeHeader(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_BYTES || buffer.getShort(offset, LITTLE_ENDIAN) != VERSION) {
            throw new IllegalArgumentException("a frame of length=" + length + " has no header of version=" + VERSION);
        }
        return new SnapshotFrame(
                buffer.getShort(offset + 2, LITTLE_ENDIAN),
                buffer.getLong(offset + 8, LITTLE_ENDIAN),
                buffer.getInt(offset + 4, LITTLE_ENDIAN));
    }

    public static CanonicalReader createReader(DirectBuffer buffer, int offset, int length) {
        byte[] payload = new byte[length];
        buffer.getBytes(offset, payload);
        return new CanonicalReader(payload);
    }

    /** Sends this header and the first {@code length} bytes of {@code payload}, assembled in {@code scratch}. */
    public void sendFrame(Link link, byte[] payload, int length, ExpandableArrayBuffer scratch) {
        scratch.putShort(0, VERSION, LITTLE_ENDIAN);
        scratch.putShort(2, (short) type, LITTLE_ENDIAN);
        scratch.putInt(4, chunkIndex, LITTLE_ENDIAN);
        scratch.putLong(8, epoch, LITTLE_ENDIAN);
        scratch.putBytes(HEADER_BYTES, payload, 0, length);
        link.send(scratch, 0, HEADER_BYTES + length);
        link.flush();
    }
}
