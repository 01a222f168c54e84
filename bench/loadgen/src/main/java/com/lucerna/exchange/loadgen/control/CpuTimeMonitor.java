package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.ObservationLog;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** Records the CPU time of the servers and workers that are processes of this machine. Not thread-safe. */
final class CpuTimeMonitor {
    private final LocalCluster cluster;
    private final ObservationLog observations;
    private final Map<ProcessHandle, Duration> cpuTimesByProcess = new HashMap<>();
    private double previousSeconds;

    CpuTimeMonitor(LocalCluster cluster, ObservationLog observations) {
        this.cluster = cluster;
        this.observations = observations;
    }

    /** Records the CPU time since the previous call. The first call must have {@code runSeconds} of 0. */
    void recordSample(double runSeconds) {
        Map<ProcessHandle, Metric> metricsByProcess = new HashMap<>();
        ProcessHandle.current().children().forEach(child -> metricsByProcess.put(child, Metric.WORKER_CPU));
        for (Node node : cluster.listNodes()) {
            cluster.findProcess(node).ifPresent(process -> metricsByProcess.put(process, selectMetric(node)));
        }
        Map<Metric, Double> usedTimesUs = new EnumMap<>(Metric.class);
        metricsByProcess.forEach((process, metric) -> process.info()
                .totalCpuDuration()
                .ifPresent(cpuTime -> {
                    double usedUs = cpuTime.minus(cpuTimesByProcess.getOrDefault(process, Duration.ZERO))
                                    .toNanos()
                            / 1e3;
                    cpuTimesByProcess.put(process, cpuTime);
                    usedTimesUs.merge(metric, usedUs, Double::sum);
                    if (metric == Metric.OPERATOR_CPU) {
                        usedTimesUs.merge(Metric.BUSIEST_OPERATOR_CPU, usedUs, Math::max);
                    }
                }));
        if (runSeconds > previousSeconds) {
            usedTimesUs.forEach((metric, usedUs) -> observations.addValue(metric, previousSeconds, usedUs));
        }
        previousSeconds = runSeconds;
    }

    private static Metric selectMetric(Node node) {
        return switch (node.kind()) {
            case OPERATOR -> Metric.OPERATOR_CPU;
            case GATEWAY -> Metric.GATEWAY_CPU;
            case ARCHIVE -> Metric.ARCHIVE_CPU;
            default -> Metric.REGISTRY_CPU;
        };
    }
}
