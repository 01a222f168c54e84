package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.ClockInputEncoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputEncoder;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Gives the leader's batches the times of the {@link LogClock}, in the form that their rules version reads. */
final class BatchClock {
    /** The engine converts its deadlines to log time with the last logged offsets, so a timer is late by their error. */
    private static final long MAX_OFFSET_ERROR_MS = 10;

    /** A wall time this far before the logged one hides an outage of unknown length. A nearer one is skew. */
    private static final long MIN_BACKWARD_STEP_MS = 5_000;

    /** Rules version 2 knows only log time, so that follows a forward step of up to this size at once. */
    private static final long MAX_V2_STEP_MS = TimeUnit.HOURS.toMillis(1);

    private final LogClock clock;
    private final EngineTimes executedTimes;
    private final BooleanSupplier isLastBatchImported;
    private final SteadyTimeInputEncoder steadyEncoder = new SteadyTimeInputEncoder();
    private final ClockInputEncoder clockEncoder = new ClockInputEncoder();

    private int rulesVersion;
    private long timeMs;
    private long steadyMs;
    private long loggedSteadyMs;
    private long loggedLatestOffsetMs;
    private long loggedSteadyOffsetMs;

    /** The caller keeps {@code executedTimes} at the times of the last executed batch. */
    BatchClock(LogClock clock, EngineTimes executedTimes, BooleanSupplier isLastBatchImported) {
        this.isLastBatchImported = isLastBatchImported;
        this.clock = clock;
        this.executedTimes = executedTimes;
    }

    /** While this is true the leader must accept no input, because a request would be stamped with the later clock. */
    boolean awaitsTiebreak(ClusterState state) {
        readLatestTimeMs(state);
        return rulesVersion >= RulesVersion.V5 && clock.awaitsTiebreak();
    }

    /** Reads the times for the entries after {@code state}. Returns false, and none may be appended, while they are unknown. */
    boolean tryAdvanceTime(ClusterState state) {
        long latestMs = readLatestTimeMs(state);
        if (!clock.hasCurrentMajority()) {
            return false;
        }
        if (rulesVersion < RulesVersion.V5) {
            // The engine derives its own steady time, which can fall behind. A raise of the rules must continue from
            // that one.
            return true;
        }
        // Without a steady time this leader has appended no batch, so it has executed every batch of its log.
        long minSteadyMs = executedTimes.steadyMs + (clock.hasSteadyTime() ? 0 : estimateLogAgeMs(latestMs));
        long measuredMs = clock.advanceSteadyMs(minSteadyMs);
        // The two clocks tick at different instants. Their logged difference ignores that, so no timer is early by
        // either.
        long alignedMs = latestMs + executedTimes.steadyMs - executedTimes.latestMs;
        steadyMs = Math.clamp(Math.max(alignedMs, Math.max(minSteadyMs, loggedSteadyMs)), measuredMs - 1, measuredMs);
        return true;
    }

    /** Returns the time since the last batch, by the clocks of the cluster that logged it if this operator has heard of them. */
    private long estimateLogAgeMs(long latestMs) {
        long nowMs = isLastBatchImported.getAsBoolean() ? clock.getSourceTimeMs(latestMs) : latestMs;
        // The nearer bound is the one that the clocks have kept.
        boolean isNearerLatest = nowMs - executedTimes.earliestMs >= executedTimes.latestMs - nowMs;
        long ageMs = nowMs - (isNearerLatest ? executedTimes.latestMs : executedTimes.earliestMs);
        return ageMs <= -MIN_BACKWARD_STEP_MS ? -ageMs : Math.max(0, ageMs);
    }

    /** Returns the time against which the engine would now check an absolute expiry. */
    long readLatestTimeMs(ClusterState state) {
        rulesVersion = state.getRulesVersion();
        clock.setRulesVersion(rulesVersion);
        timeMs = clock.advanceLogTimeMs(state.getTimeMs());
        if (rulesVersion >= RulesVersion.V3) {
            return timeMs + clock.getLatestOffsetMs();
        }
        timeMs += clock.getLatestOffsetMs() > MAX_V2_STEP_MS ? 0 : Math.max(0, clock.getLatestOffsetMs());
        return timeMs;
    }

    /** On the leader: returns the time against which the engine would now check a request's lifetime, or 0 if it has none. */
    long readRequestTimeMs(ClusterState state) {
        tryAdvanceTime(state);
        long presentSteadyMs = clock.getSteadyMs();
        return rulesVersion >= RulesVersion.V5 && presentSteadyMs != SharedClock.NO_TIME
                ? executedTimes.requestMs + presentSteadyMs - executedTimes.steadyMs
                : 0;
    }

    /** On the leader: returns the time from which a disconnect is dated back. While it is unknown, no delay counts. */
    long readDisconnectTimeMs(ClusterState state) {
        if (state.getRulesVersion() < RulesVersion.V5) {
            return readLatestTimeMs(state);
        }
        return tryAdvanceTime(state) ? steadyMs : Long.MAX_VALUE / 2;
    }

    /** Returns the log time of the last {@link #tryAdvanceTime}. */
    long getTimeMs() {
        return timeMs;
    }

    /** Returns how long before the last {@link #tryAdvanceTime} the log advanced, or 0 if it is empty. */
    long getLogGapMs(ClusterState state) {
        if (rulesVersion < RulesVersion.V5) {
            return state.getTimeMs() == 0 ? 0 : timeMs - state.getTimeMs();
        }
        long previousSteadyMs = Math.max(loggedSteadyMs, executedTimes.steadyMs);
        return previousSteadyMs == 0 ? 0 : steadyMs - previousSteadyMs;
    }

    /** Writes the inputs with which a batch must begin. */
    void encodeInputs(MessageListWriter inputs) {
        if (rulesVersion >= RulesVersion.V5) {
            inputs.end(inputs.begin(steadyEncoder).steadyTimeMs(steadyMs));
        }
        if (rulesVersion >= RulesVersion.V3 && (clock.getEarliestOffsetMs() != 0 || clock.getLatestOffsetMs() != 0)) {
            inputs.end(inputs.begin(clockEncoder)
                    .earliestOffsetMs(clock.getEarliestOffsetMs())
                    .latestOffsetMs(clock.getLatestOffsetMs()));
        }
    }

    /** Must follow the appending of those inputs. */
    void recordAppend() {
        loggedSteadyMs = steadyMs;
        loggedLatestOffsetMs = clock.getLatestOffsetMs();
        loggedSteadyOffsetMs = steadyMs - timeMs;
    }

    /** Returns whether the engine needs a batch to correct its next deadline. */
    boolean hasStaleOffsets() {
        return Math.abs(clock.getLatestOffsetMs() - loggedLatestOffsetMs) >= MAX_OFFSET_ERROR_MS
                || (rulesVersion >= RulesVersion.V5
                        && Math.abs(steadyMs - timeMs - loggedSteadyOffsetMs) >= MAX_OFFSET_ERROR_MS);
    }
}
