package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The dead-man switches and the disconnect timers. */
final class Timers {
    private static final int SLICE_SIZE = 32;
    private static final long MAX_TIMEOUT_MS = 86_400_000;

    private final ExchangeState state;
    private final OrderRegistry registry;
    private final Map<ExchangeState.TimerId, Boolean> sparesStopsByTimer = new HashMap<>();

    Timers(ExchangeState state, OrderRegistry registry) {
        this.state = state;
        this.registry = registry;
    }

    Outcome setDeadManSwitch(Account account, int marketId, long timeoutMs, boolean sparesStops) {
        state.selectMarkets(marketId);
        require(Arithmetic.isInRange(timeoutMs, 0, MAX_TIMEOUT_MS), ResultCode.INVALID_EXPIRY);
        var timerId = new ExchangeState.TimerId(false, account.id, marketId);
        if (timeoutMs > 0 && !state.timerDeadlinesMs.containsKey(timerId)) {
            require(state.hasRoomForPosition(), ResultCode.LIMIT_EXCEEDED);
            if (state.hasMemoryPressure && state.hasRules(RulesVersion.V5) && marketId != 0) {
                require(
                        account.findHeldOrders().anyMatch(order -> order.market.id == marketId),
                        ResultCode.LIMIT_EXCEEDED);
            }
        }
        state.timerDeadlinesMs.remove(timerId);
        state.unconfirmedStep.recordArming(timerId);
        sparesStopsByTimer.put(timerId, sparesStops);
        if (timeoutMs > 0) {
            state.timerDeadlinesMs.put(timerId, state.steadyMs + timeoutMs);
        }
        return Outcome.createFromCode(ResultCode.OK, timeoutMs == 0 ? 0 : state.latestMs + timeoutMs);
    }

    /** Returns the timers that are due, in firing order. */
    List<ExchangeState.TimerId> findDueTimers() {
        return state.timerDeadlinesMs.entrySet().stream()
                .filter(timer -> timer.getValue() <= state.steadyMs)
                .sorted(Map.Entry.<ExchangeState.TimerId, Long>comparingByValue()
                        .thenComparing(timer -> timer.getKey().isDisconnect())
                        .thenComparingInt(timer -> timer.getKey().ownerId())
                        .thenComparingInt(timer -> timer.getKey().marketId()))
                .map(Map.Entry::getKey)
                .toList();
    }

    void fireTimers() {
        findDueTimers().forEach(state.unconfirmedStep::suspendOrders);
        for (ExchangeState.TimerId timerId : findDueTimers().stream()
                .limit(state.hasRules(RulesVersion.V4) ? Long.MAX_VALUE : SLICE_SIZE)
                .toList()) {
            state.timerDeadlinesMs.remove(timerId);
            if (timerId.isDisconnect()) {
                state.sessions.get(timerId.ownerId() - 1).cancelOrders(state.lastOrderId);
            } else {
                registry.voidOrders(
                        state.getAccount(timerId.ownerId()),
                        timerId.marketId(),
                        SideFilter.BOTH,
                        OrderReason.DEAD_MAN_SWITCH,
                        sparesStopsByTimer.getOrDefault(timerId, false));
            }
        }
    }

    boolean hasSparingSwitches() {
        return state.timerDeadlinesMs.keySet().stream().anyMatch(id -> sparesStopsByTimer.getOrDefault(id, false));
    }
}
