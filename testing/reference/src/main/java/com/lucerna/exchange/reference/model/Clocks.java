package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.ClockInputDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.List;

/** Moves log time, the bounds of the true time, steady time and service time. */
final class Clocks {
    private final ExchangeState state;

    Clocks(ExchangeState state) {
        this.state = state;
    }

    void advanceClocks(long timeMs, List<EncodedMessage> inputs) {
        long nowMs = Math.max(state.nowMs, timeMs);
        long earliestMs = nowMs;
        long latestMs = nowMs;
        if (!inputs.isEmpty()
                && MessageValidator.decodeWellFormed(inputs.getFirst(), state.rulesVersion)
                        instanceof ClockInputDecoder input
                && Arithmetic.isInRange(input.earliestOffsetMs(), 1 - nowMs, input.latestOffsetMs())
                && input.latestOffsetMs() <= 1L << 42) {
            earliestMs += input.earliestOffsetMs();
            latestMs += input.latestOffsetMs();
        }
        if (state.openOrders.values().stream().anyMatch(order -> order.isExpired(state.earliestMs))) {
            earliestMs = Math.max(earliestMs, state.earliestMs);
            latestMs = Math.max(latestMs, state.earliestMs);
        }

        long elapsedMs = Math.abs(latestMs - Math.clamp(latestMs, state.earliestMs, state.latestMs));
        long steadyMs = state.steadyMs + elapsedMs;
        if (state.hasRules(RulesVersion.V3)) {
            boolean hasClients = state.sessions.stream().anyMatch(session -> session.isConnected);
            state.outageMs += nowMs - state.nowMs - (hasClients ? Math.min(elapsedMs, 1_000) : 0);
            if (state.nowMs > 0 && elapsedMs >= 5_000) {
                state.graceEndTimeMs = steadyMs + 30_000;
            }
        }
        state.isScanRequested |= state.steadyMs < state.graceEndTimeMs && state.graceEndTimeMs <= steadyMs;
        state.nowMs = nowMs;
        state.earliestMs = earliestMs;
        state.latestMs = latestMs;
        state.steadyMs = steadyMs;
    }

    /** Makes every time the log time, and keeps the remaining time of timers and the age of prices. */
    void returnToVersion2() {
        long shiftMs = state.nowMs - state.steadyMs;
        state.timerDeadlinesMs.replaceAll((_, deadlineMs) -> deadlineMs + shiftMs);
        for (Market market : state.markets.values()) {
            market.indexTimeMs += market.indexTimeMs == 0 ? 0 : shiftMs;
            market.lastSampleSecond = shiftMs == 0 ? market.lastSampleSecond : 0;
            market.sources.replaceAll(
                    (keyId, source) -> new Market.Source(keyId, source.priceTicks(), source.timeMs() + shiftMs));
        }
        state.earliestMs = state.nowMs;
        state.latestMs = state.nowMs;
        state.steadyMs = state.nowMs;
        state.graceEndTimeMs = 0;
    }
}
