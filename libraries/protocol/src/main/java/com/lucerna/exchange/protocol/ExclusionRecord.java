package com.lucerna.exchange.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.DirectBuffer;

/**
 * A leader's statement that the gateways with {@code gatewayIndexes} get no output of an entry after the committed one at
 * {@code (term, logIndex)}. It stays true for as long as a majority of the gateways has a record that names them.
 */
public record ExclusionRecord(int generation, long term, long logIndex, Set<Integer> gatewayIndexes) {
    public static final ExclusionRecord NONE = new ExclusionRecord(0, 0, 0, Set.of());

    /** The size of a little-endian mask with one bit for each possible gateway. */
    public static final int MASK_BYTES = 32;

    public static byte[] encodeMask(Set<Integer> gatewayIndexes) {
        var bits = new BitSet();
        gatewayIndexes.forEach(bits::set);
        return Arrays.copyOf(bits.toByteArray(), MASK_BYTES);
    }

    /** Returns an unmodifiable set in ascending order. */
    public static Set<Integer> decodeMask(byte[] mask) {
        return Collections.unmodifiableSet(
                new TreeSet<>(BitSet.valueOf(mask).stream().boxed().toList()));
    }

    public static Set<Integer> decodeMask(DirectBuffer buffer, int offset) {
        byte[] mask = new byte[MASK_BYTES];
        buffer.getBytes(offset, mask);
        return decodeMask(mask);
    }
}
