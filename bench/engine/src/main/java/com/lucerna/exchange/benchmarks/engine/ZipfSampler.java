package com.lucerna.exchange.benchmarks.engine;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws an index from 0 to {@code count - 1} with weight (index + 1)^-exponent. */
final class ZipfSampler {
    private final double[] cumulativeWeights;

    ZipfSampler(int count, double exponent) {
        cumulativeWeights = new double[count];
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += StrictMath.pow(index + 1, -exponent);
            cumulativeWeights[index] = sum;
        }
    }

    int sampleIndex(RandomGenerator random) {
        double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        int index = Arrays.binarySearch(cumulativeWeights, weight);
        return index < 0 ? -index - 1 : index;
    }
}
