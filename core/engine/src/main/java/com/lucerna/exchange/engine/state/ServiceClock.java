package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;

/**
 * Log time less the time in which no client could send a request. The retention of client order ids runs on it, so that
 * a retry after an outage is still recognized. Before rules version 3 it is the log time.
 */
public final class ServiceClock {
    /** A working leader appends a batch at least twice in this time. */
    private static final long MAX_SERVED_GAP_MS = 1_000;

    private ServiceClock() {}

    /** Moves the log time to {@code timeMs} if that is later. The global record must be writable. */
    public static void advanceTime(ExchangeState state, long timeMs) {
        if (timeMs <= state.getNowMs()) {
            return;
        }
        if (state.hasRules(RulesVersion.V3)) {
            long gapMs = timeMs - state.getNowMs();
            long servedMs = state.sessions.hasConnectedSession() ? Math.min(gapMs, MAX_SERVED_GAP_MS) : 0;
            GlobalRecord.OUTAGE_MS.add(state.global, gapMs - servedMs);
        }
        GlobalRecord.TIME_MS.set(state.global, timeMs);
    }

    static long getServiceTimeMs(long global) {
        return GlobalRecord.TIME_MS.get(global) - GlobalRecord.OUTAGE_MS.get(global);
    }
}
