package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.Observation;
import com.lucerna.exchange.loadgen.result.Timing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;

/** The figures that the run's {@code pass} and {@code coverage} tables bound. NaN means not measured. */
final class RunFigures {
    private RunFigures() {}

    /** Returns the figures by the name of their bound, without the prefix {@code min_}. */
    static Map<String, Double> listFigures(MergedResults results, PhaseFigures measuredPhases) {
        Map<String, Double> figures = new LinkedHashMap<>();
        Histogram feedLatency = measuredPhases.getHistogram(Timing.FULL_FEED);
        figures.put(
                "checkpoint_registered_s",
                results.listObservations(Metric.CHECKPOINT).stream()
                        .mapToDouble(checkpoint -> computeTimeWithMajority(results, checkpoint))
                        .max()
                        .orElse(0));
        figures.put(
                "full_feed_p99_ms",
                feedLatency.getTotalCount() == 0 ? Double.NaN : Histograms.getPercentileMs(feedLatency, 99));
        figures.put("liquidation_s", findMaximum(results.listValues(Metric.LIQUIDATION)));
        figures.put("rejoin_s", findMaximum(results.listDurations(Metric.REJOIN)));
        figures.put("catch_up_s", findMaximum(results.listDurations(Metric.CATCH_UP)));
        figures.put("reconnect_s", computeReconnectSeconds(results));
        figures.put("disconnect_cancel_ms", 1e3 * findMaximum(results.listDurations(Metric.DISCONNECT_CANCEL)));
        figures.put(
                "orders_lost_to_handoff",
                results.listValues(Metric.ORDERS_LOST_TO_HANDOFF).sum());
        figures.put(
                "business_reject_share",
                new PhaseFigures(results, results.workload.phases()).getShare(Count.BUSINESS_REJECTED, Count.OFFERED));
        figures.put("liquidated_accounts", findMaximum(results.listValues(Metric.LIQUIDATED_ACCOUNTS)));
        figures.put("bankrupt_accounts", findMaximum(results.listValues(Metric.BANKRUPT_ACCOUNTS)));
        figures.put(
                "breaches_in_one_update",
                findMaximum(DoubleStream.concat(
                        results.listValues(Metric.BREACHES_IN_UPDATE),
                        results.listValues(Metric.LIQUIDATION).map(_ -> 0))));
        figures.put(
                "resent_requests", results.listValues(Metric.RESENT_REQUESTS).sum());
        figures.put(
                "orders_mass_cancelled",
                results.listValues(Metric.ORDERS_MASS_CANCELLED).sum());
        figures.put(
                "orders_at_one_price",
                results.listValues(Metric.ORDERS_AT_ONE_PRICE).sum());
        figures.put(
                "withdrawals_paid", results.listValues(Metric.WITHDRAWALS_PAID).sum());
        figures.put(
                "unexpected_disconnects",
                results.listValues(Metric.UNEXPECTED_DISCONNECTS).sum());
        figures.put("sweep_s", findMaximum(results.listDurations(Metric.SWEEP)));
        figures.put("late_snapshot_s", findMaximum(results.listDurations(Metric.LATE_SNAPSHOT)));
        return figures;
    }

    private static double findMaximum(DoubleStream values) {
        return values.max().orElse(Double.NaN);
    }

    private static double computeTimeWithMajority(MergedResults results, Observation interval) {
        return interval.getDurationSeconds()
                - results.listObservations(Metric.NO_MAJORITY).stream()
                        .mapToDouble(loss -> Math.max(
                                0,
                                Math.min(loss.endSeconds(), interval.endSeconds())
                                        - Math.max(loss.startSeconds(), interval.startSeconds())))
                        .sum();
    }

    private static double computeReconnectSeconds(MergedResults results) {
        Map<Integer, Histogram> timesByEvent = new HashMap<>();
        results.processes.forEach(process -> process.observations()
                .reconnectTimesByEvent()
                .forEach((eventIndex, encoded) -> Histograms.addEncoded(
                        encoded, timesByEvent.computeIfAbsent(eventIndex, _ -> Histograms.createHistogram()))));
        return findMaximum(
                timesByEvent.values().stream().mapToDouble(times -> Histograms.getPercentileMs(times, 99) / 1e3));
    }
}
