package com.lucerna.exchange.engine.state;

/** Gives traders time to add margin after an outage, during which prices moved and they could not act. */
public final class OutageGrace {
    /** A working cluster logs a batch at least twice a second. */
    static final long MIN_OUTAGE_MS = 5_000;

    static final long GRACE_MS = 30_000;

    private OutageGrace() {}

    /** Starts or ends the grace period for a batch at {@code steadyMs}, before the state takes that time. */
    static void updateGrace(ExchangeState state, long steadyMs, long elapsedMs) {
        boolean areGatewaysLost = LegacyGatewayLoss.beginBatch(state, steadyMs);
        long servedTimeMs = GlobalRecord.SERVED_TIME_MS.get(state.global);
        long outageMs = servedTimeMs == 0 ? elapsedMs : steadyMs - servedTimeMs;
        if ((outageMs >= MIN_OUTAGE_MS && state.getNowMs() > 0) || areGatewaysLost) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, steadyMs + GRACE_MS);
        } else if (isActive(state) && steadyMs >= GlobalRecord.GRACE_END_TIME_MS.get(state.global)) {
            GlobalRecord.GRACE_END_TIME_MS.set(state.global, 0);
            state.requestRiskScan(ScanLevels.AT_RISK);
        }
    }

    /** Counts the present batch as one in which clients are served, and returns the previous time of that. */
    public static long recordService(ExchangeState state) {
        long previousTimeMs = GlobalRecord.SERVED_TIME_MS.get(state.global);
        if (state.getRules().detectsServiceOutages()) {
            GlobalRecord.SERVED_TIME_MS.set(state.global, state.getSteadyMs());
        }
        return previousTimeMs == 0 ? state.getSteadyMs() : previousTimeMs;
    }

    /**
     * Undoes {@link #recordService}, which returned {@code previousTimeMs}, because the leader reports an outage. A new
     * exchange has one until its gateways start, so it counts only if positions exist.
     */
    public static void recordOutage(ExchangeState state, long previousTimeMs, int durationMs) {
        if (hasOpenInterest(state)) {
            long startTimeMs = Math.max(1, Math.min(previousTimeMs, state.getSteadyMs() - durationMs));
            GlobalRecord.SERVED_TIME_MS.set(state.global, startTimeMs);
        }
    }

    static boolean hasOpenInterest(ExchangeState state) {
        for (Market market : state.markets.getListedMarkets()) {
            if (MarketRecord.OPEN_INTEREST_LOTS.get(market.record) > 0) {
                return true;
            }
        }
        return false;
    }

    public static boolean isActive(ExchangeState state) {
        return GlobalRecord.GRACE_END_TIME_MS.get(state.global) != 0;
    }
}
