package com.lucerna.exchange.checker;

import java.util.List;
import java.util.function.DoubleBinaryOperator;

/** Checks when clients were answered against the times of the faults and upgrades. Times are seconds of the run. */
public final class AvailabilityChecker {
    /** What a majority logged just before it was lost may still be on its way to the client. */
    private static final double IN_FLIGHT_SECONDS = 1;
    /** A restarted operator is not up until it has loaded its state. */
    private static final double RECOVERY_SECONDS = 60;

    private static final double MAX_UPGRADE_GAP_MS = 1_000;
    /** At a lower rate a second without an acknowledgment can be chance. */
    private static final int MIN_OFFERED_COUNT = 100;

    private final List<Second> seconds;
    private final List<Interval> faults;
    private final ViolationLog violations;

    /** The requests scheduled in one second, those of them refused for want of a majority, and the results received. */
    public record Second(long offeredCount, long receivedCount, long noMajorityCount) {}

    /** A span of the run's time. */
    public record Interval(double startSeconds, double endSeconds) {}

    public AvailabilityChecker(List<Second> seconds, List<Interval> faults, ViolationLog violations) {
        this.seconds = seconds;
        this.faults = faults;
        this.violations = violations;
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

    /** Checks that requests were refused for want of a majority only around a fault. All faults must be known. */
    public void checkRefusals() {
        for (int index = 0; index < seconds.size(); index++) {
            if (seconds.get(index).noMajorityCount > 0 && !isNearFault(index)) {
                violations.report(
                        Promise.P8,
                        "requestCount=" + seconds.get(index).noMajorityCount + " requests of second=" + index
                                + " were refused with NO_MAJORITY while every operator was up");
            }
        }
    }

    /** Checks the gaps of an upgrade away from faults. {@code gapFunction} gives the longest gap between two times, in ms. */
    public void checkUpgrade(Interval upgrade, DoubleBinaryOperator gapFunction) {
        int endIndex = (int) Math.min(seconds.size() - 1, Math.ceil(upgrade.endSeconds));
        int startIndex = Math.max(0, (int) upgrade.startSeconds);
        for (int index = startIndex; index <= endIndex; index++) {
            if (index == endIndex || isNearFault(index) || seconds.get(index).offeredCount < MIN_OFFERED_COUNT) {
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

    private boolean isNearFault(int secondIndex) {
        return faults.stream()
                .anyMatch(fault -> secondIndex + 1 + IN_FLIGHT_SECONDS > fault.startSeconds
                        && secondIndex < fault.endSeconds + RECOVERY_SECONDS);
    }
}
