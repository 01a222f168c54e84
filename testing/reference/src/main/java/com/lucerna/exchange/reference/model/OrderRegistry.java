package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Registers, voids, trims, closes and forgets orders. */
final class OrderRegistry {
    private static final int MAX_CLOSED_ORDERS = 1 << 20;
    private static final int MAX_KNOWN_ORDERS = (1 << 28) + MAX_CLOSED_ORDERS;

    private static final int INPUT_BYTES_PER_FORGOTTEN_ORDER = 16;
    private static final long CLOSED_ORDER_RETENTION_MS = 10_000;
    private static final long CLOSED_WEB_ORDER_RETENTION_MS = 600_000;
    private static final int FORGET_SLICE_SIZE = 1024;
    private static final int BASE_REMOVAL_COUNT = 16;
    private static final int INPUT_BYTES_PER_REMOVAL = 64;

    private final ExchangeState state;
    private final EventWriter events;

    /** The positions that await trimming, by (account id, market id). */
    private final NavigableMap<Long, Map.Entry<Account, Market>> pendingTrims = new TreeMap<>();

    OrderRegistry(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
    }

    void registerOrder(Order order) {
        order.id = ++state.lastOrderId;
        order.account.scanLevel = Math.min(order.account.scanLevel, ScanLevels.ALL_ACTIVE);
        order.createTimeMs = state.nowMs;
        order.account.getPosition(order.market);
        state.openOrders.put(order.id, order);
        order.account.openOrders.put(order.id, order);
        if (!order.clientOrderId.isEmpty()) {
            order.account.ordersByClientId.put(order.clientOrderId, order);
        }
    }

    /** Closes an order that is not in the book, and emits its last event. */
    void closeOrder(Order order, OrderStatus status, OrderReason reason) {
        order.status = status;
        order.isVoided = false;
        order.closeTimeMs = state.nowMs - state.outageMs;
        state.openOrders.remove(order.id);
        order.account.openOrders.remove(order.id);
        order.account
                .getPosition(order.market)
                .sparedOrderIds
                .keySet()
                .removeIf(side -> order.account.openOrders.values().stream()
                        .noneMatch(
                                other -> other.isVoided && other.side == side && other.market.id == order.market.id));
        if (!order.clientOrderId.isEmpty()) {
            (order.isFromWebApi ? state.closedWebOrders : state.closedOrders).addLast(order);
            if (state.closedOrders.size() > MAX_CLOSED_ORDERS && !state.hasRules(RulesVersion.V3)) {
                forgetOldestOrder(state.closedOrders);
            }
        }
        events.emitOrderEvent(order, reason);
    }

    void removeOrder(Order order, OrderReason reason) {
        if (order.status == OrderStatus.OPEN) {
            order.market.getBook(order.side).remove(order);
            events.emitBookEvent(order, BookAction.REMOVE, order.priceTicks);
        }
        closeOrder(order, OrderStatus.CANCELLED, reason);
    }

    /** Returns why an open order can no longer trade, if it is voided, expired or suspended. */
    Optional<OrderReason> findLapseReason(Order order) {
        if (order.isVoided || order.isInvalidated()) {
            return Optional.of(order.getVisibleReason());
        }
        if (order.trimReason != null) {
            return Optional.of(order.trimReason);
        }
        if (order.isExpired(state.latestMs)) {
            return Optional.of(OrderReason.EXPIRED);
        }
        return order.isSuspended ? Optional.of(OrderReason.DEAD_MAN_SWITCH) : Optional.empty();
    }

    /** Voids the account's orders in {@code marketId} (0 for all), but not those of its isolated accounts. */
    int voidOrders(Account account, int marketId, SideFilter sides, OrderReason reason) {
        return voidOwnOrders(account, marketId, sides, reason, /* sparesStops= */ false);
    }

    /** Voids the orders of a holder and of its isolated accounts, and returns their number. */
    int voidOrders(Account holder, int marketId, SideFilter sides, OrderReason reason, boolean sparesStops) {
        return (int) holder.sumHeldAccounts(account -> voidOwnOrders(account, marketId, sides, reason, sparesStops));
    }

