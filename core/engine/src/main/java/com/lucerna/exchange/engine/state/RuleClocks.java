package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;

/**
 * The times on which the rules run. Log time cannot go back, so it follows a step of the operators' clocks late, and
 * only stamps events. Each getter takes the address of the {@link GlobalRecord}, and returns the log time before rules
 * version 3.
 */
public final class RuleClocks {
    /** A working leader appends a batch at least twice in this time. */
    private static final long MAX_SERVED_GAP_MS = 1_000;

    private static final long MAX_OFFSET_MS = 1L << 42;

    private RuleClocks() {}

    /** Moves all times to those of a batch. Invalid offsets count as 0. The global record must be writable. */
    public static void advanceClocks(
            ExchangeState state, long batchTimeMs, long earliestOffsetMs, long latestOffsetMs) {
        long global = state.global;
        long nowMs = Math.max(batchTimeMs, state.getNowMs());
        if (state.getRules().hasClockOffsets()) {
            boolean isValid =
                    -nowMs < earliestOffsetMs && earliestOffsetMs <= latestOffsetMs && latestOffsetMs <= MAX_OFFSET_MS;
            long earliestMs = nowMs + (isValid ? earliestOffsetMs : 0);
            if (state.openOrders.getNextExpiryMs() <= getEarliestMs(global)) {
                // An expired order stays expired until it is removed.
                earliestMs = Math.max(earliestMs, getEarliestMs(global));
            }
            long latestMs = Math.max(earliestMs, nowMs + (isValid ? latestOffsetMs : 0));

            boolean isStepUndone =
                    state.getRules().undoesClockSteps() && state.unconfirmedStep.updateStep(earliestMs, latestMs);
            long elapsedMs = computeElapsedMs(state, latestMs, isStepUndone);
            long steadyMs = getSteadyMs(global) + elapsedMs;
            OutageGrace.updateGrace(state, steadyMs, elapsedMs);
            long servedMs = state.sessions.hasConnectedSession() ? Math.min(elapsedMs, MAX_SERVED_GAP_MS) : 0;
            GlobalRecord.OUTAGE_MS.add(global, nowMs - state.getNowMs() - servedMs);
            GlobalRecord.EARLIEST_OFFSET_MS.set(global, earliestMs - nowMs);
            GlobalRecord.LATEST_OFFSET_MS.set(global, latestMs - nowMs);
            GlobalRecord.STEADY_OFFSET_MS.set(global, steadyMs - nowMs);
        }
        GlobalRecord.TIME_MS.set(global, nowMs);
    }

    /** Bounds that narrow take no time. Bounds far below the previous ones hide an unknown time, such as an outage. */
    private static long computeElapsedMs(ExchangeState state, long latestMs, boolean isStepUndone) {
        long backwardMs = getEarliestMs(state.global) - latestMs;
        if (backwardMs > 0) {
            return state.getRules().undoesClockSteps() && backwardMs < OutageGrace.MIN_OUTAGE_MS ? 0 : backwardMs;
        }
        return isStepUndone ? -backwardMs : Math.max(0, latestMs - getLatestMs(state.global));
    }

    /** Returns a time that has certainly passed. Funding and the removal of expired orders wait for it. */
    public static long getEarliestMs(long global) {
        return GlobalRecord.TIME_MS.get(global) + GlobalRecord.EARLIEST_OFFSET_MS.get(global);
    }

    /** Returns the latest time that may have come. No order trades and no request executes past its expiry by it. */
    public static long getLatestMs(long global) {
        return GlobalRecord.TIME_MS.get(global) + GlobalRecord.LATEST_OFFSET_MS.get(global);
    }

    /** Returns the latest time without an {@link UnconfirmedStep}. Matching removes the orders that expired by it. */
    public static long getConfirmedMs(long global) {
        return Math.max(getEarliestMs(global), getLatestMs(global) - UnconfirmedStep.getStepMs(global));
    }

    /** Returns the time that measures durations. It never goes back. */
    public static long getSteadyMs(long global) {
        return GlobalRecord.TIME_MS.get(global) + GlobalRecord.STEADY_OFFSET_MS.get(global);
    }

    /** Returns a time that stands still while no client can send a request, and so cannot retry an order. */
    static long getServiceMs(long global) {
        return GlobalRecord.TIME_MS.get(global) - GlobalRecord.OUTAGE_MS.get(global);
    }

    /** Returns the log time that is as far from the present as {@code steadyMs}. 0, for no time, stays 0. */
    public static long convertToLogTimeMs(long global, long steadyMs) {
        return steadyMs == 0 ? 0 : steadyMs - GlobalRecord.STEADY_OFFSET_MS.get(global);
    }

    /** Returns the log time of the next timer, order expiry or funding, at the present offsets. */
    public static long getNextDeadlineMs(ExchangeState state) {
        long scheduledMs = Math.min(state.openOrders.getNextExpiryMs(), state.markets.getNextFundingTimeMs());
        return Math.min(
                subtractOffset(state.timers.getNextDeadlineMs(), GlobalRecord.STEADY_OFFSET_MS.get(state.global)),
                subtractOffset(scheduledMs, GlobalRecord.EARLIEST_OFFSET_MS.get(state.global)));
    }

    private static long subtractOffset(long deadlineMs, long offsetMs) {
        return deadlineMs >= Engine.NO_DEADLINE + Math.min(0, offsetMs) ? Engine.NO_DEADLINE : deadlineMs - offsetMs;
    }
}
