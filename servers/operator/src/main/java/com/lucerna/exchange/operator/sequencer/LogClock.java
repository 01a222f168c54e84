package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.link.ServingStatus;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * The cluster's clocks. Steady time measures durations, and reads no wall clock. Confirmed time is the median of the
 * wall clocks without a recent step. During such a step, the times with and without it go to the engine as bounds of the
 * true time. Log time follows confirmed time, but never goes back.
 */
public final class LogClock {
    /** Of a sample with this age only the steady time counts, as a lower bound. */
    public static final long UNKNOWN_AGE_MS = Integer.MAX_VALUE;

    /** Two leaders' clocks can differ by this much. A bound that is nearer to log time counts as equal to it. */
    private static final long MAX_SKEW_MS = 2 * MedianClock.TOLERANCE_MS;

    /** A running cluster logs an entry within this time, even if it is idle and changes its leader. */
    private static final long MAX_ENTRY_INTERVAL_MS = 1_000;

    /** Each connected peer has sent its time again this long after a step. */
    private static final long RESAMPLING_MS = TimeUnit.NANOSECONDS.toMillis(ServingStatus.INTERVAL_NS) + 25;

    /** Operators that are started together hear each other within this time. */
    private static final long TIEBREAK_TIMEOUT_MS = 10_000;

    // The speeds of a log that is ahead of the clocks.
    private static final long PERCENT = 100;
    private static final long LARGE_LEAD_SPEED_PERCENT = 50;
    private static final long SMALL_LEAD_SPEED_PERCENT = 99;

    private final int operatorId;
    private final EpochClock wallClock;
    private final NanoClock monotonicClock;
    private final long startMonotonicMs;
    private final MedianClock medianClock;
    private final GatewayClocks gatewayClocks;
    private final StepFilter ownSteps;
    private final StepFilter medianSteps;
    private final SharedClock confirmedClock = new SharedClock();
    private final SharedClock steadyClock = new SharedClock();
    private final SharedClock sourceClock = new SharedClock();

    /** For each operator, the earliest monotonic time at which it can have read its last sample. */
    private final long[] sampleMonotonicTimesMs;

    // The last readings of the own clocks.
    private long monotonicMs;
    private long wallTimeMs;

    /** The last log time, advanced at the speed of a log that is ahead, in hundredths of a millisecond. */
    private long slewedTime;

    private long slewMonotonicMs;

    /** Whether the two middle clocks of an even count disagree, and neither the log, an established time nor the gateways vouch for the earlier one. */
    private boolean isMedianDisputed;

    private boolean isDisputeLogged = true;

    /** Whether confirmed time originates from a majority of clocks that agreed. Until then it is provisional. */
    private boolean isEstablished;

    /** How far log time is ahead of the confirmed time, as the offsets report it. */
    private long leadMs;

    private long earliestOffsetMs;
    private long latestOffsetMs;

    public LogClock(int operatorId, int operatorCount, EpochClock wallClock, NanoClock monotonicClock) {
        this.operatorId = operatorId;
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        medianClock = new MedianClock(operatorCount);
        gatewayClocks = new GatewayClocks(monotonicClock);
        sampleMonotonicTimesMs = new long[operatorCount];
        Arrays.fill(sampleMonotonicTimesMs, Long.MIN_VALUE);
        startMonotonicMs = getMonotonicMs();
        slewMonotonicMs = startMonotonicMs;
        ownSteps = new StepFilter(wallClock.time(), getMonotonicMs());
        medianSteps = new StepFilter(wallClock.time(), getMonotonicMs());
        medianClock.recordTime(operatorId, wallClock.time(), getMonotonicMs(), 0);
    }

    /** One operator's clocks. {@code confirmedTimeMs} and {@code steadyTimeMs} are not positive if it does not know them. */
    public record Sample(long wallTimeMs, long confirmedTimeMs, long steadyTimeMs) {}

    /** Reads the clocks for a peer's {@link #recordPeerSample}. */
    public Sample readSample() {
        return new Sample(wallClock.time(), isEstablished ? getClusterTimeMs() : SharedClock.NO_TIME, getSteadyMs());
    }

    /** Records the clocks that a peer read at most {@code maxAgeMs} ago. */
    public void recordPeerSample(int peerId, boolean isLeader, Sample sample, long maxAgeMs) {
        readOwnClocks();
        steadyClock.recordPeerTime(peerId, isLeader, sample.steadyTimeMs(), monotonicMs, maxAgeMs);
        if (maxAgeMs == UNKNOWN_AGE_MS) {
            return;
        }
        medianClock.recordTime(operatorId, wallTimeMs, monotonicMs, 0);
        medianClock.recordTime(peerId, sample.wallTimeMs(), monotonicMs, maxAgeMs);
        sampleMonotonicTimesMs[peerId] = monotonicMs - maxAgeMs;
        if (!isEstablished && (sample.confirmedTimeMs() > SharedClock.NO_TIME || medianClock.isDetermined())) {
            isEstablished = true;
            // After a step, the majority may agree on the stepped time, which must be confirmed first.
            if (ownSteps.getLastStepMonotonicMs() == StepFilter.NO_STEP) {
                confirmedClock.clearTime();
            }
        }
        confirmedClock.recordPeerTime(peerId, isLeader, sample.confirmedTimeMs(), monotonicMs, maxAgeMs);
        updateConfirmedTimeMs(SharedClock.NO_TIME);
    }

