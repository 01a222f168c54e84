package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Rules version 4 cancels the remainder of a stop, so it defers one that would fill in part, until a deadline. */
final class LegacyTriggerDeferral {
    private static final long PARTIAL_FILL_DEFERRAL_MS = 5_000;

    private final ExchangeState state;
    private final MarginCalculator margin;
    private final MatchSimulator simulator;

    LegacyTriggerDeferral(ExchangeState state, MarginCalculator margin, MatchSimulator simulator) {
        this.state = state;
        this.margin = margin;
        this.simulator = simulator;
    }

    /** Returns whether a due order whose entry checks gave {@code entryCode} is deferred. Its first deferral sets its deadline. */
    boolean claimDeferral(long order, OrderRequest request, Market market, ResultCode entryCode) {
        long account = state.openOrders.getAccount(order);
        boolean isUnfilledFillOrKill = entryCode == ResultCode.FILL_OR_KILL_UNFILLED;
        if (!state.getRules().defersTriggersForCollateral()
                || (entryCode != ResultCode.OK && !isUnfilledFillOrKill)
                || !margin.hasNonLivePosition(account)) {
            return false;
        }
        long nowMs = state.getSteadyMs();
        long extension = state.knownOrders.getExtension(order);
        long storedDeadlineMs = OrderExtensionRecord.DEFERRAL_DEADLINE_MS.get(extension);
        long deadlineMs = storedDeadlineMs != 0 ? storedDeadlineMs : nowMs + PARTIAL_FILL_DEFERRAL_MS;
        boolean defersPartialFill = isUnfilledFillOrKill
                || (nowMs - MarketRecord.RESUME_TIME_MS.get(market.record) < PARTIAL_FILL_DEFERRAL_MS
                        && nowMs < deadlineMs
                        && margin.meetsMaintenanceMargin(account));
        boolean isDeferred = simulator.wouldFailFillCheck(
                request, state.openOrders.getPosition(order), market, defersPartialFill ? request.lots : 0);
        if (isDeferred) {
            state.knownOrders.setDeferralDeadline(extension, deadlineMs);
        }
        return isDeferred;
    }

    /** Returns whether a retried order stays deferred, because only a later retry can clear its deadline. */
    boolean renewDeferral(long order, Market market) {
        if (!state.openOrders.untriggered.isTriggerReached(order, market)) {
            state.knownOrders.setDeferralDeadline(state.knownOrders.getExtension(order), 0);
            return false;
        }
        return !market.isLive(state.getSteadyMs());
    }
}
