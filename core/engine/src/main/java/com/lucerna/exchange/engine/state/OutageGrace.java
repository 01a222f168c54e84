package com.lucerna.exchange.engine.state;

/** Gives traders time to add margin after an outage, during which prices moved and they could not act. */
public final class OutageGrace {
    /** A working cluster logs a batch at least twice a second. */
    private static final long MIN_OUTAGE_MS = 5_000;

    private static final long GRACE_MS = 30_000;

    private OutageGrace() {}

    /** Starts or ends the grace period for a batch at {@code steadyMs}, before the state takes that time. */
    static void updateGrace(ExchangeState state, long steadyMs, long elapsedMs) {
        if (elapsedMs >= MIN_OUTAGE_MS && state.getNowMs() > 0) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, steadyMs + GRACE_MS);
        } else if (isActive(state) && steadyMs >= GlobalRecord.GRACE_END_TIME_MS.get(state.global)) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, 0);
            state.requestRiskScan();
        }
    }

    public static boolean isActive(ExchangeState state) {
        return GlobalRecord.GRACE_END_TIME_MS.get(state.global) != 0;
    }
}
