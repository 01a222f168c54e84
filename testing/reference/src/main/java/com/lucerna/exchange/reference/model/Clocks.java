package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.ClockInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OutageInputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.List;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Moves log time, the bounds of the true time, steady time and service time. */
final class Clocks {
    private final ExchangeState state;
    private long lastClientInputTimeMs;
    private boolean areGatewaysLost;
    /** The steady time at which the outage began that the last batch reported, or 0. */
    private long outageStartMs;
    /** The start of an outage that the present batch would continue. */
    private long continuedStartMs;
    /** Whether the last batch ran under rules version 4. */
    private boolean hasPreviousBatch;

    Clocks(ExchangeState state) {
        this.state = state;
    }

    void advanceClocks(long timeMs, List<EncodedMessage> inputs) {
        long nowMs = Math.max(state.nowMs, timeMs);
        long earliestMs = nowMs;
        long latestMs = nowMs;
        long loggedSteadyMs = 0;
        int clockIndex = 0;
        if (decodeInput(inputs, 0) instanceof SteadyTimeInputDecoder input) {
            loggedSteadyMs = input.steadyTimeMs();
            clockIndex = 1;
        }
        if (decodeInput(inputs, clockIndex) instanceof ClockInputDecoder input
                && Arithmetic.isInRange(input.earliestOffsetMs(), 1 - nowMs, input.latestOffsetMs())
                && input.latestOffsetMs() <= 1L << 42) {
            earliestMs += input.earliestOffsetMs();
            latestMs += input.latestOffsetMs();
        }
        if (state.openOrders.values().stream().anyMatch(order -> order.isExpired(state.earliestMs))) {
            earliestMs = Math.max(earliestMs, state.earliestMs);
            latestMs = Math.max(latestMs, state.earliestMs);
        }

        long stepMs = 0;
        long elapsedMs = Math.abs(latestMs - Math.clamp(latestMs, state.earliestMs, state.latestMs));
        if (state.hasRules(RulesVersion.V5)) {
            elapsedMs = Arithmetic.isInRange(loggedSteadyMs, 1, 1L << 52)
                    ? Math.max(loggedSteadyMs, state.steadyMs) - state.steadyMs
                    : nowMs - state.nowMs;
            if (latestMs > state.latestMs + elapsedMs + 500) {
                stepMs = latestMs - state.latestMs - elapsedMs;
                state.requestOffsetMs += stepMs;
                outageStartMs -= outageStartMs == 0 ? 0 : stepMs;
                shiftPriceTimes(-stepMs);
            }
        } else if (state.hasRules(RulesVersion.V4)) {
            boolean isUndone = state.unconfirmedStep.updateStep(earliestMs, latestMs);
            if (latestMs < state.earliestMs) {
                elapsedMs = elapsedMs < 5_000 ? 0 : elapsedMs;
            } else if (isUndone) {
                elapsedMs = latestMs - state.earliestMs;
            }
        }
        long steadyMs = state.steadyMs + elapsedMs;
        if (state.hasRules(RulesVersion.V3)) {
            boolean hasClients = state.sessions.stream().anyMatch(session -> session.isConnected);
            state.outageMs += nowMs - state.nowMs - (hasClients ? Math.min(elapsedMs, 1_000) : 0);
            if (state.nowMs > 0 && elapsedMs + stepMs >= 5_000) {
                state.graceEndTimeMs = steadyMs + 30_000;
            }
        }
        if (state.rulesVersion != RulesVersion.V4) {
            lastClientInputTimeMs = 0;
            areGatewaysLost = false;
        } else if (lastClientInputTimeMs == 0) {
            lastClientInputTimeMs = steadyMs;
        }
        if (outageStartMs != 0 && steadyMs - outageStartMs >= 5_000) {
            state.graceEndTimeMs = steadyMs + 30_000;
        }
        continuedStartMs =
                Math.max(1, outageStartMs != 0 ? outageStartMs : hasPreviousBatch ? state.steadyMs - stepMs : steadyMs);
        outageStartMs = 0;
        hasPreviousBatch = state.hasRules(RulesVersion.V4);
        extendGraceIfGatewaysAreLost(steadyMs);
        if (state.hasRules(RulesVersion.V5) && state.graceEndTimeMs == steadyMs + 30_000) {
            state.markets.values().stream()
                    .filter(market -> market.mode == MarketMode.OPEN)
                    .forEach(market -> market.outageEndTimeMs = steadyMs);
        }
        boolean endsGrace = state.steadyMs < state.graceEndTimeMs && state.graceEndTimeMs <= steadyMs;
        state.isScanRequested |= endsGrace;
        state.retryRound += endsGrace && state.hasRules(RulesVersion.V5) ? 1 : 0;
        state.nowMs = nowMs;
        state.earliestMs = earliestMs;
        state.latestMs = latestMs;
        state.steadyMs = steadyMs;
    }

