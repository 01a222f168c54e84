package com.lucerna.exchange.telemetry;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A distribution of non-negative values with one writing thread. The inclusive bucket bounds are 1, 2, 3, 4, 6, 8, 12,
 * 16 and so on: two for each power of two.
 */
public final class Histogram {
    private static final long MAX_VALUE = 1L << 48;
    private static final int BUCKET_COUNT = getBucketIndex(MAX_VALUE) + 1;

    private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
    private final Counter sum = new Counter();
    private final Gauge maximum = new Gauge();

    Histogram() {}

    public void recordValue(long value) {
        long clampedValue = Math.clamp(value, 0, MAX_VALUE);
        int index = getBucketIndex(clampedValue);
        counts.setOpaque(index, counts.getPlain(index) + 1);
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

    /** Returns the buckets up to the one that holds the maximum. */
    ClassicHistogramBuckets getBuckets() {
        List<Double> upperBounds = new ArrayList<>();
        List<Long> bucketCounts = new ArrayList<>();
        int lastIndex = getBucketIndex(getMaximum());
        for (int index = 0; index <= lastIndex; index++) {
            upperBounds.add((double) getUpperBound(index));
            bucketCounts.add(counts.getOpaque(index));
        }
        upperBounds.add(Double.POSITIVE_INFINITY);
        bucketCounts.add(0L);
        return ClassicHistogramBuckets.of(upperBounds, bucketCounts);
    }

    static int getBucketIndex(long value) {
        if (value <= 2) {
            return value <= 1 ? 0 : 1;
        }
        int exponent = 63 - Long.numberOfLeadingZeros(value - 1);
        return 2 * exponent + (int) (((value - 1) >>> (exponent - 1)) & 1);
    }

    static long getUpperBound(int index) {
        return index < 2 ? index + 1L : (3L + index % 2) << (index / 2 - 1);
    }
}
