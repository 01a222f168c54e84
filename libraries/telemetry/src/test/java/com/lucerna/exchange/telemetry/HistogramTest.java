package com.lucerna.exchange.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class HistogramTest {
    @Test
    void upperBoundExceedsAValueByLessThanOneSixteenth() {
        var random = new SplittableRandom(1);
        for (int index = 0; index < 2_000; index++) {
            long value = random.nextLong(1L << random.nextInt(49));
            var histogram = new Histogram();
            histogram.recordValue(value);

            ClassicHistogramBuckets buckets = histogram.getBuckets();

            assertThat(buckets.size()).isEqualTo(2);
            assertThat(buckets.getCount(0)).isEqualTo(1);
            assertThat((long) buckets.getUpperBound(0)).isBetween(value, value + value / 16);
        }
    }

    @Test
    void clampsValuesOutsideItsRange() {
        var histogram = new Histogram();
        histogram.recordValue(-1);
        histogram.recordValue(Long.MAX_VALUE);

        ClassicHistogramBuckets buckets = histogram.getBuckets();

        assertThat(buckets.getCount(0)).isEqualTo(1);
        assertThat(buckets.getCount(buckets.size() - 2)).isEqualTo(1);
    }
}
