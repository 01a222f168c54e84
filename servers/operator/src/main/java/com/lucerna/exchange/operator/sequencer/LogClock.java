package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.link.ServingStatus;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * The times that a leader assigns to entries. When most clocks step, either the time before the step or the time after it
 * is true, so both go to the engine as bounds. Log time cannot go back, and follows only a confirmed step.
 */
public final class LogClock {
    /** Two leaders' clocks can differ by this much. A bound that is nearer to log time counts as equal to it. */
    private static final long MAX_SKEW_MS = 2 * MedianClock.TOLERANCE_MS;

    /** A running cluster logs an entry within this time, even if it is idle and changes its leader. */
    private static final long MAX_ENTRY_INTERVAL_MS = 1_000;

    /** Each connected peer has sent its time again this long after a step. */
    private static final long RESAMPLING_MS = TimeUnit.NANOSECONDS.toMillis(ServingStatus.INTERVAL_NS) + 25;

    /** A step counts as unconfirmed for this long after the last sample that had one. */
    private static final long STEP_REPORT_TIMEOUT_MS = 1_000;

    // The speeds of a log that is ahead of the clocks. With a small lead the timers run on log time, and slow down too.
    private static final long PERCENT = 100;
    private static final long LARGE_LEAD_SPEED_PERCENT = 50;
    private static final long SMALL_LEAD_SPEED_PERCENT = 99;

    private final int operatorId;
    private final StepFilter stepFilter;
    private final EpochClock wallClock;
    private final NanoClock monotonicClock;
    private final MedianClock confirmedClock;
    private final MedianClock steppedClock;

    /** The medians that peers report while this operator starts. They can include its clock from before the start. */
    private final MedianClock reportedMajorityClock;

    private long stepReportDeadlineMs = Long.MIN_VALUE;

    /** For each operator, the earliest monotonic time at which it can have read its last sample. */
    private final long[] sampleMonotonicTimesMs;

    /** The last log time, advanced at the speed of a log that is ahead, in hundredths of a millisecond. */
    private long slewedTime;

    private long slewMonotonicMs;

    /** Whether the two middle clocks of an even count disagree, and the log did not vouch for the earlier one. */
    private boolean isMedianDisputed;

    private boolean isDisputeLogged = true;
    /** Whether the own clock has been compared with a time on which a majority agrees. */
    private boolean isStartCompared;

    /** How far log time is ahead of the confirmed time, as the offsets report it. */
    private long leadMs;

    private long earliestOffsetMs;
    private long latestOffsetMs;

    public LogClock(int operatorId, int operatorCount, EpochClock wallClock, NanoClock monotonicClock) {
        this.operatorId = operatorId;
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        confirmedClock = new MedianClock(operatorCount);
        steppedClock = new MedianClock(operatorCount);
        reportedMajorityClock = new MedianClock(operatorCount);
        sampleMonotonicTimesMs = new long[operatorCount];
        Arrays.fill(sampleMonotonicTimesMs, Long.MIN_VALUE);
        slewMonotonicMs = getMonotonicMs();
        stepFilter = new StepFilter(wallClock.time(), getMonotonicMs());
        recordTime(operatorId, getConfirmedTimeMs(), getStepMs(), 0);
    }

    /** Returns the wall clock without an unconfirmed step. */
    public long getConfirmedTimeMs() {
        return stepFilter.filterTime(wallClock.time(), getMonotonicMs());
    }

    /** Returns the step that the last {@link #getConfirmedTimeMs} omitted. */
    public long getStepMs() {
        return stepFilter.getStepMs();
    }

    /** Records the wall clock that a peer read at most {@code maxAgeMs} ago. */
    public void recordPeerTime(int peerId, long confirmedTimeMs, long stepMs, long maxAgeMs) {
        recordTime(operatorId, getConfirmedTimeMs(), getStepMs(), 0);
        recordTime(peerId, confirmedTimeMs, stepMs, maxAgeMs);
        if (!isStartCompared) {
            findTimeBeforeStepMs(getMonotonicMs()).ifPresent(this::compareStartWithMajority);
        }
    }

