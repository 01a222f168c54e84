package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.checkpoint.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The output hash: after each entry that takes effect, SHA-256 of the previous hash, the int64 position, the int64 log
 * time, and the entry's output records. Not thread-safe.
 */
public final class OutputChain {
    public static final int HASH_BYTES = 32;

    private static final VarHandle LITTLE_ENDIAN_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final MessageDigest digest = Digest.createSha256();
    private final byte[] linkBytes = new byte[HASH_BYTES + 2 * Long.BYTES];
    private final UnsafeBuffer link = new UnsafeBuffer(linkBytes);
    private final UnsafeBuffer hash = new UnsafeBuffer(linkBytes, 0, HASH_BYTES);

    public OutputChain(byte[] initialHash) {
        hash.putBytes(0, initialHash);
    }

    /** Extends the chain by one entry, whose output records are {@code length} bytes of {@code outputs}. */
    public void appendOutputs(long position, long timeMs, byte[] outputs, int offset, int length) {
        beginEntry(position, timeMs);
        addOutputs(outputs, offset, length);
        endEntry();
    }

    /** Starts an entry whose outputs are added in parts. The hash stays the previous entry's until {@link #endEntry}. */
    public void beginEntry(long position, long timeMs) {
        link.putLong(HASH_BYTES, position, ByteOrder.LITTLE_ENDIAN);
        link.putLong(HASH_BYTES + Long.BYTES, timeMs, ByteOrder.LITTLE_ENDIAN);
        digest.update(linkBytes);
    }

    public void addOutputs(byte[] outputs, int offset, int length) {
        digest.update(outputs, offset, length);
    }

    public void endEntry() {
        try {
            digest.digest(linkBytes, 0, HASH_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 failed", e);
        }
    }

    public byte[] copyHash() {
        byte[] copy = new byte[HASH_BYTES];
        copyHash(copy);
        return copy;
    }

    public void copyHash(byte[] target) {
        hash.getBytes(0, target);
    }

    public static long getHashPrefix(byte[] hash) {
        return (long) LITTLE_ENDIAN_LONGS.get(hash, 0);
    }

    /** Returns the first 8 bytes of the hash, little endian. */
    public long getHashPrefix() {
        return getHashPrefix(linkBytes);
    }
}
