package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A forward step of the clocks, and the timers that it concerns, until it is undone or confirmed. */
final class UnconfirmedStep {
    private final ExchangeState state;
    private final Set<ExchangeState.TimerId> armedTimers = new HashSet<>();
    private final Set<ExchangeState.TimerId> postponedTimers = new HashSet<>();
    /** By account id, the reason of the last timer that suspended its orders in all markets. */
    private final Map<Integer, OrderReason> accountReasons = new HashMap<>();
    /** The orders that such a timer suspended. */
    private final Set<Order> accountOrders = new HashSet<>();

    private long firstOrderId;
    long stepMs;

    UnconfirmedStep(ExchangeState state) {
        this.state = state;
    }

    /** Takes the bounds of a batch before the state does, and returns whether they undo a step. */
    boolean updateStep(long earliestMs, long latestMs) {
        long widthMs = latestMs - earliestMs;
        boolean canBegin = stepMs == 0 && state.earliestMs == state.latestMs;
        boolean isUndone = false;
        Set<ExchangeState.TimerId> laterTimers = widthMs < stepMs ? Set.copyOf(armedTimers) : Set.of();
        if (stepMs > 0 && latestMs < state.latestMs - stepMs / 4) {
            isUndone = true;
            endStep(isUndone);
        } else if (stepMs > 0 && Math.abs(widthMs - stepMs) > stepMs / 4) {
            long riseMs = earliestMs - state.earliestMs;
            isUndone = riseMs >= 0 && (widthMs > stepMs || riseMs < state.latestMs - latestMs);
            endStep(isUndone);
        }
        if ((canBegin || isUndone) && earliestMs >= state.earliestMs && widthMs > 0) {
            stepMs = widthMs;
            firstOrderId = state.lastOrderId + 1;
            armedTimers.addAll(laterTimers);
            state.timerDeadlinesMs.replaceAll(
                    (id, deadlineMs) -> deadlineMs + (laterTimers.contains(id) ? widthMs : 0));
        }
        return isUndone;
    }

    void endStep(boolean isUndone) {
        if (isUndone) {
            state.timerDeadlinesMs.replaceAll((id, deadlineMs) -> deadlineMs + (precedesStep(id) ? stepMs : 0));
        } else {
            postponedTimers.forEach(state.timerDeadlinesMs::remove);
        }
        if (!isUndone) {
            accountOrders.forEach(
                    order -> voidOrder(order, Objects.requireNonNull(accountReasons.get(order.account.id))));
            state.openOrders.values().stream()
                    .filter(order -> order.isSuspended)
                    .forEach(order -> voidOrder(order, OrderReason.DEAD_MAN_SWITCH));
        }
        state.openOrders.values().forEach(order -> order.isSuspended = false);
        accountReasons.clear();
        accountOrders.clear();
        armedTimers.clear();
        postponedTimers.clear();
        stepMs = 0;
    }

    static void voidOrder(Order order, OrderReason reason) {
        if (order.isOpen() && !order.isVoided) {
            order.isVoided = true;
            order.account.getPosition(order.market).voidReasons.put(order.side, reason);
        }
    }

    void backdateTimer(ExchangeState.TimerId timerId) {
        state.timerDeadlinesMs.computeIfPresent(timerId, (_, deadlineMs) -> deadlineMs - stepMs);
        armedTimers.remove(timerId);
    }

    void recordArming(ExchangeState.TimerId timerId) {
        if (stepMs > 0) {
            armedTimers.add(timerId);
            postponedTimers.remove(timerId);
        }
    }

    /** If the step counted toward a due timer, suspends its orders and postpones it. */
    void suspendOrders(ExchangeState.TimerId timerId) {
        if (stepMs > 0 && precedesStep(timerId) && state.lastOrderId - firstOrderId + 2 < 1 << 28) {
            postponedTimers.add(timerId);
            state.timerDeadlinesMs.merge(timerId, stepMs, Long::sum);
            Account account = timerId.isDisconnect()
                    ? state.sessions.get(timerId.ownerId() - 1).key.account()
                    : state.getAccount(timerId.ownerId());
            if (timerId.marketId() == 0) {
                accountReasons.put(
                        account.id, timerId.isDisconnect() ? OrderReason.DISCONNECT : OrderReason.DEAD_MAN_SWITCH);
                accountOrders.addAll(account.openOrders.values());
            }
            for (Order order : account.openOrders.values()) {
                order.isSuspended |= timerId.marketId() == 0 || timerId.marketId() == order.market.id;
            }
        }
    }

    private boolean precedesStep(ExchangeState.TimerId timerId) {
        return !armedTimers.contains(timerId) && !postponedTimers.contains(timerId);
    }
}
