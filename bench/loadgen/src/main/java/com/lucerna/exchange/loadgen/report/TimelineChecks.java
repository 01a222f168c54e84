package com.lucerna.exchange.loadgen.report;

import com.lucerna.exchange.checker.AvailabilityChecker;
import com.lucerna.exchange.checker.ViolationLog;
import com.lucerna.exchange.loadgen.result.Metric;
import java.util.List;

/** Gives the checker the times of faults and upgrades, and what the clients received in each second. */
final class TimelineChecks {
    private TimelineChecks() {}

    static void checkTimeline(MergedResults results, ViolationLog violations) {
        List<AvailabilityChecker.Second> seconds = results.seconds.stream()
                .map(second -> new AvailabilityChecker.Second(
                        second.offeredCount, second.receivedCount, second.noMajorityCount))
                .toList();
        var checker = new AvailabilityChecker(seconds, listIntervals(results, Metric.FAULT), violations);
        listIntervals(results, Metric.NO_MAJORITY).forEach(checker::checkMajorityLoss);
        if (!results.listObservations(Metric.FAULTS_CONTROLLED).isEmpty()) {
            checker.checkRefusals();
            listIntervals(results, Metric.UPGRADE)
                    .forEach(upgrade -> checker.checkUpgrade(upgrade, results::computeLongestGapMs));
        }
    }

    private static List<AvailabilityChecker.Interval> listIntervals(MergedResults results, Metric metric) {
        return results.listObservations(metric).stream()
                .map(observation ->
                        new AvailabilityChecker.Interval(observation.startSeconds(), observation.endSeconds()))
                .toList();
    }
}
