package com.lucerna.exchange.loadgen.workload;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A discrete distribution over indexes, sampled in constant time by the alias method. Immutable. */
public final class Distribution {
    private static final int MAX_DRAW_ATTEMPTS = 200;

    private final double[] probabilities;
    private final double[] thresholds;
    private final int[] aliases;

    /** Normalizes {@code weights}, whose sum must be positive. */
    public Distribution(double... weights) {
        double weightSum = Arrays.stream(weights).sum();
        if (!(weightSum > 0)) {
            throw new IllegalArgumentException("weightSum=" + weightSum + " is not positive");
        }
        probabilities = Arrays.stream(weights).map(weight -> weight / weightSum).toArray();
        thresholds = Arrays.stream(probabilities)
                .map(share -> share * weights.length)
                .toArray();
        aliases = IntStream.range(0, weights.length).toArray();
        pairColumns();
    }

    /** Returns the distribution in which index i has the weight (i + 1)^-exponent. */
    public static Distribution createZipf(int count, double exponent) {
        return new Distribution(IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray());
    }

    public int drawIndex(RandomGenerator random) {
        double position = random.nextDouble() * thresholds.length;
        int column = (int) position;
        return position - column < thresholds[column] ? column : aliases[column];
    }

    /** Draws {@code count} distinct indexes, or all there are, and never {@code excludedIndex} (-1 for none). */
    public int[] drawDistinctIndexes(int count, int excludedIndex, RandomGenerator random) {
        var isTaken = new BitSet(getSize());
        if (excludedIndex >= 0) {
            isTaken.set(excludedIndex);
        }
        int[] indexes = new int[Math.min(count, getSize() - isTaken.cardinality())];
        for (int position = 0; position < indexes.length; position++) {
            int index = drawIndex(random);
            for (int attempt = 0; isTaken.get(index); attempt++) {
                // The limit matters only if the remaining indexes have almost no weight.
                index = attempt < MAX_DRAW_ATTEMPTS ? drawIndex(random) : isTaken.nextClearBit(0);
            }
            isTaken.set(index);
            indexes[position] = index;
        }
        return indexes;
    }

    public double getProbability(int index) {
        return probabilities[index];
    }

    public int getSize() {
        return probabilities.length;
    }

    /** Fills each column below 1 from a column above 1. An unpaired column is its own alias. */
    private void pairColumns() {
        int[] small = new int[thresholds.length];
        int[] large = new int[thresholds.length];
        int smallCount = 0;
        int largeCount = 0;
        for (int column = 0; column < thresholds.length; column++) {
            if (thresholds[column] < 1) {
                small[smallCount++] = column;
            } else {
                large[largeCount++] = column;
            }
        }
        while (smallCount > 0 && largeCount > 0) {
            int receiver = small[--smallCount];
            int donor = large[largeCount - 1];
            aliases[receiver] = donor;
            thresholds[donor] -= 1 - thresholds[receiver];
            if (thresholds[donor] < 1) {
                largeCount--;
                small[smallCount++] = donor;
            }
        }
    }
}
