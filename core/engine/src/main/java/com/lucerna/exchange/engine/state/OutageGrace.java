package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;

/** Gives traders time to add margin after an outage, during which prices moved and they could not act. */
public final class OutageGrace {
    /** A working cluster logs a batch at least twice a second. */
    private static final long MIN_OUTAGE_MS = 5_000;

    private static final long GRACE_MS = 30_000;

    private OutageGrace() {}

    /** Starts or ends the grace period for a batch at {@code timeMs}, before the state takes that time. */
    public static void updateGrace(ExchangeState state, long timeMs) {
        if (timeMs - state.getNowMs() >= MIN_OUTAGE_MS && state.getNowMs() > 0 && state.hasRules(RulesVersion.V3)) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, timeMs + GRACE_MS);
        } else if (isActive(state) && timeMs >= GlobalRecord.GRACE_END_TIME_MS.get(state.global)) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, 0);
            state.requestRiskScan();
        }
    }

    public static boolean isActive(ExchangeState state) {
        return GlobalRecord.GRACE_END_TIME_MS.get(state.global) != 0;
    }
}
