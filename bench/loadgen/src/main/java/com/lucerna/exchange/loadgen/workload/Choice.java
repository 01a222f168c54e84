package com.lucerna.exchange.loadgen.workload;

import java.util.random.RandomGenerator;

/** The pairs {@code [[value, share], ...]} of a workload file, read as a choice or as a histogram. Immutable. */
public final class Choice {
    private final double[] values;
    private final Distribution shares;

    Choice(double[] values, double[] shares) {
        this.values = values.clone();
        this.shares = new Distribution(shares);
    }

    static Choice createConstant(double value) {
        return new Choice(new double[] {value}, new double[] {1});
    }

    public double drawValue(RandomGenerator random) {
        return values[shares.drawIndex(random)];
    }

    /** Reads the values as the upper bounds of buckets that start at 0, and draws uniformly within a bucket. */
    public double drawFromBuckets(RandomGenerator random) {
        int bucket = shares.drawIndex(random);
        double lowerBound = bucket == 0 ? 0 : values[bucket - 1];
        return lowerBound + random.nextDouble() * (values[bucket] - lowerBound);
    }

    public int getSize() {
        return values.length;
    }

    public double getValue(int index) {
        return values[index];
    }

    public double getShare(int index) {
        return shares.getProbability(index);
    }
}
