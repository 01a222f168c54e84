package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps the past marks and last prices that a market's stops have yet to see. */
final class PriceQueues {
    private static final List<Boolean> SOURCES = List.of(false, true);

    private PriceQueues() {}

    static boolean isCurrent(ExchangeState state, Market market) {
        return state.hasRules(RulesVersion.V6) && market.isLive(state.steadyMs) && !state.isOutdated(market);
    }

    static void setPrices(ExchangeState state, Market market, long markTicks, long lastTicks, boolean isCurrent) {
        dropSeenPrices(state, market);
        List<Long> oldPrices = SOURCES.stream().map(market::getFollowedTicks).toList();
        market.markTicks = markTicks;
        market.lastPriceTicks = lastTicks;
        for (boolean isLastPrice : SOURCES) {
            List<Long> queue = market.getQueuedPrices(isLastPrice);
            long oldTicks = oldPrices.get(isLastPrice ? 1 : 0);
            int direction = Long.signum(market.getFollowedTicks(isLastPrice) - oldTicks);
            if (isCurrent
                    && direction != 0
                    && (queue.isEmpty() || Long.signum(queue.getLast() - oldTicks) == direction)) {
                if (queue.size() == 16) {
                    removeSmallestSwing(queue);
                }
                queue.add(oldTicks);
            }
        }
        dropSeenPrices(state, market);
    }

    private static void removeSmallestSwing(List<Long> queue) {
        List<Integer> keptIndexes =
                List.of(0, queue.indexOf(Collections.max(queue)), queue.indexOf(Collections.min(queue)));
        int firstIndex = IntStream.range(0, queue.size() - 1)
                .filter(index -> !keptIndexes.contains(index) && !keptIndexes.contains(index + 1))
                .boxed()
                .min(Comparator.comparingLong(index -> Math.abs(queue.get(index) - queue.get(index + 1))))
                .orElseThrow();
        queue.subList(firstIndex, firstIndex + 2).clear();
    }

    /** Must precede each use of the market's queues, and each new order that awaits a price. */
    static void dropSeenPrices(ExchangeState state, Market market) {
        for (boolean isLastPrice : SOURCES) {
            List<Long> queue = market.getQueuedPrices(isLastPrice);
            while (!queue.isEmpty()
                    && state.openOrders.values().stream()
                            .filter(order -> order.market.id == market.id && order.followsLastPrice == isLastPrice)
                            .noneMatch(order -> order.isReady() || awaitsOldestPrice(order, queue))) {
                market.dropOldestPrice(isLastPrice);
            }
        }
    }

    private static boolean awaitsOldestPrice(Order order, List<Long> queue) {
        long priceTicks = queue.getFirst();
        long nextTicks = queue.size() > 1 ? queue.get(1) : order.getFollowedTicks();
        if (order.status != OrderStatus.UNTRIGGERED || order.isDeferred || priceTicks == nextTicks) {
            return false;
        }
        return (priceTicks > nextTicks) == (order.triggerKind == TriggerKind.MARK_AT_OR_ABOVE)
                ? order.computeFiringOvershoot(priceTicks) >= 0
                : order.computeTrailingOvershoot(priceTicks) >= 0;
    }
}