    /**
     * Records the clock of a peer that has not compared it since its start, and so may report a step as confirmed. While
     * any operator has an unconfirmed step, the peer keeps its last confirmed time, unless this operator is starting too.
     */
    public void recordStartingPeerTime(int peerId, long confirmedTimeMs, long stepMs, long maxAgeMs) {
        recordTime(operatorId, getConfirmedTimeMs(), getStepMs(), 0);
        if (isStartCompared && getMonotonicMs() < stepReportDeadlineMs) {
            recordSteppedTime(peerId, confirmedTimeMs + stepMs, maxAgeMs);
        } else {
            recordPeerTime(peerId, confirmedTimeMs, stepMs, maxAgeMs);
        }
    }

    /** Returns the confirmed median for starting peers, or 0 if this operator is starting or knows too few clocks. */
    public long getMajorityTimeMs() {
        return isStartCompared
                        && confirmedClock.findMajorityTimeMs(getMonotonicMs()).isPresent()
                ? getClusterTimeMs()
                : 0;
    }

    /** Records a peer's {@link #getMajorityTimeMs}, before its clock. {@code timeMs} is negative from an earlier release. */
    public void recordMajorityTime(int peerId, long timeMs, long maxAgeMs) {
        if (!isStartCompared && timeMs > 0) {
            reportedMajorityClock.recordTime(peerId, timeMs, getMonotonicMs(), maxAgeMs);
        }
    }

    public boolean isStartCompared() {
        return isStartCompared;
    }

    /**
     * Returns the time that the own clock would show without a step before the start, once the peers' clocks suffice.
     * It most likely stepped together with the nearest clock if it is ahead of a majority, or if that clock stepped forward
     * to it and no majority agrees with it. The earlier of that clock's time and the majority's is then the safe one,
     * because log time cannot go back.
     */
    private OptionalLong findTimeBeforeStepMs(long monotonicMs) {
        OptionalLong majorityTimeMs = confirmedClock.findMajorityTimeBehindMs(operatorId, monotonicMs);
        int nearestPeerId = steppedClock.findNearestPeerId(operatorId, confirmedClock::isKnown);
        if (majorityTimeMs.isEmpty()) {
            majorityTimeMs = confirmedClock.findMajorityTimeMs(monotonicMs);
            if (majorityTimeMs.isEmpty()
                    || confirmedClock.canAgreeWithMajority(operatorId)
                    || !hasSteppedForwardToOwnClock(nearestPeerId, monotonicMs)) {
                return majorityTimeMs;
            }
        }
        long nearestPeerTimeMs = confirmedClock.getTimeMs(nearestPeerId, monotonicMs);
        return OptionalLong.of(Math.min(majorityTimeMs.getAsLong(), nearestPeerTimeMs));
    }

    /** Returns whether an unconfirmed forward step has brought the peer's clock nearer to the own one. */
    private boolean hasSteppedForwardToOwnClock(int peerId, long monotonicMs) {
        long ownTimeMs = confirmedClock.getTimeMs(operatorId, monotonicMs);
        long lagBeforeStepMs = ownTimeMs - confirmedClock.getTimeMs(peerId, monotonicMs);
        long distanceAfterStepMs = Math.abs(ownTimeMs - steppedClock.getTimeMs(peerId, monotonicMs));
        return lagBeforeStepMs - distanceAfterStepMs > MAX_SKEW_MS;
    }

    /** This operator may have started during a step. Otherwise a rolling restart would confirm that at once. */
    private void compareStartWithMajority(long estimatedTimeMs) {
        isStartCompared = true;
        // The peers' own clocks do not show which of two that disagree was right before the step. Their medians do.
        long majorityTimeMs = reportedMajorityClock.isEmpty() || confirmedClock.canAgreeWithMajority(operatorId)
                ? estimatedTimeMs
                : reportedMajorityClock.getUpperMedianMs(getMonotonicMs());
        stepFilter.assumeStepFrom(majorityTimeMs, getMonotonicMs());
        recordTime(operatorId, getConfirmedTimeMs(), getStepMs(), 0);
    }

    private void recordTime(int id, long confirmedTimeMs, long stepMs, long maxAgeMs) {
        if (stepMs != 0) {
            stepReportDeadlineMs = getMonotonicMs() + STEP_REPORT_TIMEOUT_MS;
        }
        confirmedClock.recordTime(id, confirmedTimeMs, getMonotonicMs(), maxAgeMs);
        recordSteppedTime(id, confirmedTimeMs + stepMs, maxAgeMs);
    }

    private void recordSteppedTime(int id, long timeMs, long maxAgeMs) {
        long monotonicMs = getMonotonicMs();
        steppedClock.recordTime(id, timeMs, monotonicMs, maxAgeMs);
        sampleMonotonicTimesMs[id] = monotonicMs - maxAgeMs;
    }

