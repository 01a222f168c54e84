package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.LoadResult;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.Observation;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The figures of the report over one or more phases. */
final class PhaseFigures {
    private static final double TIMELY_SHARE = 0.99;
    private static final int STEADY_SECOND_COUNT = 5;
    private static final int SLOTS_PER_SECOND = (int) (1e9 / LoadRecorder.TIMELY_NS);

    private final MergedResults results;
    private final List<Workload.Phase> phases;
    private final Map<Count, Long> counts = new EnumMap<>(Count.class);
    private final Map<Timing, Histogram> timings = new EnumMap<>(Timing.class);

    PhaseFigures(MergedResults results, List<Workload.Phase> phases) {
        this.results = results;
        this.phases = phases;
        for (LoadResult load : results.loads) {
            for (Workload.Phase phase : phases) {
                LoadResult.PhaseResult result =
                        load.phases().get(results.workload.phases().indexOf(phase));
                result.counts().forEach((count, value) -> counts.merge(count, value, Long::sum));
                result.timings().forEach((timing, encoded) -> Histograms.addEncoded(encoded, getHistogram(timing)));
            }
        }
    }

    Map<String, Object> listFigures() {
        Map<String, Object> figures = new LinkedHashMap<>();
        double durationSeconds =
                phases.stream().mapToDouble(Workload.Phase::durationSeconds).sum();
        figures.put("duration_s", durationSeconds);
        figures.put("ack_p50_ms", getPercentileMs(Timing.ACKNOWLEDGMENT, 50));
        figures.put("ack_p99_ms", getPercentileMs(Timing.ACKNOWLEDGMENT, 99));
        figures.put("ack_p999_ms", getPercentileMs(Timing.ACKNOWLEDGMENT, 99.9));
        figures.put("ack_max_ms", getPercentileMs(Timing.ACKNOWLEDGMENT, 100));
        figures.put("worst_second_p99_ms", computeWorstSecondP99Ms());
        figures.put("checkpoint_p99_ms", computeCheckpointP99Ms(true));
        figures.put("outside_checkpoint_p99_ms", computeCheckpointP99Ms(false));
        figures.put("risk_reducing_p99_ms", getPercentileMs(Timing.RISK_REDUCING, 99));
        figures.put("unaffected_p99_ms", getPercentileMs(Timing.UNAFFECTED, 99));
        figures.put("max_ack_gap_ms", computeLongestGapMs());
        figures.put("max_maker_gap_ms", getPercentileMs(Timing.MAKER_GAP, 100));
        figures.put("offered_per_s", getCount(Count.OFFERED) / durationSeconds);
        figures.put("acked_per_s", getCount(Count.ACKNOWLEDGED) / durationSeconds);
        figures.put("worst_second_accepted_share", computeWorstSecondAcceptedShare());
        figures.put("refused_share", getShare(Count.REFUSED, Count.OFFERED));
        figures.put("risk_reducing_refused_share", getShare(Count.RISK_REDUCING_REFUSED, Count.RISK_REDUCING_ANSWERED));
        figures.put("logins_per_s", getCount(Count.LOGINS) / durationSeconds);
        figures.put("unanswered_count", getCount(Count.UNANSWERED));
        figures.put("offline_skipped_count", getCount(Count.SKIPPED));
        figures.put("business_reject_share", getShare(Count.BUSINESS_REJECTED, Count.OFFERED));
        figures.put("fill_count", computeIncrease(Metric.FILL_COUNT));
        figures.put("liquidation_count", computeIncrease(Metric.LIQUIDATION_COUNT));
        figures.put("send_lag_p50_ms", getPercentileMs(Timing.SEND_LAG, 50));
        figures.put("send_lag_p99_ms", getPercentileMs(Timing.SEND_LAG, 99));
        figures.put("send_lag_max_ms", getPercentileMs(Timing.SEND_LAG, 100));
        figures.put("reads_per_s", getCount(Count.READS) / durationSeconds);
        figures.put("reads_refused_share", getShare(Count.READS_REFUSED, Count.READS));
        figures.put("read_p99_ms", getPercentileMs(Timing.READ, 99));
        if (results.workload.getPeakWebRate() > 0) {
            figures.put("web_acked_per_s", getCount(Count.WEB_ACKNOWLEDGED) / durationSeconds);
            figures.put("with_web_p99_ms", computeP99Ms(this::hasWebLoad));
            figures.put("without_web_p99_ms", computeP99Ms(index -> !hasWebLoad(index)));
            figures.put("rest_p50_ms", getPercentileMs(Timing.REST, 50));
            figures.put("rest_p99_ms", getPercentileMs(Timing.REST, 99));
            figures.put("rest_p999_ms", getPercentileMs(Timing.REST, 99.9));
            figures.put("websocket_p50_ms", getPercentileMs(Timing.WEB_SOCKET, 50));
            figures.put("websocket_p99_ms", getPercentileMs(Timing.WEB_SOCKET, 99));
            figures.put("websocket_p999_ms", getPercentileMs(Timing.WEB_SOCKET, 99.9));
            figures.put("web_send_lag_p99_ms", getPercentileMs(Timing.WEB_SEND_LAG, 99));
        }
        if (results.workload.quoting().quoterCount() > 0) {
            figures.put("requotes_per_s", getCount(Count.REQUOTES) / durationSeconds);
            figures.put("requotes_failed_share", getShare(Count.REQUOTES_FAILED, Count.REQUOTES));
            figures.put("quote_changes_per_s", getCount(Count.QUOTE_CHANGES) / durationSeconds);
            figures.put("requote_p99_ms", getPercentileMs(Timing.REQUOTE, 99));
        }
        figures.put("full_feed_events_per_s", getCount(Count.FULL_FEED_EVENTS) / durationSeconds);
        figures.put("full_feed_p99_ms", getPercentileMs(Timing.FULL_FEED, 99));
        figures.put("full_feed_gap_count", getCount(Count.FEED_GAPS));
        figures.put("conflated_updates_per_s", getCount(Count.CONFLATED_UPDATES) / durationSeconds);
        figures.put("operators_cpu_us", computeCpuUsPerMessage(Metric.OPERATOR_CPU));
        figures.put("busiest_operator_cpu_us", computeCpuUsPerMessage(Metric.BUSIEST_OPERATOR_CPU));
        figures.put("gateways_cpu_us", computeCpuUsPerMessage(Metric.GATEWAY_CPU));
        figures.put("archives_cpu_us", computeCpuUsPerMessage(Metric.ARCHIVE_CPU));
        figures.put("registry_cpu_us", computeCpuUsPerMessage(Metric.REGISTRY_CPU));
        figures.put("workers_cpu_us", computeCpuUsPerMessage(Metric.WORKER_CPU));
        figures.put("session_count", (long) results.listValues(Metric.SESSIONS).sum());
        figures.put("resting_order_count", (long)
                results.getSample(Metric.RESTING_ORDER_COUNT, phases.getLast().getEndSeconds()));
        figures.put("state_bytes", (long)
                results.getSample(Metric.STATE_BYTES, phases.getLast().getEndSeconds()));
        figures.put("checkpoints_registered", listValues(Metric.CHECKPOINT).count());
        figures.put(
                "checkpoint_stall_max_ms",
                listValues(Metric.CHECKPOINT_STALL).max().orElse(0));
        figures.put("catch_up_per_s", listValues(Metric.CATCH_UP_RATE).min().orElse(0));
        figures.put("handoffs_completed", (long)
                listValues(Metric.HANDOFF_COMPLETED).sum());
        figures.put(
                "handoffs_aborted", (long) listValues(Metric.HANDOFF_ABORTED).sum());
        figures.put(
                "withdrawals_paid", (long) listValues(Metric.WITHDRAWALS_PAID).sum());
        return figures;
    }

