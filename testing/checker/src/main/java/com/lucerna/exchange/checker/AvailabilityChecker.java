package com.lucerna.exchange.checker;

import java.util.List;
import java.util.function.DoubleBinaryOperator;

/** Checks when clients were answered against the times of the faults and upgrades. Times are seconds of the run. */
public final class AvailabilityChecker {
    /** What a majority logged just before it was lost may still be on its way to the client. */
    private static final double IN_FLIGHT_SECONDS = 1;
    /** A restarted majority is not up until it has loaded its state, which may take this long. */
    private static final double MAX_RECOVERY_SECONDS = 60;

    private static final double MAX_UPGRADE_GAP_MS = 1_000;
    /** At a lower rate a second without an acknowledgment can be chance. */
    private static final int MIN_OFFERED_COUNT = 100;

    private final List<Second> seconds;
    private final List<Interval> outages;
    private final ViolationLog violations;

    /** The requests scheduled in one second, those of them refused for want of a majority, and the results received. */
    public record Second(long offeredCount, long receivedCount, long noMajorityCount) {}

    /** A span of the run's time. */
    public record Interval(double startSeconds, double endSeconds) {}

    /** {@code outages} are the intervals in which a majority may have been unavailable. A minority's fault is none. */
    public AvailabilityChecker(List<Second> seconds, List<Interval> outages, ViolationLog violations) {
        this.seconds = seconds;
        this.outages = outages;
        this.violations = violations;
    }

    /** The recovery ends with the first whole second that has results and no refusal for want of a majority. */
    private Interval extendToRecovery(Interval outage) {
        int index = (int) Math.max(0, Math.ceil(outage.endSeconds));
        while (index < Math.min(seconds.size(), outage.endSeconds + MAX_RECOVERY_SECONDS)
                && (seconds.get(index).receivedCount == 0 || seconds.get(index).noMajorityCount > 0)) {
            index++;
        }
        return new Interval(outage.startSeconds, index);
    }

    /** Checks that nothing was acknowledged while a majority was down. */
    public void checkMajorityLoss(Interval loss) {
        int endIndex = (int) Math.min(seconds.size(), loss.endSeconds);
        for (int index = (int) Math.ceil(loss.startSeconds + IN_FLIGHT_SECONDS); index < endIndex; index++) {
            if (seconds.get(index).receivedCount > 0) {
                violations.report(
                        Promise.P1,
                        "requestCount=" + seconds.get(index).receivedCount + " requests were acknowledged in second="
                                + index + " without a majority");
            }
        }
    }

    /** Checks that requests were refused for want of a majority only in an outage. All faults must be known. */
    public void checkRefusals() {
        for (int index = 0; index < seconds.size(); index++) {
            if (seconds.get(index).noMajorityCount > 0 && !isInOutage(index)) {
                violations.report(
                        Promise.P8,
                        "requestCount=" + seconds.get(index).noMajorityCount + " requests of second=" + index
                                + " were refused with NO_MAJORITY while a majority was up");
            }
        }
    }

    /** Checks the gaps of an upgrade outside outages. {@code gapFunction} gives the longest gap between two times, in ms. */
    public void checkUpgrade(Interval upgrade, DoubleBinaryOperator gapFunction) {
        int endIndex = (int) Math.min(seconds.size() - 1, Math.ceil(upgrade.endSeconds));
        int startIndex = Math.max(0, (int) upgrade.startSeconds);
        for (int index = startIndex; index <= endIndex; index++) {
            if (index == endIndex || isInOutage(index) || seconds.get(index).offeredCount < MIN_OFFERED_COUNT) {
                double gapMs = index > startIndex ? gapFunction.applyAsDouble(startIndex, index) : 0;
                if (gapMs > MAX_UPGRADE_GAP_MS) {
                    violations.report(
                            Promise.P9,
                            "An upgrade had gapMs=" + gapMs + " between second=" + startIndex + " and second=" + index);
                }
                startIndex = index + 1;
            }
        }
    }

    private boolean isInOutage(int secondIndex) {
        return outages.stream()
                .map(this::extendToRecovery)
                .anyMatch(outage ->
                        secondIndex + 1 + IN_FLIGHT_SECONDS > outage.startSeconds && secondIndex < outage.endSeconds);
    }
}
