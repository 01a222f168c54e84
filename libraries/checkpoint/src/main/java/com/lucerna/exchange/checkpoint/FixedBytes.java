package com.lucerna.exchange.checkpoint;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte string of a fixed length, whose text form is lowercase hexadecimal. */
public abstract sealed class FixedBytes permits Digest, Ed25519Signature, VerifyingKey {
    private final byte[] bytes;

    FixedBytes(String name, byte[] bytes, int expectedLength) {
        if (bytes.length != expectedLength) {
            throw new IllegalArgumentException(name + " has length=" + bytes.length + ", expected=" + expectedLength);
        }
        this.bytes = bytes.clone();
    }

    /** Returns a copy of the bytes. */
    public final byte[] toBytes() {
        return bytes.clone();
    }

    @Override
    @SuppressWarnings("EqualsGetClass") // A digest never equals a key with the same bytes.
    public final boolean equals(@Nullable Object other) {
        return other != null && getClass() == other.getClass() && Arrays.equals(bytes, ((FixedBytes) other).bytes);
    }

    @Override
    public final int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public final String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