    /** A pause of the thread between the two readings would look like a step, so they are repeated after one. */
    private void readOwnClocks() {
        do {
            monotonicMs = getMonotonicMs();
            wallTimeMs = wallClock.time();
        } while (getMonotonicMs() - monotonicMs > 1);
        ownSteps.recordTime(wallTimeMs, monotonicMs);
    }

    /** Returns the confirmed time. Until there is one, {@code logTimeMs} decides between two middle clocks. */
    private long updateConfirmedTimeMs(long logTimeMs) {
        long expectedMs = confirmedClock.isSet() ? confirmedClock.getTimeMs(monotonicMs) : logTimeMs;
        long medianMs = medianClock.selectTimeMs(wallTimeMs, monotonicMs, expectedMs);
        long confirmedMs =
                medianSteps.filterTime(medianMs, confirmedClock.isSet() ? expectedMs : medianMs, monotonicMs);
        if (confirmedClock.isSet() || isEstablished) {
            confirmedClock.setTime(confirmedMs, monotonicMs);
        }
        return confirmedMs;
    }

    GatewayClocks getGatewayClocks() {
        return gatewayClocks;
    }

    public boolean hasSteadyTime() {
        return steadyClock.isSet();
    }

    /** Returns whether a wall clock that no other confirms would measure the outage, and another operator may yet decide. */
    boolean awaitsTiebreak() {
        return (isMedianDisputed || !hasCurrentMajority())
                && !hasSteadyTime()
                && monotonicMs - startMonotonicMs < TIEBREAK_TIMEOUT_MS;
    }

    /** Returns the present steady time, or 0 until this operator has led or heard of it. */
    public long getSteadyMs() {
        return steadyClock.getTimeMs(getMonotonicMs());
    }

    /** On the leader, after {@link #advanceLogTimeMs}: raises that instant's steady time to {@code minTimeMs}, and returns it. */
    long advanceSteadyMs(long minTimeMs) {
        long steadyMs = Math.max(minTimeMs, steadyClock.getTimeMs(monotonicMs));
        steadyClock.setTime(steadyMs, monotonicMs);
        return steadyMs;
    }

    /** Records the present {@link #getClusterTimeMs} of the previous generation's leader. */
    public void recordSourceTime(long timeMs) {
        sourceClock.setTime(timeMs, getMonotonicMs());
    }

    /** After {@link #advanceLogTimeMs}: returns that instant's time in the previous generation, or {@code defaultMs} without a sample. */
    long getSourceTimeMs(long defaultMs) {
        return sourceClock.isSet() ? sourceClock.getTimeMs(monotonicMs) : defaultMs;
    }

    /** Returns the log time for an entry that follows one at {@code previousTimeMs}, and sets the offsets for it. */
    long advanceLogTimeMs(long previousTimeMs) {
        readOwnClocks();
        long confirmedMs = updateConfirmedTimeMs(previousTimeMs);
        if (!confirmedClock.isSet() && hasCurrentMajority()) {
            confirmedClock.setTime(confirmedMs, monotonicMs);
        }
        long steppedMs = confirmedMs + medianSteps.getStepMs();
        long upperMedianMs = medianClock.getUpperMedianMs(monotonicMs);
        isMedianDisputed = isDisputeLogged
                && !isEstablished
                && upperMedianMs - steppedMs > MAX_SKEW_MS
                && (isMedianDisputed || Math.abs(confirmedMs - previousTimeMs) > MAX_ENTRY_INTERVAL_MS)
                && !gatewayClocks.confirmsTime(steppedMs, monotonicMs);
        slewedTime = Math.max(previousTimeMs * PERCENT, computeSlewedTime(confirmedMs));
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
            if (id == operatorId || sampleMonotonicTimesMs[id] > ownSteps.getLastStepMonotonicMs()) {
                currentCount++;
            }
        }
        return currentCount > sampleMonotonicTimesMs.length / 2
                && monotonicMs >= ownSteps.getLastStepMonotonicMs() + RESAMPLING_MS;
    }

    /** Returns the median of the operators' clocks, without an unconfirmed step. */
    public long getClusterTimeMs() {
        readOwnClocks();
        long confirmedMs = updateConfirmedTimeMs(SharedClock.NO_TIME);
        return medianSteps.getStepMs() == 0 ? medianClock.clampToMedianMs(confirmedMs, monotonicMs) : confirmedMs;
    }

    /** Returns that median with an unconfirmed step. */
    public long getSteppedClusterTimeMs() {
        return getClusterTimeMs() + medianSteps.getStepMs();
    }

    /** Returns how far this operator's wall clock is ahead of the median, or of the log if that is later. */
    public long getClockOffsetMs() {
        long medianMs = getClusterTimeMs();
        return wallTimeMs - Math.max(medianMs, computeSlewedTime(medianMs) / PERCENT);
    }

    private long computeSlewedTime(long clockMs) {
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
