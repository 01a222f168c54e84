package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.checker.AvailabilityChecker;
import com.lucerna.exchange.checker.ViolationLog;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.Observation;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.workload.ExternalFault;
import java.util.ArrayList;
import java.util.List;

/** Gives the checker the times of faults and upgrades, and what the clients received in each second. */
final class TimelineChecks {
    private TimelineChecks() {}

    /** Returns the observations that a controller would have made, had it injected {@code faults} itself. */
    static List<Observation> convertFaults(List<ExternalFault> faults) {
        List<Observation> observations = new ArrayList<>();
        observations.add(new Observation(Metric.FAULTS_CONTROLLED, 0, 0, 1));
        for (ExternalFault fault : faults) {
            observations.add(new Observation(Metric.FAULT, fault.startSeconds(), fault.endSeconds(), 0));
            if (fault.isMajorityLoss()) {
                observations.add(new Observation(Metric.NO_MAJORITY, fault.startSeconds(), fault.endSeconds(), 0));
                observations.add(new Observation(Metric.OUTAGE, fault.startSeconds(), fault.endSeconds(), 0));
            }
        }
        return observations;
    }

    /** Returns a description of each check that the results do not allow. */
    static List<String> checkTimeline(MergedResults results, ViolationLog violations) {
        if (results.listObservations(Metric.FAULTS_CONTROLLED).isEmpty()) {
            return List.of("P1, P8 and P9: the times of the faults are unknown; 'merge' takes them with --faults");
        }
        List<AvailabilityChecker.Second> seconds = results.seconds.stream()
                .map(second -> new AvailabilityChecker.Second(
                        second.offeredCount, second.receivedCount, second.noMajorityCount))
                .toList();
        var checker = new AvailabilityChecker(seconds, listOutages(results), violations);
        listIntervals(results, Metric.NO_MAJORITY).forEach(checker::checkMajorityLoss);
        checker.checkRefusals();
        listIntervals(results, Metric.UPGRADE)
                .forEach(upgrade -> checker.checkUpgrade(upgrade, results::computeLongestGapMs));
        return results.processes.stream().anyMatch(process -> process.workerIndex() == ProcessResult.CONTROLLER_INDEX)
                ? List.of()
                : List.of("P5, P6 and P9: the controller's result is missing");
    }

    /** Ends each outage with the last fault that was undone in it, so that the checker's limit applies to the rejoin. */
    private static List<AvailabilityChecker.Interval> listOutages(MergedResults results) {
        return listIntervals(results, Metric.OUTAGE).stream()
                .map(outage -> new AvailabilityChecker.Interval(
                        outage.startSeconds(),
                        listIntervals(results, Metric.FAULT).stream()
                                .mapToDouble(AvailabilityChecker.Interval::endSeconds)
                                .filter(endSeconds -> endSeconds <= outage.endSeconds())
                                .reduce(outage.startSeconds(), Math::max)))
                .toList();
    }

    private static List<AvailabilityChecker.Interval> listIntervals(MergedResults results, Metric metric) {
        return results.listObservations(metric).stream()
                .map(observation ->
                        new AvailabilityChecker.Interval(observation.startSeconds(), observation.endSeconds()))
                .toList();
    }
}
