package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.webapi.call.Json;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import tools.jackson.databind.node.ObjectNode;

/**
 * Merges a burst of position changes into one {@code ACCOUNT_UPDATE}, and spaces those events. Of the events in one socket read,
 * CCXT's {@code watchPositions} returns only the first, so that one must have the latest state.
 */
final class AccountUpdates {
    /** Lets the other events of one command arrive. */
    private static final long BURST_DELAY_MS = 2;

    private static final long MIN_INTERVAL_MS = 50;
    private static final String REPEAT_REASON = "ADJUSTMENT";

    /** The account's cash after an event, and the event's reason and time. */
    record Balance(String reason, long cash, long isolatedCash, long change, long timeMs) {}

    private final String quoteAsset;
    private final ObjLongConsumer<ObjectNode> publisher;
    private final Map<Integer, ObjectNode> positionsByMarketId = new LinkedHashMap<>();

    /** Positions that were sent too soon after another event to start a socket read, and are therefore sent again. */
    private final Map<Integer, ObjectNode> repeatedPositionsByMarketId = new LinkedHashMap<>();

    private Balance latestBalance = new Balance("", 0, 0, 0, 0);
    private String pendingReason = "";
    private ObjLongConsumer<Runnable> scheduler = (action, _) -> action.run();
    private boolean isScheduled;

    /** Whether the last event is less than {@link #MIN_INTERVAL_MS} old. */
    private boolean hasRecentEvent;

    private long eventCount;

    /** {@code publisher} takes an event's fields and time. */
    AccountUpdates(String quoteAsset, ObjLongConsumer<ObjectNode> publisher) {
        this.quoteAsset = quoteAsset;
        this.publisher = publisher;
    }

    /** {@code taskScheduler} takes an action and its delay in milliseconds. */
    void setScheduler(ObjLongConsumer<Runnable> taskScheduler) {
        scheduler = taskScheduler;
    }

    /** The merged event has the reason {@code ORDER} if any of its changes has. */
    void addPosition(int marketId, ObjectNode position, Balance balance) {
        if (positionsByMarketId.isEmpty() || !pendingReason.equals("ORDER")) {
            pendingReason = balance.reason();
        }
        positionsByMarketId.put(marketId, position);
        latestBalance = balance;
        if (!isScheduled) {
            scheduleFlush(BURST_DELAY_MS);
        }
    }

    /** A change of cash with an amount is neither merged nor delayed. {@code positions} are those that it changed, by market id. */
    void publishBalance(Balance balance, Map<Integer, ObjectNode> positions) {
        flushPositions();
        latestBalance = new Balance(REPEAT_REASON, balance.cash(), balance.isolatedCash(), 0, balance.timeMs());
        publishUpdate(balance.reason(), balance, positions);
    }

    void flushPositions() {
        if (!positionsByMarketId.isEmpty()) {
            publishPositions(pendingReason);
        }
    }

    private void publishPositions(String reason) {
        Map<Integer, ObjectNode> positions = new LinkedHashMap<>(positionsByMarketId);
        positionsByMarketId.clear();
        publishUpdate(reason, latestBalance, positions);
    }

    /** An event within {@code delayMs} cancels this flush, and schedules another. */
    private void scheduleFlush(long delayMs) {
        isScheduled = true;
        long expectedEventCount = eventCount;
        scheduler.accept(
                () -> {
                    if (eventCount == expectedEventCount) {
                        runFlush();
                    }
                },
                delayMs);
    }

    private void runFlush() {
        isScheduled = false;
        hasRecentEvent = false;
        String reason = positionsByMarketId.isEmpty() ? REPEAT_REASON : pendingReason;
        repeatedPositionsByMarketId.forEach(positionsByMarketId::putIfAbsent);
        repeatedPositionsByMarketId.clear();
        if (!positionsByMarketId.isEmpty()) {
            publishPositions(reason);
        }
    }

    private void publishUpdate(String reason, Balance balance, Map<Integer, ObjectNode> positions) {
        if (hasRecentEvent) {
            repeatedPositionsByMarketId.putAll(positions);
        }
        hasRecentEvent = true;
        eventCount++;
        ObjectNode fields =
                Json.createObject().put("m", reason).set("P", Json.createArray(positions.values().stream()));
        fields.putArray("B")
                .addObject()
                .put("a", quoteAsset)
                .put("wb", Json.formatCash(balance.cash()))
                .put("cw", Json.formatCash(balance.cash() - balance.isolatedCash()))
                .put("bc", Json.formatCash(balance.change()));
        publisher.accept(fields, balance.timeMs());
        scheduleFlush(MIN_INTERVAL_MS);
    }
}