    private @Nullable MessageDecoderFlyweight decodeInput(List<EncodedMessage> inputs, int index) {
        return index < inputs.size() ? MessageValidator.decodeWellFormed(inputs.get(index), state.rulesVersion) : null;
    }

    /** Must follow each change of the rules version. */
    void applyRulesVersion() {
        if (state.hasRules(RulesVersion.V5)) {
            state.unconfirmedStep.endStep(/* isUndone= */ true);
        } else {
            state.requestOffsetMs = 0;
        }
    }

    /** Must follow each input. */
    void observeInput(@Nullable MessageDecoderFlyweight input) {
        if (input instanceof OutageInputDecoder outage && hasOpenInterest()) {
            outageStartMs = Math.clamp(state.steadyMs - outage.durationMs(), 1, continuedStartMs);
        }
        if (state.rulesVersion != RulesVersion.V4) {
            return;
        }
        if (input instanceof LoginInputDecoder || input instanceof RequestsInputDecoder) {
            lastClientInputTimeMs = state.steadyMs;
            areGatewaysLost = false;
        } else if (input instanceof ShardLostInputDecoder || input instanceof TimedShardLostInputDecoder) {
            areGatewaysLost |= state.sessions.stream().noneMatch(session -> session.isConnected) && hasOpenInterest();
            extendGraceIfGatewaysAreLost(state.steadyMs);
        }
    }

    private boolean hasOpenInterest() {
        return state.markets.values().stream().anyMatch(market -> state.computeOpenInterestLots(market) > 0);
    }

    private void extendGraceIfGatewaysAreLost(long steadyMs) {
        if (areGatewaysLost && steadyMs - lastClientInputTimeMs >= 5_000) {
            state.graceEndTimeMs = steadyMs + 30_000;
        }
    }

    /** Drops what rules version 3 does not keep. */
    void returnToVersion3() {
        state.unconfirmedStep.endStep(/* isUndone= */ false);
        state.sessions.forEach(session -> session.supersededTimeMs = 0);
        state.removalCursor = 0;
        outageStartMs = 0;
        hasPreviousBatch = false;
        lastClientInputTimeMs = 0;
        areGatewaysLost = false;
    }

    /** Makes every time the log time, and keeps the remaining time of timers and the age of prices. */
    void returnToVersion2() {
        long shiftMs = state.nowMs - state.steadyMs;
        state.timerDeadlinesMs.replaceAll((_, deadlineMs) -> deadlineMs + shiftMs);
        shiftPriceTimes(shiftMs);
        state.earliestMs = state.nowMs;
        state.latestMs = state.nowMs;
        state.steadyMs = state.nowMs;
        state.graceEndTimeMs = 0;
    }

    private void shiftPriceTimes(long shiftMs) {
        for (Market market : state.markets.values()) {
            market.indexTimeMs += market.indexTimeMs == 0 ? 0 : shiftMs;
            market.markSourceTimeMs += market.markSourceTimeMs == 0 ? 0 : shiftMs;
            market.outageEndTimeMs += market.outageEndTimeMs == 0 ? 0 : shiftMs;
            market.lastSampleSecond = shiftMs == 0 ? market.lastSampleSecond : 0;
            market.sources.replaceAll(
                    (keyId, source) -> new Market.Source(keyId, source.priceTicks(), source.timeMs() + shiftMs));
        }
    }
}
