package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The session of one (key, slot). */
final class Session {
    /** A result, with the input position and time of the batch that executed its command. */
    record StoredResult(long position, long timeMs, Outcome outcome) {}

    final int id;
    final ExchangeState.Key key;
    final int slot;
    final NavigableMap<Long, StoredResult> results = new TreeMap<>();

    int connectionId;
    int shardId;
    long connectionNumber;
    long loginId;
    long supersededTimeMs;
    long supersededOrderId;
    long disconnectTimeMs;
    long lastSequence;
    long confirmedSequence;
    boolean isConnected;
    boolean cancelsOnDisconnect;
    boolean hasSessionScope;
    boolean sparesStops;

    Session(int id, ExchangeState.Key key, int slot) {
        this.id = id;
        this.key = key;
        this.slot = slot;
    }

    /** Returns the {@link Order#sessionId} of a new order. */
    int getOwnerId(TriggerKind triggerKind) {
        return hasSessionScope && (triggerKind == TriggerKind.NONE || !sparesStops) ? id : 0;
    }

    /** Returns whether cancel-on-disconnect would cancel {@code order}, which the key's account holds. */
    boolean coversOrder(Order order) {
        return hasSessionScope ? order.sessionId == id : order.triggerKind == TriggerKind.NONE || !sparesStops;
    }

    /** Returns whether this session's gateway has been silent for the grace period, and {@code order} must therefore not trade. */
    boolean suspendsOrder(ExchangeState state, Order order) {
        var silence = state.silentGateways;
        int gatewayIndex = shardId / 16;
        return silence != null
                && gatewayIndex < 256
                && (silence.gatewayMask(gatewayIndex / 8) & (1 << (gatewayIndex % 8))) != 0
                && isConnected
                && cancelsOnDisconnect
                && key.account().equals(order.account.getHolder())
                && (order.triggerKind == TriggerKind.NONE || !order.isReduceOnly)
                && coversOrder(order);
    }

    /** Runs cancel-on-disconnect for the orders up to {@code lastOrderId}. */
    void cancelOrders(long lastOrderId) {
        key.account()
                .findHeldOrders()
                .forEach(order -> order.account.hasMassCancel |= hasSessionScope && order.sessionId == id);
        for (Order order : key.account()
                .findHeldOrders()
                .filter(held -> held.id <= lastOrderId)
                .toList()) {
            if (hasSessionScope) {
                order.isInvalidatedBySession |= coversOrder(order);
            } else if (!order.isVoided && coversOrder(order)) {
                order.account
                        .getPosition(order.market)
                        .sparedOrderIds
                        .merge(order.side, sparesStops ? lastOrderId : 0, Math::max);
                UnconfirmedStep.voidOrder(order, OrderReason.DISCONNECT);
                order.account.hasMassCancel = true;
            }
        }
    }
}