    /** Returns the figure that a key of a phase's {@code pass} bounds. */
    double measureBound(String key) {
        return switch (key) {
            case "p99_ms" -> getPercentileMs(Timing.ACKNOWLEDGMENT, 99);
            case "p999_ms" -> getPercentileMs(Timing.ACKNOWLEDGMENT, 99.9);
            case "worst_second_p99_ms" -> computeWorstSecondP99Ms();
            case "gap_ms" -> computeLongestGapMs();
            case "refused" -> getShare(Count.REFUSED, Count.OFFERED);
            case "risk_reducing_p99_ms" -> getPercentileMs(Timing.RISK_REDUCING, 99);
            case "risk_reducing_refused" -> getShare(Count.RISK_REDUCING_REFUSED, Count.RISK_REDUCING_ANSWERED);
            case "unaffected_p99_ms" -> getPercentileMs(Timing.UNAFFECTED, 99);
            case "resume_s" -> computeResumeSeconds();
            default -> throw new IllegalArgumentException("key=" + key + " is not a bound of a phase");
        };
    }

    private double computeCpuUsPerMessage(Metric metric) {
        return listValues(metric).sum() / Math.max(1, getCount(Count.OFFERED) + getCount(Count.WEB_ACKNOWLEDGED));
    }

    private double computeWorstSecondP99Ms() {
        return listSecondIndexes()
                .mapToDouble(index -> Histograms.getPercentileMs(results.seconds.get(index).latency, 99))
                .max()
                .orElse(0);
    }

    /** Each second is compared with the run's best steady rate, or with its own offered count if that is lower. */
    private double computeWorstSecondAcceptedShare() {
        int windowSize = Math.min(STEADY_SECOND_COUNT, results.seconds.size());
        double bestSteadyRate = IntStream.rangeClosed(0, results.seconds.size() - windowSize)
                .mapToDouble(start -> results.seconds.subList(start, start + windowSize).stream()
                        .collect(Collectors.averagingLong(second -> second.receivedCount)))
                .max()
                .orElseThrow();
        return listSecondIndexes()
                .mapToObj(results.seconds::get)
                .filter(second -> second.offeredCount > 0)
                .mapToDouble(second ->
                        Math.min(1, second.receivedCount / Math.clamp(bestSteadyRate, 1, (double) second.offeredCount)))
                .min()
                .orElse(Double.NaN);
    }