    private int voidOwnOrders(
            Account account, int marketId, SideFilter sides, OrderReason reason, boolean sparesStops) {
        List<Order> orders = account.openOrders.values().stream()
                .filter(order -> !sparesStops || order.triggerKind == TriggerKind.NONE)
                .filter(order -> !order.isVoided && (marketId == 0 || order.market.id == marketId))
                .filter(order -> sides == SideFilter.BOTH || (sides == SideFilter.BUY) == (order.side == Side.BUY))
                .toList();
        for (Order order : orders) {
            order.isVoided = true;
            account.hasMassCancel = true;
            account.getPosition(order.market)
                    .sparedOrderIds
                    .merge(order.side, sparesStops ? state.lastOrderId : 0, Math::max);
            account.getPosition(order.market).voidReasons.put(order.side, reason);
        }
        return orders.size();
    }

    void shrinkOrder(Order order, long quantityLots, OrderReason reason) {
        order.quantityLots = quantityLots;
        events.emitBookEvent(order, BookAction.REDUCE, order.priceTicks);
        events.emitOrderEvent(order, reason);
    }

    boolean isTrimmedFirst(Order order) {
        return state.hasRules(RulesVersion.V6)
                && (order.isInvalidated() || order.trimReason != null || order.isExpired(state.earliestMs));
    }

    /** Removes the holder's orders in a market if it has no position there, and all are cancelled. */
    void removeCancelledOrders(Account holder, int marketId) {
        List<Order> orders = holder.findHeldOrders()
                .filter(order -> order.market.id == marketId)
                .sorted(Comparator.comparing(order -> order.side))
                .toList();
        if (!state.hasRules(RulesVersion.V6)
                || orders.stream()
                        .anyMatch(order -> order.isActive() || order.account.getPosition(order.market).lots != 0)) {
            return;
        }
        for (Order order : orders.subList(0, Math.min(orders.size(), 32_768 - state.extraRemovalCount))) {
            state.extraRemovalCount++;
            removeOrder(order, order.getVisibleReason());
        }
    }

