package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Polls the operators' reports, and records snapshots, handoffs, and how candidates catch up. Thread-safe. */
final class ClusterMonitor {
    private static final long MAX_LAG_MS = 1_000;
    /** An upgrade is held responsible for a gap until this long after its handoff. */
    private static final double HANDOFF_MARGIN_SECONDS = 2;

    private final RunContext context;
    private final LocalCluster cluster;
    private final Map<Node, Long> savedEpochs = new HashMap<>();
    private final Map<Integer, Candidate> standbysByGeneration = new HashMap<>();
    private final Set<Long> committedHandoffEpochs = ConcurrentHashMap.newKeySet();
    private volatile Map<Node, OperatorReport> reports = Map.of();
    private volatile double reportsSeconds = Double.NEGATIVE_INFINITY;
    private volatile int activeGeneration;
    private volatile EpochTimeline timeline;
    private int abortedCount;

    private static final class Candidate {
        double startSeconds;
        boolean isExpectedToCatchUp = true;
        boolean hasCaughtUp;
        double firstReplaySeconds = Double.NaN;
        long firstRequestCount;
        double lastReplaySeconds = Double.NaN;
        long lastRequestCount;
    }

    ClusterMonitor(RunContext context, LocalCluster cluster) {
        this.context = context;
        this.cluster = cluster;
        timeline = new EpochTimeline(context.getWorkload().cluster().epochSeconds(), 0);
    }

    /** Takes the epoch in progress as the run's epoch 1. If no operator answers, that follows {@code registeredEpoch}. */
    synchronized void startMonitoring(long registeredEpoch) {
        readReports();
        activeGeneration = findActiveGeneration(cluster.listGenerations().getFirst());
        long lastEpoch = listReports(activeGeneration)
                .mapToLong(report -> report.epoch() - 1)
                .max()
                .orElse(Math.max(0, registeredEpoch));
        timeline = new EpochTimeline(context.getWorkload().cluster().epochSeconds(), lastEpoch);
        abortedCount = reports.values().stream()
                .mapToInt(report -> report.handoff().abortedCount())
                .max()
                .orElse(0);
        if (reports.isEmpty()) {
            context.observations()
                    .addSkippedFeature(
                            "checkpoint stall, catch-up and handoff figures: no operator's status port answers");
        }
    }

    /** Returns the exchange's number of an epoch of the run. */
    long convertEpoch(long runEpoch) {
        return timeline.convertEpoch(runEpoch);
    }

    /** Returns the time of the run at which an epoch, by the exchange's number, ends. */
    double getEpochEndSeconds(long epoch) {
        return timeline.getEndSeconds(epoch);
    }

    int getActiveGeneration() {
        return activeGeneration;
    }

    /** Returns the generation of the newest candidate, or the active one if there is none. */
    synchronized int getNewestRunningGeneration() {
        return standbysByGeneration.keySet().stream().reduce(activeGeneration, Math::max);
    }

    Map<Node, OperatorReport> getReports() {
        return reports;
    }

    boolean hasHandedOff(long handoffEpoch) {
        return committedHandoffEpochs.contains(handoffEpoch);
    }

    /** Returns whether reports requested after {@code sinceSeconds} show an operator voting and under 1 s behind. */
    boolean hasRejoined(Node node, double sinceSeconds) {
        boolean isFresh = reportsSeconds > sinceSeconds;
        OperatorReport report = reports.get(node);
        return isFresh
                && report != null
                && report.hasRecovered()
                && report.log().leaderId() >= 0
                && isCurrent(report);
    }

    /** Starts to time a candidate. One that is started by other means is timed from its first report. */
    synchronized void addStandby(int generation, double startSeconds, boolean isExpectedToCatchUp) {
        var candidate = new Candidate();
        candidate.startSeconds = startSeconds;
        candidate.isExpectedToCatchUp = isExpectedToCatchUp;
        standbysByGeneration.put(generation, candidate);
    }

    synchronized void removeStandby(int generation) {
        Candidate candidate = standbysByGeneration.remove(generation);
        if (candidate == null) {
            return;
        }
        double endSeconds = context.clock().getRunSeconds() + HANDOFF_MARGIN_SECONDS;
        context.observations().addInterval(Metric.UPGRADE, candidate.startSeconds, endSeconds, generation);
        if (!candidate.hasCaughtUp && candidate.isExpectedToCatchUp) {
            recordCatchUp(candidate, Double.POSITIVE_INFINITY);
        }
    }

    void pollOperators() {
        readReports();
        synchronized (this) {
            reports.values().forEach(this::recordEpochEnd);
            reports.forEach(this::recordSnapshot);
            reports.keySet().stream()
                    .mapToInt(Node::generation)
                    .filter(generation -> generation > activeGeneration
                            && cluster.listGenerations().contains(generation))
                    .distinct()
                    .forEach(this::followCandidate);
            recordHandoffs();
        }
    }

    synchronized void finishMonitoring() {
        List.copyOf(standbysByGeneration.keySet()).forEach(this::removeStandby);
    }

