package com.lucerna.exchange.reference;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random draws, including boundary values and corrupted messages. */
final class Draws {
    private static final long[] BOUNDARY_VALUES = {
        0,
        1,
        2,
        -1,
        255,
        256,
        257,
        1000,
        10_000,
        50_000,
        1_000_000,
        65_535,
        4_194_303,
        4_194_304,
        86_400_000,
        Integer.MAX_VALUE,
        1L << 31,
        1L << 32,
        Integer.MIN_VALUE,
        1L << 53,
        1L << 59,
        1L << 60,
        1L << 62,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    private final SplittableRandom random;
    private final double corruptionProbability;

    Draws(long seed) {
        random = new SplittableRandom(seed);
        corruptionProbability = pickOne(0.0, 0.003, 0.01, 0.04);
    }

    boolean drawChance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a uniform value from {@code minimum} to {@code maximum}, inclusive. */
    long drawLong(long minimum, long maximum) {
        return random.nextLong(minimum, maximum + 1);
    }

    int drawInt(int minimum, int maximum) {
        return random.nextInt(minimum, maximum + 1);
    }

    double drawGaussian() {
        return random.nextGaussian();
    }

    @SafeVarargs
    final <T> T pickOne(T... values) {
        return values[random.nextInt(values.length)];
    }

    <T> T pickElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns {@code value}, or rarely a value at or next to a boundary. */
    long distortValue(long value) {
        return drawChance(corruptionProbability)
                ? BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)] + pickOne(0, 0, 1, -1)
                : value;
    }

    int distortInt(int value) {
        return (int) distortValue(value);
    }

    /** Returns {@code message}, or rarely a copy that is truncated, extended or changed in one byte. */
    EncodedMessage corruptMessage(EncodedMessage message) {
        byte[] bytes = corruptBytes(message.toByteArray());
        return bytes.length < Messages.HEADER_BYTES ? message : new EncodedMessage(bytes);
    }

    byte[] corruptBytes(byte[] bytes) {
        if (bytes.length == 0 || !drawChance(corruptionProbability)) {
            return bytes;
        }
        if (drawChance(0.25)) {
            return Arrays.copyOf(bytes, drawChance(0.5) ? random.nextInt(bytes.length) : bytes.length + drawInt(1, 3));
        }
        byte[] copy = bytes.clone();
        int index = random.nextInt(drawChance(0.5) ? Math.min(12, bytes.length) : bytes.length);
        copy[index] = (byte) (int) pickOne(0, 255, drawInt(0, 8), drawInt(0, 255), copy[index] ^ 1 << drawInt(0, 7));
        return copy;
    }
}
