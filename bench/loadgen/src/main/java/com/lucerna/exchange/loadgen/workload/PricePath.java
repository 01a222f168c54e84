package com.lucerna.exchange.loadgen.workload;

import java.util.List;

/** A piecewise linear function from the run's time to price / start price. */
public record PricePath(List<Point> points) {
    static final PricePath FLAT = new PricePath(List.of(new Point(0, 1)));

    /** A vertex. Of two vertexes with the same time, the second applies from that time on. */
    public record Point(double seconds, double ratio) {}

    public double getMaxRatio() {
        return Math.max(1, points.stream().mapToDouble(Point::ratio).max().orElse(1));
    }

    public double getRatio(double seconds) {
        Point previous = new Point(Math.min(0, seconds), 1);
        for (Point point : points) {
            if (point.seconds > seconds) {
                double fraction = (seconds - previous.seconds) / (point.seconds - previous.seconds);
                return previous.ratio + fraction * (point.ratio - previous.ratio);
            }
            previous = point;
        }
        return previous.ratio;
    }
}
