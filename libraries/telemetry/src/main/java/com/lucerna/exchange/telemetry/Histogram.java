package com.lucerna.exchange.telemetry;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.AtomicHistogram;

/**
 * A distribution of non-negative values with one writing thread. It has 16 buckets for each power of two, so a bucket's
 * inclusive upper bound exceeds its values by less than 6.25%.
 */
public final class Histogram {
    private static final long MAX_VALUE = 1L << 48;

    private final AtomicHistogram counts = new AtomicHistogram(MAX_VALUE, /* numberOfSignificantValueDigits= */ 1);
    private final Counter sum = new Counter();
    private final Gauge maximum = new Gauge();

    Histogram() {}

    public void recordValue(long value) {
        long clampedValue = Math.clamp(value, 0, MAX_VALUE);
        counts.recordValue(clampedValue);
        sum.add(clampedValue);
        if (clampedValue > maximum.getValue()) {
            maximum.setValue(clampedValue);
        }
    }

    public long getMaximum() {
        return maximum.getValue();
    }

    long getSum() {
        return sum.getValue();
    }

    /** Returns the buckets from the one that holds the minimum to the one that holds the maximum. */
    ClassicHistogramBuckets getBuckets() {
        List<Double> upperBounds = new ArrayList<>();
        List<Long> bucketCounts = new ArrayList<>();
        long lastValue = getMaximum();
        for (long value = 0; value <= lastValue; value = counts.nextNonEquivalentValue(value)) {
            long count = counts.getCountAtValue(value);
            if (count > 0 || !bucketCounts.isEmpty()) {
                upperBounds.add((double) counts.highestEquivalentValue(value));
                bucketCounts.add(count);
            }
        }
        upperBounds.add(Double.POSITIVE_INFINITY);
        bucketCounts.add(0L);
        return ClassicHistogramBuckets.of(upperBounds, bucketCounts);
    }
}
