package com.lucerna.exchange.loadgen.result;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Collects the infrequent measurements of one process. Thread-safe. */
public final class ObservationLog {
    private final List<Observation> observations = new ArrayList<>();
    private final Map<Integer, Histogram> reconnectTimesByEvent = new TreeMap<>();
    private final Set<String> skippedFeatures = new LinkedHashSet<>();
    private final Set<String> missedExpectations = new LinkedHashSet<>();

    /**
     * The content of a log.
     *
     * @param reconnectTimesByEvent encoded histograms, by the index of the disconnect event
     */
    public record Snapshot(
            List<Observation> observations,
            Map<Integer, byte[]> reconnectTimesByEvent,
            List<String> skippedFeatures,
            List<String> missedExpectations) {}

    public void addValue(Metric metric, double seconds, double value) {
        addInterval(metric, seconds, seconds, value);
    }

    /** Adds to the observation of the same whole second if that is the last one, which keeps the log short. */
    public synchronized void addToCount(Metric metric, double seconds, long increment) {
        double wholeSeconds = Math.floor(seconds);
        boolean extendsLast = !observations.isEmpty()
                && observations.getLast().metric() == metric
                && observations.getLast().startSeconds() == wholeSeconds;
        addValue(metric, wholeSeconds, extendsLast ? observations.removeLast().value() + increment : increment);
    }

    public synchronized void addInterval(Metric metric, double startSeconds, double endSeconds, double value) {
        observations.add(new Observation(metric, startSeconds, endSeconds, value));
    }

    public synchronized void addReconnectTime(int eventIndex, long durationUs) {
        reconnectTimesByEvent
                .computeIfAbsent(eventIndex, _ -> Histograms.createHistogram())
                .recordValue(durationUs);
    }

    /** Records a feature of the workload that the run left out. */
    public synchronized void addSkippedFeature(String description) {
        skippedFeatures.add(description);
    }

    /** Records an event that did not have the outcome that the workload expects. */
    public synchronized void addMissedExpectation(String description) {
        missedExpectations.add(description);
    }

    public synchronized Snapshot createSnapshot() {
        Map<Integer, byte[]> encodedTimes = new TreeMap<>();
        reconnectTimesByEvent.forEach((eventIndex, histogram) ->
                encodedTimes.put(eventIndex, Histograms.encodeHistogram(histogram, Histograms.SIGNIFICANT_DIGITS)));
        return new Snapshot(
                List.copyOf(observations), encodedTimes, List.copyOf(skippedFeatures), List.copyOf(missedExpectations));
    }
}
