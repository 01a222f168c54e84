package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.GapList;
import com.lucerna.exchange.loadgen.result.Histograms;
import com.lucerna.exchange.loadgen.result.LoadResult;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.Observation;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The results of all processes of one run, with the sums over its workers. */
final class MergedResults {
    final Workload workload;
    final List<ProcessResult> processes;
    /** The busiest worker's first. */
    final List<LoadResult> loads;

    final List<Second> seconds = new ArrayList<>();

    private final Map<Metric, List<Observation>> observationsByMetric;

    /** One second of all workers. */
    static final class Second {
        final Histogram latency = Histograms.createHistogram();
        long offeredCount;
        long refusedCount;
        long noMajorityCount;
        long receivedCount;
    }

    MergedResults(Workload workload, List<ProcessResult> processes, List<Observation> externalObservations) {
        this.workload = workload;
        this.processes = processes;
        loads = processes.stream()
                .map(ProcessResult::load)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(MergedResults::countOffered).reversed())
                .toList();
        observationsByMetric = Stream.concat(
                        externalObservations.stream(),
                        processes.stream().flatMap(process -> process.observations().observations().stream()))
                .sorted(Comparator.comparingDouble(Observation::startSeconds))
                .collect(Collectors.groupingBy(Observation::metric));
        while (seconds.size() < workload.getDurationSeconds()) {
            seconds.add(new Second());
        }
        IntStream.range(0, seconds.size()).parallel().forEach(this::mergeSecond);
    }

    private static long countOffered(LoadResult load) {
        return load.phases().stream()
                .mapToLong(phase -> phase.counts().getOrDefault(Count.OFFERED, 0L))
                .sum();
    }

    private void mergeSecond(int index) {
        Second target = seconds.get(index);
        for (LoadResult load : loads) {
            if (index < load.seconds().size()) {
                LoadResult.SecondResult source = load.seconds().get(index);
                Histograms.addEncoded(source.latency(), target.latency);
                target.offeredCount += source.offeredCount();
                target.refusedCount += source.refusedCount();
                target.noMajorityCount += source.noMajorityCount();
                target.receivedCount += source.receivedCount();
            }
        }
    }

    /** Returns the indexes of the workers whose load is in no result. */
    List<Integer> listLostWorkers() {
        Set<Integer> presentIndexes = processes.stream()
                .filter(process -> process.load() != null)
                .map(ProcessResult::workerIndex)
                .collect(Collectors.toSet());
        return IntStream.range(0, processes.getFirst().workerCount())
                .filter(index -> !presentIndexes.contains(index))
                .boxed()
                .toList();
    }

    /** Returns the observations of all processes, by start time. */
    List<Observation> listObservations(Metric metric) {
        return observationsByMetric.getOrDefault(metric, List.of());
    }

    DoubleStream listValues(Metric metric) {
        return listObservations(metric).stream().mapToDouble(Observation::value);
    }

    DoubleStream listDurations(Metric metric) {
        return listObservations(metric).stream().mapToDouble(Observation::getDurationSeconds);
    }

    /** Returns the last sample at or before a time, or 0. */
    double getSample(Metric metric, double atSeconds) {
        return listObservations(metric).stream()
                .filter(sample -> sample.startSeconds() <= atSeconds)
                .mapToDouble(Observation::value)
                .reduce(0, (_, later) -> later);
    }

    /** Returns the longest time without an acknowledgment between two times. */
    double computeLongestGapMs(double startSeconds, double endSeconds) {
        List<Integer> phaseIndexes = IntStream.range(0, workload.phases().size())
                .filter(index -> workload.phases().get(index).startSeconds() < endSeconds
                        && workload.phases().get(index).getEndSeconds() > startSeconds)
                .boxed()
                .toList();
        List<Double> boundaries = phaseIndexes.stream()
                .map(index -> workload.phases().get(index).startSeconds())
                .toList();
        List<GapList> workerLists = loads.stream()
                .map(load -> GapList.concatenateLists(
                        phaseIndexes.stream()
                                .map(index -> load.phases().get(index).gaps())
                                .toList(),
                        boundaries))
                .toList();
        return GapList.computeLongestGapMs(workerLists, startSeconds, endSeconds);
    }

    Map<String, Long> sumCounts(Function<LoadResult, Map<String, Long>> getter) {
        Map<String, Long> sums = new TreeMap<>();
        loads.forEach(load -> getter.apply(load).forEach((name, count) -> sums.merge(name, count, Long::sum)));
        return sums;
    }
}
