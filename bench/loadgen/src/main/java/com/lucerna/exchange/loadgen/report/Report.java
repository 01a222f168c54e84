package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.checker.EvidenceCollector;
import com.lucerna.exchange.checker.Violation;
import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.loadgen.result.LoadResult;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.ExternalFault;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.RawValue;

/** The figures, broken promises and missed bounds of one run. docs/benchmarking.md describes the keys. */
public final class Report {
    private static final int FORMAT_VERSION = 1;
    private static final MathContext PRECISION = new MathContext(6);

    private final MergedResults results;
    private final Workload workload;
    private final List<Violation> violations;
    private final List<String> uncheckedPromises = new ArrayList<>();
    private final List<String> skippedFeatures;
    private final List<String> missedExpectations;
    private final List<MissedBound> missedBounds = new ArrayList<>();
    private final Map<String, Object> runFigures;
    private final Map<String, Double> wholeRunFigures;
    private final Map<String, Map<String, Object>> figuresByPhase = new LinkedHashMap<>();

    /** {@code phase} is empty for a bound of the run, and {@code measured} is NaN if nothing was measured. */
    private record MissedBound(String phase, String key, double bound, double measured) {
        String describe() {
            return (phase.isEmpty() ? "" : phase + ".") + key + "=" + formatValue(measured) + " (bound "
                    + formatValue(bound) + ")";
        }
    }

    /** Merges the results of the controller and of the workers. Missing ones leave the checks of sums undone. */
    public Report(Workload workload, List<ProcessResult> processes) {
        this(workload, processes, null);
    }

    /** {@code externalFaults} are all the faults that the run did not inject itself, or null if they are unknown. */
    public Report(Workload workload, List<ProcessResult> processes, @Nullable List<ExternalFault> externalFaults) {
        this.workload = workload;
        results = new MergedResults(
                workload, processes, externalFaults == null ? List.of() : TimelineChecks.convertFaults(externalFaults));
        var evidence = new EvidenceCollector();
        processes.forEach(process -> evidence.addEvidence(process.evidence()));
        int missingCount = processes.getFirst().workerCount() + 1 - processes.size();
        if (missingCount > 0) {
            evidence.addOmission("the results of processCount=" + missingCount + " processes are missing");
        }
        if (!results.listLostWorkers().isEmpty()) {
            evidence.markHistoryLost();
        }
        // After the risk scan has settled each position, a market holds less than one unit of rounding remainders.
        uncheckedPromises.addAll(evidence.checkTotals(
                workload.listActions(Event.Funding.class).isEmpty()
                        ? 0
                        : workload.markets().size()));
        uncheckedPromises.addAll(TimelineChecks.checkTimeline(results, evidence.getViolationLog()));
        violations = evidence.getViolationLog().getViolations();
        skippedFeatures = Stream.concat(
                        workload.skippedKeys().stream(),
                        processes.stream().flatMap(process -> process.observations().skippedFeatures().stream()))
                .distinct()
                .toList();
        missedExpectations = processes.stream()
                .flatMap(process -> process.observations().missedExpectations().stream())
                .toList();
        workload.phases().forEach(this::measurePhase);
        List<Workload.Phase> passPhases = workload.phases().stream()
                .filter(phase -> phase.upperBounds() != null)
                .toList();
        var measuredPhases = new PhaseFigures(results, passPhases.isEmpty() ? workload.phases() : passPhases);
        runFigures = measuredPhases.listFigures();
        wholeRunFigures = RunFigures.listFigures(results, measuredPhases);
        checkRunBounds();
    }

    public boolean hasViolations() {
        return !violations.isEmpty();
    }

    /** Returns whether the servers' logs may be needed to explain the outcome. */
    public boolean needsDiagnosis() {
        return hasViolations() || !missedExpectations.isEmpty() || !uncheckedPromises.isEmpty();
    }