    double getShare(Count part, Count whole) {
        return (double) getCount(part) / Math.max(1, getCount(whole));
    }

    Histogram getHistogram(Timing timing) {
        return timings.computeIfAbsent(timing, _ -> Histograms.createHistogram());
    }

    private double getPercentileMs(Timing timing, double percentile) {
        return Histograms.getPercentileMs(getHistogram(timing), percentile);
    }

    private long getCount(Count count) {
        return counts.getOrDefault(count, 0L);
    }

    private boolean containsTime(double seconds) {
        return phases.stream().anyMatch(phase -> seconds >= phase.startSeconds() && seconds < phase.getEndSeconds());
    }

    /** Returns the values of the observations that end in these phases. */
    private DoubleStream listValues(Metric metric) {
        return results.listObservations(metric).stream()
                .filter(observation -> containsTime(observation.endSeconds()))
                .mapToDouble(Observation::value);
    }

    private IntStream listSecondIndexes() {
        return IntStream.range(0, results.seconds.size()).filter(index -> containsTime(index + 0.5));
    }

    private long computeIncrease(Metric metric) {
        return (long) phases.stream()
                .mapToDouble(phase -> results.getSample(metric, phase.getEndSeconds())
                        - results.getSample(metric, phase.startSeconds()))
                .sum();
    }

    /** A whole second is inside a checkpoint if an operator is writing a snapshot during any part of it. */
    private double computeCheckpointP99Ms(boolean isInside) {
        List<Observation> snapshots = results.listObservations(Metric.SNAPSHOT);
        return computeP99Ms(index -> isInside
                == snapshots.stream()
                        .anyMatch(snapshot -> snapshot.startSeconds() < index + 1 && snapshot.endSeconds() > index));
    }

    private boolean hasWebLoad(int secondIndex) {
        Workload workload = results.workload;
        return workload.phases()
                        .get(workload.findPhaseIndex(secondIndex + 0.5))
                        .flow()
                        .webOrdersPerSecond()
                > 0;
    }

    private double computeP99Ms(IntPredicate secondFilter) {
        Histogram latency = Histograms.createHistogram();
        listSecondIndexes().filter(secondFilter).forEach(index -> latency.add(results.seconds.get(index).latency));
        return Histograms.getPercentileMs(latency, 99);
    }

    /** A gap may span consecutive phases. */
    private double computeLongestGapMs() {
        double longestMs = 0;
        double startSeconds = phases.getFirst().startSeconds();
        for (int index = 0; index < phases.size(); index++) {
            double endSeconds = phases.get(index).getEndSeconds();
            double nextStartSeconds =
                    index + 1 < phases.size() ? phases.get(index + 1).startSeconds() : Double.POSITIVE_INFINITY;
            if (nextStartSeconds > endSeconds) {
                longestMs = Math.max(longestMs, results.computeLongestGapMs(startSeconds, endSeconds));
                startSeconds = nextStartSeconds;
            }
        }
        return longestMs;
    }

    /** Takes the faults undone in the phase, or else the last one undone before it. Returns NaN if there is none. */
    private double computeResumeSeconds() {
        DoubleStream disconnectEnds = results.workload.events().stream()
                .filter(event -> event.action() instanceof Event.Disconnect)
                .mapToDouble(event -> event.atSeconds()
                        + ((Event.Disconnect) event.action()).reconnectMs().last() / 1e3);
        // A fault that lasts exactly to the end of the phase is undone slightly after it.
        double[] undoTimes = DoubleStream.concat(
                        disconnectEnds,
                        results.listObservations(Metric.FAULT).stream().mapToDouble(Observation::endSeconds))
                .filter(seconds -> seconds < phases.getLast().getEndSeconds() + 0.5)
                .sorted()
                .toArray();
        Map<Integer, Long> lateCounts = new HashMap<>();
        results.loads.forEach(
                load -> load.lateCounts().forEach((slot, count) -> lateCounts.merge(slot, (long) count, Long::sum)));
        return IntStream.range(0, undoTimes.length)
                .filter(index -> index == undoTimes.length - 1
                        || undoTimes[index] >= phases.getFirst().startSeconds())
                .mapToDouble(index -> findResumeSeconds(undoTimes[index], lateCounts) - undoTimes[index])
                .max()
                .orElse(Double.NaN);
    }

    /** Returns the start of the first second after a time in each tenth of which the messages were timely. */
    private double findResumeSeconds(double fromSeconds, Map<Integer, Long> lateCounts) {
        int firstSlot = (int) Math.ceil(fromSeconds * SLOTS_PER_SECOND);
        for (int slot = firstSlot; slot < results.seconds.size() * SLOTS_PER_SECOND; slot++) {
            double offeredCount = (double) results.seconds.get(slot / SLOTS_PER_SECOND).offeredCount / SLOTS_PER_SECOND;
            if (lateCounts.getOrDefault(slot, 0L) > (1 - TIMELY_SHARE) * offeredCount) {
                firstSlot = slot + 1;
            } else if (slot + 1 - firstSlot == SLOTS_PER_SECOND) {
                return (double) firstSlot / SLOTS_PER_SECOND;
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
