package com.lucerna.exchange.loadgen.result;

/** An infrequent measurement, at an instant or over an interval of the run's time. */
public record Observation(Metric metric, double startSeconds, double endSeconds, double value) {
    public double getDurationSeconds() {
        return endSeconds - startSeconds;
    }
}
