package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.HashSet;
import java.util.Set;

/** A forward step of the clocks, and the dead-man timers that it concerns, until it is undone or confirmed. */
final class UnconfirmedStep {
    private final ExchangeState state;
    private final Set<ExchangeState.TimerId> armedTimers = new HashSet<>();
    private final Set<ExchangeState.TimerId> postponedTimers = new HashSet<>();
    private long firstOrderId;
    long stepMs;

    UnconfirmedStep(ExchangeState state) {
        this.state = state;
    }

    /** Takes the bounds of a batch before the state does, and returns whether they undo a step. */
    boolean updateStep(long earliestMs, long latestMs) {
        long widthMs = latestMs - earliestMs;
        if (stepMs == 0 && state.earliestMs == state.latestMs && earliestMs >= state.earliestMs) {
            stepMs = widthMs;
            firstOrderId = state.lastOrderId + 1;
        } else if (stepMs > 0 && Math.abs(widthMs - stepMs) > stepMs / 4) {
            boolean isUndone = widthMs == 0 && latestMs < state.latestMs - stepMs / 4;
            endStep(isUndone);
            return isUndone;
        }
        return false;
    }

    void endStep(boolean isUndone) {
        if (isUndone) {
            state.timerDeadlinesMs.replaceAll((id, deadlineMs) -> deadlineMs + (precedesStep(id) ? stepMs : 0));
        } else {
            postponedTimers.forEach(state.timerDeadlinesMs::remove);
        }
        for (Order order : state.openOrders.values()) {
            if (order.isSuspended && !order.isVoided && !isUndone) {
                order.isVoided = true;
                order.account.getPosition(order.market).voidReasons.put(order.side, OrderReason.DEAD_MAN_SWITCH);
            }
            order.isSuspended = false;
        }
        armedTimers.clear();
        postponedTimers.clear();
        stepMs = 0;
    }

    void recordArming(ExchangeState.TimerId timerId) {
        if (stepMs > 0) {
            armedTimers.add(timerId);
            postponedTimers.remove(timerId);
        }
    }

    /** If the step counted toward a due timer, suspends its orders and postpones it. */
    void suspendOrders(ExchangeState.TimerId timerId) {
        if (stepMs > 0 && precedesStep(timerId) && state.lastOrderId - firstOrderId + 2 < 1 << 29) {
            postponedTimers.add(timerId);
            state.timerDeadlinesMs.merge(timerId, stepMs, Long::sum);
            for (Order order : state.getAccount(timerId.ownerId()).openOrders.values()) {
                order.isSuspended |= timerId.marketId() == 0 || timerId.marketId() == order.market.id;
            }
        }
    }

    private boolean precedesStep(ExchangeState.TimerId timerId) {
        return !timerId.isDisconnect() && !armedTimers.contains(timerId) && !postponedTimers.contains(timerId);
    }
}
