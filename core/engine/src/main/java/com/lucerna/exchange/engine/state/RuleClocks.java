package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;

/**
 * The times on which the rules run. Log time only stamps events. The earliest and the latest time bound the wall time,
 * and decide absolute deadlines. The other times measure durations. Each getter takes the address of the
 * {@link GlobalRecord}, and returns the log time before rules version 3.
 */
public final class RuleClocks {
    /** A working leader appends a batch at least twice in this time. */
    private static final long MAX_SERVED_GAP_MS = 1_000;

    private static final long MAX_OFFSET_MS = 1L << 42;

    private static final long MAX_STEADY_TIME_MS = 1L << 52;

    /** The wall times of two leaders can differ by this much. */
    private static final long MAX_SKEW_MS = 500;

    private RuleClocks() {}

    /**
     * Moves all times to those of a batch. Invalid offsets count as 0. The global record must be writable.
     *
     * @param loggedSteadyMs the batch's steady time, or 0 if it has none
     */
    public static void advanceClocks(
            ExchangeState state, long batchTimeMs, long loggedSteadyMs, long earliestOffsetMs, long latestOffsetMs) {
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

            long elapsedMs;
            long stepMs = 0;
            if (state.getRules().logsSteadyTime()) {
                boolean isLogged = 0 < loggedSteadyMs && loggedSteadyMs <= MAX_STEADY_TIME_MS;
                elapsedMs = isLogged ? Math.max(0, loggedSteadyMs - getSteadyMs(global)) : nowMs - state.getNowMs();
                long excessMs = latestMs - getLatestMs(global) - elapsedMs;
                // A forward step may be a pause that steady time missed, so it counts wherever that destroys nothing.
                stepMs = excessMs > MAX_SKEW_MS ? excessMs : 0;
                GlobalRecord.REQUEST_OFFSET_MS.add(global, stepMs);
                state.markets.shiftPriceTimes(-stepMs);
                if (GlobalRecord.SERVED_TIME_MS.get(global) != 0) {
                    GlobalRecord.SERVED_TIME_MS.add(global, -stepMs);
                }
            } else {
                elapsedMs = state.unconfirmedStep.advanceBounds(earliestMs, latestMs);
            }
            long steadyMs = getSteadyMs(global) + elapsedMs;
            OutageGrace.updateGrace(state, steadyMs, elapsedMs + stepMs);
            OutagePrices.expireReports(state, steadyMs);
            long servedMs = state.sessions.hasConnectedSession() ? Math.min(elapsedMs, MAX_SERVED_GAP_MS) : 0;
            GlobalRecord.OUTAGE_MS.add(global, nowMs - state.getNowMs() - servedMs);
            GlobalRecord.EARLIEST_OFFSET_MS.set(global, earliestMs - nowMs);
            GlobalRecord.LATEST_OFFSET_MS.set(global, latestMs - nowMs);
            GlobalRecord.STEADY_OFFSET_MS.set(global, steadyMs - nowMs);
        }
        GlobalRecord.TIME_MS.set(global, nowMs);
    }

    /** Returns a time that has certainly passed. Funding and the removal of expired orders wait for it. */
    public static long getEarliestMs(long global) {
        return GlobalRecord.TIME_MS.get(global) + GlobalRecord.EARLIEST_OFFSET_MS.get(global);
    }

    /** Returns the latest time that may have come. No order trades and no request executes past its expiry by it. */
    public static long getLatestMs(long global) {
        return GlobalRecord.TIME_MS.get(global) + GlobalRecord.LATEST_OFFSET_MS.get(global);
    }

    /** Returns whether an order that has expired by the latest time may trade again, and so must not be removed. */
    public static boolean withholdsOrders(ExchangeState state) {
        return state.getRules().logsSteadyTime()
                ? getEarliestMs(state.global) < getLatestMs(state.global)
                : state.unconfirmedStep.isActive();
    }

    /** Returns the time by which an order must have expired for matching to remove it. */
    public static long getConfirmedMs(ExchangeState state) {
        long global = state.global;
        return state.getRules().logsSteadyTime()
                ? getEarliestMs(global)
                : Math.max(getEarliestMs(global), getLatestMs(global) - LegacyClockStep.getStepMs(global));
    }

    /**
     * Returns the time that measures the lifetime of requests. It advances by the greater of the elapsed steady time and
     * the elapsed wall time, so a request outlives neither a backward step nor a pause that the monotonic clocks missed.
     */
    public static long getRequestMs(long global) {
        return getSteadyMs(global) + GlobalRecord.REQUEST_OFFSET_MS.get(global);
    }

    /** A positive {@code expiresAtMs} is a wall time, a negative one is a negated request time, and 0 never passes. */
    public static boolean isRequestExpired(ExchangeState state, long expiresAtMs) {
        if (expiresAtMs < 0 && state.getRules().logsSteadyTime()) {
            return -getRequestMs(state.global) < expiresAtMs;
        }
        return expiresAtMs != 0 && getLatestMs(state.global) > expiresAtMs;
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