    private void readReports() {
        double requestSeconds = context.clock().getRunSeconds();
        Map<Node, OperatorReport> newReports = new HashMap<>();
        cluster.getStatusClient().readStatuses(cluster.listOperators()).forEach((node, status) -> {
            // A starting operator answers before it has a report.
            if (status.has("execution")) {
                newReports.put(node, OperatorReport.fromJson(status.toString()));
            }
        });
        reports = newReports;
        reportsSeconds = requestSeconds;
    }

    private int findActiveGeneration(int minimum) {
        return reports.values().stream()
                .filter(OperatorReport::isActiveCluster)
                .mapToInt(OperatorReport::generation)
                .reduce(minimum, Math::max);
    }

    private Stream<OperatorReport> listReports(int generation) {
        return reports.values().stream().filter(report -> report.generation() == generation);
    }

    private boolean isCurrent(OperatorReport report) {
        long newestTimeMs = listReports(activeGeneration)
                .mapToLong(active -> active.execution().timeMs())
                .max()
                .orElse(Long.MAX_VALUE);
        return report.execution().isLoaded()
                && newestTimeMs - report.execution().timeMs() < MAX_LAG_MS;
    }

    private void recordEpochEnd(OperatorReport report) {
        long endTimeMs =
                report.execution().lastEpochEndTimeMs() - context.clock().getStartTimeMs();
        if (report.execution().isLoaded() && endTimeMs > 0) {
            timeline.recordEnd(report.epoch() - 1, endTimeMs / 1e3);
        }
    }

    private void recordSnapshot(Node node, OperatorReport report) {
        long epoch = report.snapshots().savedEpoch();
        Long previousEpoch = savedEpochs.put(node, epoch);
        double endSeconds = getEpochEndSeconds(epoch);
        if (epoch > convertEpoch(0)
                && previousEpoch != null
                && epoch > previousEpoch
                && report.snapshots().lastSaveDurationMs() > 0) {
            // The report holds the longest stall of the process so far, which bounds that of this epoch.
            context.observations()
                    .addValue(
                            Metric.CHECKPOINT_STALL,
                            endSeconds,
                            report.execution().checkpointStallMaxNs() / 1e6);
            context.observations()
                    .addInterval(
                            Metric.SNAPSHOT,
                            endSeconds,
                            endSeconds + report.snapshots().lastSaveDurationMs() / 1e3,
                            (double) epoch);
        }
    }

    private void recordHandoffs() {
        for (OperatorReport report : reports.values()) {
            if (report.handoff().phase() == HandoffPhase.COMMITTED) {
                committedHandoffEpochs.add(report.handoff().handoffEpoch());
            }
            if (report.handoff().abortedCount() > abortedCount) {
                context.observeValue(Metric.HANDOFF_ABORTED, report.handoff().abortedCount() - abortedCount);
                abortedCount = report.handoff().abortedCount();
            }
        }
        int generation = findActiveGeneration(activeGeneration);
        if (generation > activeGeneration) {
            activeGeneration = generation;
            context.observeValue(Metric.HANDOFF_COMPLETED, 1);
            removeStandby(generation);
        }
    }

    /** A cluster is as far as the operator that completes its majority. */
    private void followCandidate(int generation) {
        if (!standbysByGeneration.containsKey(generation)) {
            addStandby(generation, reportsSeconds, true);
        }
        Candidate candidate = Objects.requireNonNull(standbysByGeneration.get(generation));
        OperatorReport median = listReports(generation)
                .sorted(Comparator.comparingLong(report -> -report.execution().timeMs()))
                .skip(context.deployment().loadCluster(generation).operators().size() / 2)
                .findFirst()
                .orElse(null);
        if (candidate.hasCaughtUp || median == null) {
            return;
        }
        if (isCurrent(median)) {
            candidate.hasCaughtUp = true;
            recordCatchUp(candidate, context.clock().getRunSeconds());
        } else if (median.execution().requestCount() > 0) {
            candidate.lastReplaySeconds = reportsSeconds;
            candidate.lastRequestCount = median.execution().requestCount();
            if (Double.isNaN(candidate.firstReplaySeconds)) {
                candidate.firstReplaySeconds = reportsSeconds;
                candidate.firstRequestCount = candidate.lastRequestCount;
            }
        }
    }

    private void recordCatchUp(Candidate candidate, double endSeconds) {
        if (candidate.isExpectedToCatchUp) {
            context.observations().addInterval(Metric.CATCH_UP, candidate.startSeconds, endSeconds, 0);
        }
        double replaySeconds = candidate.lastReplaySeconds - candidate.firstReplaySeconds;
        if (replaySeconds > 0) {
            context.observations()
                    .addInterval(
                            Metric.CATCH_UP_RATE,
                            candidate.firstReplaySeconds,
                            candidate.lastReplaySeconds,
                            (candidate.lastRequestCount - candidate.firstRequestCount) / replaySeconds);
        }
    }
}
