package com.lucerna.exchange.loadgen.workload;

import java.util.random.RandomGenerator;

/** An interval that includes both ends. */
public record Range(double first, double last) {
    public boolean contains(double value) {
        return value >= first && value <= last;
    }

    public double drawUniform(RandomGenerator random) {
        return first + random.nextDouble() * (last - first);
    }
}