    /** Returns the log time for an entry that follows one at {@code previousTimeMs}, and sets the offsets for it. */
    long advanceLogTimeMs(long previousTimeMs) {
        long monotonicMs = getMonotonicMs();
        long wallTimeMs = wallClock.time();
        long confirmedMs = confirmedClock.selectTimeMs(
                stepFilter.filterTime(wallTimeMs, monotonicMs), monotonicMs, previousTimeMs);
        long steppedMs = steppedClock.selectTimeMs(wallTimeMs, monotonicMs, previousTimeMs);

        long upperMedianMs = confirmedClock.getUpperMedianMs(monotonicMs);
        isMedianDisputed = isDisputeLogged
                && upperMedianMs - confirmedMs > MAX_SKEW_MS
                && (isMedianDisputed || Math.abs(confirmedMs - previousTimeMs) > MAX_ENTRY_INTERVAL_MS);
        slewedTime = Math.max(previousTimeMs * PERCENT, computeSlewedTime(confirmedMs, monotonicMs));
        slewMonotonicMs = monotonicMs;
        long timeMs = Math.max(confirmedMs, slewedTime / PERCENT);
        // A lead that has been logged stays logged until it is gone. Dropping it earlier would count as elapsed time.
        leadMs = leadMs > 0 ? timeMs - confirmedMs : ignoreSkew(timeMs - confirmedMs);
        earliestOffsetMs = ignoreSkew(Math.min(confirmedMs, steppedMs) - confirmedMs) - leadMs;
        latestOffsetMs =
                ignoreSkew(Math.max(isMedianDisputed ? upperMedianMs : confirmedMs, steppedMs) - confirmedMs) - leadMs;
        return timeMs;
    }

    /** Returns the lower bound of the true time, relative to the last log time. */
    long getEarliestOffsetMs() {
        return earliestOffsetMs;
    }

    /** Returns the upper bound of the true time, relative to the last log time. */
    long getLatestOffsetMs() {
        return latestOffsetMs;
    }

    /** Returns false from the start, and from a step of this operator's clock, until the connected peers, and at least a majority, have sent theirs. */
    boolean hasCurrentMajority() {
        int currentCount = 0;
        for (int id = 0; id < sampleMonotonicTimesMs.length; id++) {
            if (id == operatorId || sampleMonotonicTimesMs[id] > stepFilter.getLastStepMonotonicMs()) {
                currentCount++;
            }
        }
        return currentCount > sampleMonotonicTimesMs.length / 2
                && slewMonotonicMs >= stepFilter.getLastStepMonotonicMs() + RESAMPLING_MS;
    }

    /** Returns the median of the operators' clocks, without an unconfirmed step. */
    public long getClusterTimeMs() {
        return confirmedClock.clampToLowerMedianMs(getConfirmedTimeMs(), getMonotonicMs());
    }

    /** Returns that median with an unconfirmed step. */
    public long getSteppedClusterTimeMs() {
        return steppedClock.clampToLowerMedianMs(wallClock.time(), getMonotonicMs());
    }

    /** Returns how far this operator's wall clock is ahead of the median, or of the log if that is later. */
    public long getClockOffsetMs() {
        long monotonicMs = getMonotonicMs();
        long wallTimeMs = wallClock.time();
        long medianMs = getClusterTimeMs();
        return wallTimeMs - Math.max(medianMs, computeSlewedTime(medianMs, monotonicMs) / PERCENT);
    }

    private long computeSlewedTime(long clockMs, long monotonicMs) {
        long elapsedMs = monotonicMs - slewMonotonicMs;
        return Math.clamp(
                (clockMs + MedianClock.TOLERANCE_MS) * PERCENT,
                slewedTime + elapsedMs * LARGE_LEAD_SPEED_PERCENT,
                slewedTime + elapsedMs * SMALL_LEAD_SPEED_PERCENT);
    }

    private static long ignoreSkew(long offsetMs) {
        return Math.abs(offsetMs) <= MAX_SKEW_MS ? 0 : offsetMs;
    }

    public long getMonotonicMs() {
        return Math.floorDiv(monotonicClock.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1));
    }

    /** Rules before version 4 take a later bound for elapsed time, so one clock that is ahead must not set it. */
    void setRulesVersion(int rulesVersion) {
        isDisputeLogged = rulesVersion >= RulesVersion.V4;
    }
}
