package com.lucerna.exchange.loadgen.result;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Histograms of durations in microseconds. Every rounding is upwards. */
public final class Histograms {
    /** The latency of a request that got no answer. */
    public static final long INFINITE_US = 1L << 36;
    /** Buckets are at most 0.8% wide. */
    public static final int SIGNIFICANT_DIGITS = 2;

    private Histograms() {}

    /** Returns a histogram that grows when a value needs it. */
    public static Histogram createHistogram() {
        var histogram = new Histogram(50_000, SIGNIFICANT_DIGITS);
        histogram.setAutoResize(true);
        return histogram;
    }

    public static byte[] encodeHistogram(Histogram histogram, int significantDigits) {
        var copy = new Histogram(2 * INFINITE_US, significantDigits);
        addValues(histogram, copy);
        ByteBuffer buffer = ByteBuffer.allocate(copy.getNeededByteBufferCapacity());
        int length = copy.encodeIntoByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    public static void addEncoded(byte[] encoded, Histogram target) {
        addValues(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0), target);
    }

    /** Returns a percentile in milliseconds: 0 for an empty histogram, and infinity if that request got no answer. */
    public static double getPercentileMs(Histogram histogram, double percentile) {
        long valueUs = histogram.getValueAtPercentile(percentile);
        return valueUs >= INFINITE_US ? Double.POSITIVE_INFINITY : valueUs / 1e3;
    }

    private static void addValues(Histogram source, Histogram target) {
        for (HistogramIterationValue bucket : source.recordedValues()) {
            target.recordValueWithCount(
                    Math.min(bucket.getValueIteratedTo(), INFINITE_US), bucket.getCountAtValueIteratedTo());
        }
    }
}