    public String formatJson() {
        Map<String, Object> root = new LinkedHashMap<>();
        root.put("format_version", FORMAT_VERSION);
        root.put("name", workload.name());
        root.put(
                "start_time",
                Instant.ofEpochMilli(results.processes.getFirst().startTimeMs()).toString());
        root.put("worker_count", results.loads.size());
        root.put("lost_workers", results.listLostWorkers());
        root.putAll(runFigures);
        addOutcome(root, _ -> true, missedExpectations);
        root.put("unchecked", uncheckedPromises);
        root.put("whole_run", wholeRunFigures);
        root.put("result_codes", results.sumCounts(LoadResult::resultCodes));
        root.put("refusal_reasons", results.sumCounts(LoadResult::refusalReasons));
        root.put("phases", workload.phases().stream().map(this::describePhase).toList());
        root.put("intervals", listIntervals());
        root.put("seconds", describeSeconds());
        return JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(convertNumbers(root));
    }

    /** Returns a table with a column for the measured phases together and one for each phase, then the outcome. */
    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add(formatRow("", Stream.concat(Stream.of("measured"), figuresByPhase.keySet().stream())));
        for (String key : runFigures.keySet()) {
            lines.add(formatRow(
                    key,
                    Stream.concat(Stream.of(runFigures), figuresByPhase.values().stream())
                            .map(figures ->
                                    formatValue(((Number) Objects.requireNonNull(figures.get(key))).doubleValue()))));
        }
        lines.add("");
        lines.add("whole run: "
                + wholeRunFigures.entrySet().stream()
                        .filter(figure -> figure.getValue() > 0)
                        .map(figure -> figure.getKey() + "=" + formatValue(figure.getValue()))
                        .collect(Collectors.joining(" ")));
        lines.add("results: " + results.sumCounts(LoadResult::resultCodes) + " refusals: "
                + results.sumCounts(LoadResult::refusalReasons));
        if (!results.listLostWorkers().isEmpty()) {
            lines.add("lost workers, whose clients are in no figure: " + results.listLostWorkers());
        }
        skippedFeatures.forEach(feature -> lines.add("skipped: " + feature));
        uncheckedPromises.forEach(reason -> lines.add("not checked: " + reason));
        missedBounds.forEach(missed -> lines.add("missed: " + missed.describe()));
        missedExpectations.forEach(description -> lines.add("missed: " + description));
        for (Violation violation : violations) {
            lines.add("VIOLATION of " + violation.promise() + ", count=" + violation.count());
            violation.examples().forEach(example -> lines.add("  " + example));
        }
        lines.add("violations: " + violations.size() + ", missed bounds: "
                + (missedBounds.size() + missedExpectations.size()));
        return String.join("\n", lines);
    }

    private void measurePhase(Workload.Phase phase) {
        var figures = new PhaseFigures(results, List.of(phase));
        Map<String, Object> listedFigures = figures.listFigures();
        figuresByPhase.put(phase.name(), listedFigures);
        Objects.requireNonNullElse(phase.upperBounds(), Map.<String, Double>of())
                .forEach((key, bound) -> {
                    double measured = figures.measureBound(key);
                    if (key.equals("resume_s") || key.equals("risk_reducing_refused")) {
                        listedFigures.put(key, measured);
                    }
                    if (!(measured <= bound)) {
                        missedBounds.add(new MissedBound(phase.name(), key, bound, measured));
                    }
                });
    }

    private void checkRunBounds() {
        workload.upperBounds().forEach((key, bound) -> {
            double measured = Objects.requireNonNull(wholeRunFigures.get(key));
            if (!(measured <= bound)) {
                missedBounds.add(new MissedBound("", key, bound, measured));
            }
        });
        workload.lowerBounds().forEach((key, bound) -> {
            double measured = Objects.requireNonNull(wholeRunFigures.get(key.substring("min_".length())));
            if (!(measured >= bound)) {
                missedBounds.add(new MissedBound("", key, bound, measured));
            }
        });
    }

    /** Violations have no phase, because most are found by the final reads. Each phase repeats those of the run. */
    private void addOutcome(Map<String, Object> target, Predicate<MissedBound> filter, List<String> expectations) {
        target.put(
                "violations",
                violations.stream()
                        .map(violation -> Map.of(
                                "id",
                                violation.promise(),
                                "count",
                                violation.count(),
                                "examples",
                                violation.examples()))
                        .toList());
        target.put(
                "missed_bounds",
                Stream.concat(missedBounds.stream().filter(filter).map(MissedBound::describe), expectations.stream())
                        .toList());
        target.put("skipped", skippedFeatures);
    }

    private Map<String, Object> describePhase(Workload.Phase phase) {
        Map<String, Object> description = new LinkedHashMap<>();
        description.put("name", phase.name());
        description.put("start_s", phase.startSeconds());
        description.putAll(Objects.requireNonNull(figuresByPhase.get(phase.name())));
        addOutcome(description, missed -> missed.phase.equals(phase.name()), List.of());
        return description;
    }

    private Map<String, Object> listIntervals() {
        Map<String, Object> intervals = new LinkedHashMap<>();
        for (Metric metric : List.of(
                Metric.SNAPSHOT,
                Metric.CHECKPOINT,
                Metric.FAULT,
                Metric.NO_MAJORITY,
                Metric.OUTAGE,
                Metric.REJOIN,
                Metric.CATCH_UP,
                Metric.HANDOFF_COMPLETED)) {
            intervals.put(
                    metric.name().toLowerCase(Locale.ROOT),
                    results.listObservations(metric).stream()
                            .map(interval -> List.of(interval.startSeconds(), interval.endSeconds()))
                            .toList());
        }
        return intervals;
    }

    private Map<String, Object> describeSeconds() {
        Map<String, Function<MergedResults.Second, Number>> columns = new LinkedHashMap<>();
        columns.put("offered", second -> second.offeredCount);
        columns.put("acked", second -> second.receivedCount);
        columns.put("refused", second -> second.refusedCount);
        columns.put("p50_ms", second -> Histograms.getPercentileMs(second.latency, 50));
        columns.put("p99_ms", second -> Histograms.getPercentileMs(second.latency, 99));
        columns.put("p999_ms", second -> Histograms.getPercentileMs(second.latency, 99.9));
        columns.put("max_ms", second -> Histograms.getPercentileMs(second.latency, 100));
        Map<String, Object> series = new LinkedHashMap<>();
        columns.forEach((name, getter) ->
                series.put(name, results.seconds.stream().map(getter).toList()));
        return series;
    }

    /** JSON has neither NaN nor infinity: they become null, and a number that overflows every parser to infinity. */
    private static Object convertNumbers(Object value) {
        return switch (value) {
            case Double number when number.isNaN() -> new RawValue("null");
            case Double number -> new RawValue(number.isInfinite() ? "1e999" : formatValue(number));
            case List<?> list ->
                list.stream()
                        .map(element -> convertNumbers(Objects.requireNonNull(element)))
                        .toList();
            case Map<?, ?> map -> {
                Map<Object, Object> converted = new LinkedHashMap<>();
                map.forEach((key, element) -> converted.put(key, convertNumbers(Objects.requireNonNull(element))));
                yield converted;
            }
            default -> value;
        };
    }

    private static String formatRow(String label, Stream<String> cells) {
        return "%-26s".formatted(label) + cells.map(" %13s"::formatted).collect(Collectors.joining());
    }

    private static String formatValue(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "unmeasured" : "infinite";
        }
        return Math.abs(value) >= 1e5
                ? Long.toString(Math.round(value))
                : BigDecimal.valueOf(value)
                        .round(PRECISION)
                        .stripTrailingZeros()
                        .toPlainString();
    }
}
