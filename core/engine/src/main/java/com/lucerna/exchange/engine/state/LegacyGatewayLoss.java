package com.lucerna.exchange.engine.state;

/** Rules version 4 also infers an outage from the loss of a shard that leaves no session connected. */
public final class LegacyGatewayLoss {
    private LegacyGatewayLoss() {}

    /** Returns whether a batch at {@code steadyMs} is in such an outage. Other rules clear what version 4 left. */
    static boolean beginBatch(ExchangeState state, long steadyMs) {
        if (!state.getRules().infersGatewayOutages()) {
            setClientInputTime(state, 0);
        } else if (GlobalRecord.LAST_CLIENT_INPUT_TIME_MS.get(state.global) == 0) {
            GlobalRecord.LAST_CLIENT_INPUT_TIME_MS.set(state.global, steadyMs);
        }
        return isOutage(state, steadyMs);
    }

    /** Must precede each login and each list of requests, which show that a gateway works. */
    public static void recordClientInput(ExchangeState state) {
        if (state.getRules().infersGatewayOutages()) {
            setClientInputTime(state, state.getSteadyMs());
        }
    }

    /** Must follow the loss of a shard. Each gateway reports one when it starts, so it counts only if positions exist. */
    public static void recordShardLoss(ExchangeState state) {
        if (state.getRules().infersGatewayOutages()
                && !state.sessions.hasConnectedSession()
                && OutageGrace.hasOpenInterest(state)) {
            GlobalRecord.ARE_GATEWAYS_LOST.set(state.global, 1);
            if (isOutage(state, state.getSteadyMs())) {
                GlobalRecord.GRACE_END_TIME_MS.set(state.global, state.getSteadyMs() + OutageGrace.GRACE_MS);
            }
        }
    }

    private static void setClientInputTime(ExchangeState state, long steadyMs) {
        GlobalRecord.LAST_CLIENT_INPUT_TIME_MS.set(state.global, steadyMs);
        GlobalRecord.ARE_GATEWAYS_LOST.set(state.global, 0);
    }

    private static boolean isOutage(ExchangeState state, long steadyMs) {
        return GlobalRecord.ARE_GATEWAYS_LOST.get(state.global) != 0
                && steadyMs - GlobalRecord.LAST_CLIENT_INPUT_TIME_MS.get(state.global) >= OutageGrace.MIN_OUTAGE_MS;
    }
}
