package com.lucerna.exchange.console;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The recent rate and latency of results, from the differences between readings of the gateways' histograms. */
final class LoadHistory {
    /**
     * Latencies are the upper bounds of histogram buckets, which are up to 6.25% apart, or null without a result. The
     * rate is null unless a gateway has answered twice in a row.
     */
    record Sample(
            long timeMs,
            @Nullable Double resultsPerSecond,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}

    private record GatewayCounters(long timeMs, long resultCount, NavigableMap<Double, Long> countsByBound) {}

    private static final int MAX_SAMPLE_COUNT = 300;
    private static final Pattern BUCKET =
            Pattern.compile("(?m)^\\w*gateway_result_latency_ns_bucket\\{([^}]*?)le=\"([0-9.E]+)\"[^}]*} ([0-9.E]+)");
    private static final Pattern RESULTS = Pattern.compile("(?m)^\\w*gateway_results_total\\S* ([0-9.E]+)");

    private final Map<String, GatewayCounters> lastReadings = new HashMap<>();
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** Adds one sample from the metrics text of each gateway that answered, by name. */
    void addSample(long timeMs, Map<String, String> metricsByGateway) {
        NavigableMap<Double, Long> newCounts = new TreeMap<>();
        Double rate = null;
        lastReadings.keySet().retainAll(metricsByGateway.keySet());
        for (var entry : metricsByGateway.entrySet()) {
            GatewayCounters reading = parseReading(timeMs, entry.getValue());
            GatewayCounters previous = lastReadings.put(entry.getKey(), reading);
            // A restarted gateway counts from zero again.
            if (previous != null && previous.resultCount() <= reading.resultCount() && previous.timeMs() < timeMs) {
                rate = Objects.requireNonNullElse(rate, 0.0)
                        + (reading.resultCount() - previous.resultCount())
                                * 1e3
                                / (double) (timeMs - previous.timeMs());
                reading.countsByBound()
                        .forEach((bound, count) -> newCounts.merge(
                                bound,
                                Math.max(0, count - previous.countsByBound().getOrDefault(bound, 0L)),
                                Long::sum));
            }
        }
        samples.add(new Sample(timeMs, rate, findPercentileMs(newCounts, 0.5), findPercentileMs(newCounts, 0.99)));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    private static GatewayCounters parseReading(long timeMs, String metrics) {
        NavigableMap<Double, Long> counts = new TreeMap<>();
        Map<String, Long> cumulativeCountsByShard = new HashMap<>();
        for (Matcher bucket = BUCKET.matcher(metrics); bucket.find(); ) {
            long cumulativeCount = (long) Double.parseDouble(bucket.group(3));
            long countBelow =
                    Objects.requireNonNullElse(cumulativeCountsByShard.put(bucket.group(1), cumulativeCount), 0L);
            counts.merge(Double.valueOf(bucket.group(2)), cumulativeCount - countBelow, Long::sum);
        }
        return new GatewayCounters(
                timeMs,
                RESULTS.matcher(metrics)
                        .results()
                        .mapToLong(match -> (long) Double.parseDouble(match.group(1)))
                        .sum(),
                counts);
    }

    private static @Nullable Double findPercentileMs(NavigableMap<Double, Long> counts, double share) {
        double remainingCount = share
                * (double) counts.values().stream().mapToLong(Long::longValue).sum();
        for (var bucket : counts.entrySet()) {
            remainingCount -= (double) bucket.getValue();
            if (remainingCount <= 0 && bucket.getValue() > 0) {
                return bucket.getKey() / 1e6;
            }
        }
        return null;
    }
}
