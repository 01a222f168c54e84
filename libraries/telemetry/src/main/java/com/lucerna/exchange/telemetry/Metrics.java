package com.lucerna.exchange.telemetry;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The metrics of one server. Create instruments at start-up and keep them in fields. Names are snake_case with a unit
 * suffix, get the prefix {@code lucerna_}, and for counters the suffix {@code _total}. Creating an instrument again
 * with the same name and labels replaces it.
 */
public final class Metrics {
    private static final String NAME_PREFIX = "lucerna_";

    private final Map<String, Family<Counter>> counters;
    private final Map<String, Family<LongSupplier>> gauges;
    private final Map<String, Family<Histogram>> histograms;
    private final Labels labels;

    private record Family<T>(String help, Map<Labels, T> instruments) {}

    /** Creates an empty set, which starts no thread and touches no global state. */
    public Metrics() {
        counters = new ConcurrentHashMap<>();
        gauges = new ConcurrentHashMap<>();
        histograms = new ConcurrentHashMap<>();
        labels = Labels.EMPTY;
    }

    private Metrics(Metrics parent, Labels labels) {
        counters = parent.counters;
        gauges = parent.gauges;
        histograms = parent.histograms;
        this.labels = labels;
    }

    /** Returns a view of this set that adds a label to the instruments created through it. */
    public Metrics withLabel(String name, Object value) {
        return new Metrics(this, labels.add(name, value.toString()));
    }

    public Counter createCounter(String name, String help) {
        return register(counters, name.replaceFirst("_total$", ""), help, new Counter());
    }

    public Gauge createGauge(String name, String help) {
        var gauge = new Gauge();
        registerGauge(name, help, gauge::getValue);
        return gauge;
    }

    /** Registers a gauge whose {@code supplier} is called on the HTTP thread at each scrape. */
    public void registerGauge(String name, String help, LongSupplier supplier) {
        register(gauges, name, help, supplier);
    }

    public Histogram createHistogram(String name, String help) {
        return register(histograms, name, help, new Histogram());
    }

    MetricSnapshots collectSnapshots() {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        addSnapshots(snapshots, counters, entry -> {
            var builder = CounterSnapshot.builder()
                    .name(entry.getKey())
                    .help(entry.getValue().help());
            entry.getValue()
                    .instruments()
                    .forEach((pointLabels, counter) ->
                            builder.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                                    .labels(pointLabels)
                                    .value((double) counter.getValue())
                                    .build()));
            return builder.build();
        });
        addSnapshots(snapshots, gauges, entry -> {
            var builder = GaugeSnapshot.builder()
                    .name(entry.getKey())
                    .help(entry.getValue().help());
            entry.getValue()
                    .instruments()
                    .forEach((pointLabels, gauge) -> builder.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                            .labels(pointLabels)
                            .value((double) gauge.getAsLong())
                            .build()));
            return builder.build();
        });
        addSnapshots(snapshots, histograms, entry -> {
            var builder = HistogramSnapshot.builder()
                    .name(entry.getKey())
                    .help(entry.getValue().help());
            entry.getValue()
                    .instruments()
                    .forEach((pointLabels, histogram) ->
                            builder.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                                    .labels(pointLabels)
                                    .classicHistogramBuckets(histogram.getBuckets())
                                    .sum((double) histogram.getSum())
                                    .build()));
            return builder.build();
        });
        return snapshots.build();
    }

    private static <T> void addSnapshots(
            MetricSnapshots.Builder snapshots,
            Map<String, Family<T>> families,
            Function<Map.Entry<String, Family<T>>, MetricSnapshot> converter) {
        families.entrySet().stream().map(converter).forEach(snapshots::metricSnapshot);
    }

    private <T> T register(Map<String, Family<T>> families, String name, String help, T instrument) {
        String fullName = name.startsWith(NAME_PREFIX) ? name : NAME_PREFIX + name;
        families.computeIfAbsent(fullName, _ -> new Family<>(help, new ConcurrentHashMap<>()))
                .instruments()
                .put(labels, instrument);
        return instrument;
    }
}
