package com.lucerna.exchange.loadgen.workload;

import java.util.random.RandomGenerator;

/** A lognormal amount of quote currency. */
public record Lognormal(double median, double sigma) {
    public double drawAmount(RandomGenerator random) {
        return median * Math.exp(sigma * random.nextGaussian());
    }

    public double getMean() {
        return median * Math.exp(sigma * sigma / 2);
    }

    /** Draws an amount and rounds it up to whole lots of {@code lotValue}. */
    public long drawLots(RandomGenerator random, double lotValue) {
        return Math.max(1, (long) Math.ceil(drawAmount(random) / lotValue));
    }
}
