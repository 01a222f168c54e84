package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.worker.Progress;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.Comparator;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Formats the progress of one or more workers as one line. */
public final class ProgressFormat {
    private ProgressFormat() {}

    public static String describeProgress(RunContext context, List<Progress> workers) {
        Progress.Stage stage = workers.stream()
                .map(Progress::stage)
                .min(Comparator.naturalOrder())
                .orElseThrow();
        return switch (stage) {
            case WAITING_FOR_SETUP -> "waiting for the set-up of markets and accounts";
            case OPENING_POSITIONS -> "logging in and opening positions";
            case PRELOADING ->
                "preloading: %,d of %,d orders"
                        .formatted(
                                workers.stream()
                                        .mapToLong(Progress::preloadedOrderCount)
                                        .sum(),
                                context.plan().getPreloadOrderCount());
            case READY -> "waiting for time 0";
            case RUNNING ->
                describeLoad(
                        context,
                        workers.stream()
                                .flatMap(worker -> worker.lastSeconds().stream())
                                .toList());
            case DRAINING -> "waiting for the last answers";
            case AUDITING ->
                "checking every account against its history: %,d traders' accounts so far"
                        .formatted(workers.stream()
                                .mapToLong(Progress::auditedAccountCount)
                                .sum());
        };
    }

    private static String describeLoad(RunContext context, List<LoadRecorder.LiveSecond> seconds) {
        if (seconds.isEmpty()) {
            return "starting the load";
        }
        Histogram latency = Histograms.createHistogram();
        seconds.forEach(second -> Histograms.addEncoded(second.latency(), latency));
        Workload workload = context.getWorkload();
        int secondIndex = seconds.getFirst().secondIndex();
        return "%4d s  %-10s offered %,9d/s  acknowledged %,9d/s  refused %,7d/s  p50 %7.2f ms  p99 %7.2f ms  max %7.2f ms"
                .formatted(
                        secondIndex,
                        workload.phases()
                                .get(workload.findPhaseIndex(secondIndex))
                                .name(),
                        seconds.stream()
                                .mapToLong(LoadRecorder.LiveSecond::offeredCount)
                                .sum(),
                        seconds.stream()
                                .mapToLong(LoadRecorder.LiveSecond::acknowledgedCount)
                                .sum(),
                        seconds.stream()
                                .mapToLong(LoadRecorder.LiveSecond::refusedCount)
                                .sum(),
                        Histograms.getPercentileMs(latency, 50),
                        Histograms.getPercentileMs(latency, 99),
                        Histograms.getPercentileMs(latency, 100));
    }
}
