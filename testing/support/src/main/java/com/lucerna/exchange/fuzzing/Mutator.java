package com.lucerna.exchange.fuzzing;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Derives malformed inputs from valid ones. Equal seeds give equal inputs. */
public final class Mutator {
    private static final long[] BOUNDARY_VALUES = {
        0, 1, -1, Short.MAX_VALUE, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };
    private static final int MAX_RANGE_LENGTH = 64;

    private final SplittableRandom random;

    public Mutator(long seed) {
        random = new SplittableRandom(seed);
    }

    public <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a copy of the non-empty {@code input} with one change, which may shorten or lengthen it. */
    public byte[] mutateBytes(byte[] input) {
        byte[] mutant = input.clone();
        int offset = random.nextInt(input.length);
        int rangeLength = 1 + random.nextInt(Math.min(MAX_RANGE_LENGTH, input.length - offset));
        switch (random.nextInt(8)) {
            case 0 -> mutant = Arrays.copyOf(input, offset);
            case 1 -> mutant = Arrays.copyOf(input, input.length + rangeLength);
            case 2 ->
                System.arraycopy(input, random.nextInt(input.length - rangeLength + 1), mutant, offset, rangeLength);
            case 3, 4 -> putBoundaryValue(mutant, offset);
            case 5 -> mutant[offset] = (byte) random.nextInt();
            default -> mutant[offset] = (byte) (mutant[offset] ^ (1 << random.nextInt(Byte.SIZE)));
        }
        return Arrays.equals(mutant, input) ? mutateBytes(input) : mutant;
    }

    /** Writes a little-endian integer of 2, 4 or 8 bytes, as far as it fits. */
    private void putBoundaryValue(byte[] mutant, int offset) {
        long value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
        int length = Math.min(Short.BYTES << random.nextInt(3), mutant.length - offset);
        for (int index = 0; index < length; index++) {
            mutant[offset + index] = (byte) (value >>> (index * Byte.SIZE));
        }
    }
}