    /** Trims the position of the other party of a trade, or leaves that to a slice. */
    void trimCounterparty(Account account, Market market) {
        if (!state.isOutputBudgetSpent() || pendingTrims.size() == 1 << 26) {
            trimReduceOnlyOrders(account, market);
            return;
        }
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            Stream<Order> restingOrders =
                    account.findRestingOrders(market).filter(order -> order.isReduceOnly && order.side == side);
            for (Order order : Stream.concat(restingOrders, account.findTiedOrders(market, side))
                    .toList()) {
                pendingTrims.put(createTrimKey(account, market), Map.entry(account, market));
                if (account.getPosition(market).getReducibleLots(side) == 0) {
                    order.trimReason =
                            order.status == OrderStatus.OPEN ? OrderReason.REDUCE_ONLY : OrderReason.POSITION_CLOSED;
                }
            }
        }
    }

    private static long createTrimKey(Account account, Market market) {
        return 10_000L * account.id + market.id;
    }

    boolean hasPendingTrims() {
        return !pendingTrims.isEmpty();
    }

    void trimPendingPositions(int inputBytes) {
        state.outputCount = 0;
        int positionCount = 0;
        while (hasPendingTrims()
                && positionCount + state.outputCount < 256 + inputBytes / 8
                && !state.isOutputBudgetSpent()) {
            Map.Entry<Account, Market> position = pendingTrims.firstEntry().getValue();
            trimReduceOnlyOrders(position.getKey(), position.getValue());
            positionCount++;
        }
    }

    void trimReduceOnlyOrders(Account account, Market market) {
        pendingTrims.remove(createTrimKey(account, market));
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            account.findRestingOrders(market)
                    .filter(order -> order.isReduceOnly && order.side == side && isTrimmedFirst(order))
                    .toList()
                    .forEach(order -> removeOrder(order, findLapseReason(order).orElseThrow()));
            List<Order> orders = account.findRestingOrders(market)
                    .filter(order -> order.isReduceOnly && order.side == side)
                    .sorted(Market.getMatchingOrder(side).reversed())
                    .toList();
            long excessLots = orders.stream().mapToLong(Order::getRemainingLots).sum()
                    - account.getPosition(market).getReducibleLots(side);
            for (Order order : orders) {
                long remainingLots = order.getRemainingLots();
                if (excessLots >= remainingLots) {
                    removeOrder(order, OrderReason.REDUCE_ONLY);
                } else if (excessLots > 0) {
                    shrinkOrder(order, order.quantityLots - excessLots, OrderReason.REDUCE_ONLY);
                }
                excessLots -= remainingLots;
            }
        }
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            boolean isClosed = account.getPosition(market).getReducibleLots(side) == 0;
            account.findTiedOrders(market, side)
                    .filter(order -> !order.isVoided && (isClosed || order.trimReason != null))
                    .toList()
                    .forEach(order -> removeOrder(order, OrderReason.POSITION_CLOSED));
        }
    }

    /** Returns the expired, voided and invalidated orders, in removal order. */
    Stream<Order> findLapsedOrders() {
        Stream<Order> expiredOrders = state.openOrders.values().stream()
                .filter(order -> order.isExpired(state.earliestMs))
                .sorted(Comparator.comparingLong(order -> order.expireTimeMs));
        Stream<Order> voidedOrders = state.openOrders.values().stream()
                .filter(order -> order.isVoided && !order.isExpired(state.earliestMs))
                .sorted(Comparator.<Order>comparingInt(order -> order.account.id)
                        .thenComparingInt(order -> order.market.id)
                        .thenComparing(order -> order.side));
        Stream<Order> sessionOrders = state.openOrders.values().stream()
                .filter(order -> order.isInvalidatedBySession)
                .sorted(Comparator.comparingInt(order -> -order.sessionId));
        Stream<Order> quotes = state.openOrders.values().stream()
                .filter(order -> order.isInvalidatedByGroup)
                .sorted(Comparator.<Order>comparingInt(order -> order.account.id)
                        .thenComparingInt(order -> Objects.requireNonNull(order.quoteGroup).id)
                        .thenComparingLong(order -> order.invalidatingFillNumber));
        Stream<Order> cancelledOrders = Stream.concat(
                        voidedOrders,
                        Stream.concat(sessionOrders, quotes).sorted(Comparator.comparing(order -> order.side)))
                .sorted(Comparator.comparingInt(order -> state.hasRules(RulesVersion.V4)
                        ? Math.floorMod(order.market.id - state.removalCursor - 1, state.getMaxMarketId())
                        : 0));
        return Stream.concat(expiredOrders, cancelledOrders).distinct();
    }

    void removeLapsedOrders(int inputBytes) {
        for (Order order : findLapsedOrders()
                .limit(BASE_REMOVAL_COUNT + inputBytes / INPUT_BYTES_PER_REMOVAL)
                .toList()) {
            state.removalCursor = order.isExpired(state.earliestMs) ? state.removalCursor : order.market.id;
            removeOrder(order, findLapseReason(order).orElseThrow());
        }
        if (!state.hasRules(RulesVersion.V4)
                || state.openOrders.values().stream().allMatch(Order::isActive)) {
            state.removalCursor = 0;
        }
        for (Order order : findRestrictedStops()
                .limit(BASE_REMOVAL_COUNT + inputBytes / INPUT_BYTES_PER_REMOVAL)
                .toList()) {
            boolean hasLapsed = !order.isActive() || order.trimReason != null || order.isExpired(state.earliestMs);
            removeOrder(order, hasLapsed ? findLapseReason(order).orElseThrow() : OrderReason.RISK_CONTROL);
        }
    }

    /** Returns the resting stops that a trading state forbids to trade, in removal order. */
    Stream<Order> findRestrictedStops() {
        return state.openOrders.values().stream()
                .filter(order -> order.triggerKind != TriggerKind.NONE
                        && order.status == OrderStatus.OPEN
                        && state.hasRules(RulesVersion.V6)
                        && state.ownership.isRestricted(order))
                .sorted(Comparator.<Order>comparingInt(order -> state.ownership.getOwnerId(order.account.id))
                        .thenComparingInt(order -> order.account.getHolder().id)
                        .thenComparingInt(order -> order.keyId)
                        .thenComparing(order -> order.isReduceOnly));
    }

    boolean isFull() {
        return state.hasRules(RulesVersion.V3)
                && state.openOrders.size() + state.closedOrders.size() + state.closedWebOrders.size()
                        >= MAX_KNOWN_ORDERS;
    }

    boolean hasRoomForWebOrder(Account account) {
        long closedCount = account.ordersByClientId.values().stream()
                .filter(order -> order.isFromWebApi && !order.isOpen())
                .count();
        return closedCount < 10L * account.maxOpenOrders && (closedCount < 256 || hasFewWebRecords(false));
    }

    /** Closed web orders and rejections are counted separately. */
    private boolean hasFewWebRecords(boolean isRejection) {
        int reductionCount = 1 << 25;
        return state.closedWebOrders.size() < reductionCount
                || state.closedWebOrders.stream()
                                .filter(order -> (order.id == 0) == isRejection)
                                .count()
                        < reductionCount;
    }

    boolean hasRoomUnderPressure(Order order) {
        long closedCount = order.account.ordersByClientId.values().stream()
                .filter(other -> other.isUnderPressure && !other.isOpen())
                .count();
        Position position = order.account.positions.get(order.market.id);
        boolean canReduce = order.isReduceOnly && position != null && position.getReducibleLots(order.side) > 0;
        return closedCount < (canReduce ? 1_024 : 256);
    }

    boolean hasRoomForRejection(Account account) {
        return !isFull()
                && (account.rejectionsByTerms.size() < 256 || (!state.hasMemoryPressure && hasFewWebRecords(true)));
    }

    /** Keeps a rejected web order, which has no id, among the closed ones. */
    void retainRejection(Order order, ResultCode code) {
        order.closeTimeMs = state.nowMs - state.outageMs;
        state.closedWebOrders.addLast(order);
        order.account.rejectionsByTerms.put(order.listTerms(), code);
    }

    void forgetRejections() {
        state.closedWebOrders.removeIf(order -> order.id == 0);
        state.accounts.values().forEach(account -> account.rejectionsByTerms.clear());
    }

    void clearPressureAttributes() {
        Stream.concat(state.openOrders.values().stream(), state.closedWebOrders.stream())
                .forEach(order -> order.isUnderPressure = false);
    }

    /** Drops what rules version 4 does not keep. */
    void clearVersion5Fields() {
        state.sessions.forEach(session -> session.results.replaceAll((_, result) -> new Session.StoredResult(
                result.position(), result.timeMs(), result.outcome().withDetails(OrderReason.PLACED, Flag.NO))));
    }

    /** Drops what rules version 2 does not keep. */
    void clearLaterFields() {
        state.closedOrders.addAll(state.closedWebOrders);
        state.closedWebOrders.clear();
        Stream.concat(state.openOrders.values().stream(), state.closedOrders.stream())
                .forEach(order -> {
                    order.updateTimeMs = 0;
                    order.closeReason = OrderReason.PLACED;
                    order.requestedLots = 0;
                    order.isFromWebApi = false;
                    order.closeTimeMs += state.outageMs;
                });
        state.outageMs = 0;
        state.sessions.forEach(session -> session.results.replaceAll(
                (_, result) -> new Session.StoredResult(result.position(), 0, result.outcome())));
    }

    void forgetClosedOrders(int inputBytes) {
        forgetDueOrders(state.closedOrders, CLOSED_ORDER_RETENTION_MS, inputBytes);
        forgetDueOrders(state.closedWebOrders, CLOSED_WEB_ORDER_RETENTION_MS, inputBytes);
    }

    private void forgetDueOrders(Deque<Order> orders, long retentionMs, int inputBytes) {
        long dueCount = orders.stream()
                .takeWhile(order -> order.closeTimeMs + retentionMs <= state.nowMs - state.outageMs)
                .limit(FORGET_SLICE_SIZE
                        + (state.hasRules(RulesVersion.V3) ? inputBytes / INPUT_BYTES_PER_FORGOTTEN_ORDER : 0))
                .count();
        for (long index = 0; index < dueCount; index++) {
            forgetOldestOrder(orders);
        }
    }

    private static void forgetOldestOrder(Deque<Order> orders) {
        Order order = orders.removeFirst();
        if (order.id == 0) {
            order.account.rejectionsByTerms.remove(order.listTerms());
        } else {
            order.account.ordersByClientId.remove(order.clientOrderId);
        }
    }
}
