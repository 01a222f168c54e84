package com.lucerna.exchange.reference.model;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Decides which reported price of one market becomes its index under rules version 7. */
final class IndexGuard {
    private static final long CONFIRMATION_MS = 3_000;
    private static final long MIN_REPORT_INTERVAL_MS = 500;

    /** A waiting report, or an index with the time of its replacement. */
    private record TimedPrice(long timeMs, long priceTicks) {}

    int maxMovePpm;
    long unconfirmedTicks;
    long unconfirmedCount;

    private final List<TimedPrice> recentIndexes = new ArrayList<>();
    private final List<TimedPrice> waitingReports = new ArrayList<>();

    /** Returns the next index. Without one it records the unconfirmed price. */
    OptionalLong selectIndex(Market market, long[] sortedPrices, long nowMs) {
        long low = sortedPrices[(sortedPrices.length - 1) / 2];
        long high = sortedPrices[sortedPrices.length / 2];
        OptionalLong index = sortedPrices.length > 1
                ? selectFromSeveralSources(market, low, high)
                : selectFromOneSource(market, low, nowMs);
        if (index.isEmpty()) {
            unconfirmedCount += unconfirmedTicks == 0 ? 1 : 0;
            unconfirmedTicks = getDistance(market, low) >= getDistance(market, high) ? low : high;
        }
        return index;
    }

    boolean areInAgreement(Market market, long first, long second) {
        int thresholdPpm = maxMovePpm > 0 ? maxMovePpm : Math.clamp(market.getMinMarginPpm() / 2, 10_000, 100_000);
        long higher = Math.max(first, second);
        return higher - Math.min(first, second) <= Arithmetic.applyPpmFloor(higher, thresholdPpm);
    }

    boolean hasWaitingReports() {
        return !waitingReports.isEmpty();
    }

    void clearHistory() {
        recentIndexes.clear();
        waitingReports.clear();
    }

    private OptionalLong selectFromSeveralSources(Market market, long low, long high) {
        waitingReports.clear();
        if (areInAgreement(market, low, high)) {
            return confirmPrice((low + high) / 2);
        }
        long nearest = Math.clamp(market.indexTicks, low, high);
        return market.indexTicks > 0 && !areInAgreement(market, nearest, market.indexTicks)
                ? confirmPrice(nearest)
                : OptionalLong.empty();
    }

    private OptionalLong selectFromOneSource(Market market, long price, long nowMs) {
        if (market.indexTicks == 0) {
            return confirmPrice(price);
        }
        recentIndexes.removeIf(index -> index.timeMs() / CONFIRMATION_MS < nowMs / CONFIRMATION_MS - 1);
        if (areInAgreement(market, price, market.indexTicks)
                && recentIndexes.stream().allMatch(index -> areInAgreement(market, price, index.priceTicks()))) {
            waitingReports.clear();
            recentIndexes.add(new TimedPrice(nowMs, market.indexTicks));
            return OptionalLong.of(price);
        }
        if (!waitingReports.isEmpty()
                && (Long.compare(waitingReports.getLast().priceTicks(), market.indexTicks)
                                != Long.compare(price, market.indexTicks)
                        || market.precedesOutageEnd(waitingReports.getFirst().timeMs()))) {
            waitingReports.clear();
        }
        waitingReports.replaceAll(report -> getDistance(market, report.priceTicks()) > getDistance(market, price)
                ? new TimedPrice(report.timeMs(), price)
                : report);
        List<TimedPrice> lasted = waitingReports.stream()
                .filter(report -> report.timeMs() + CONFIRMATION_MS <= nowMs)
                .toList();
        waitingReports.removeAll(lasted);
        if (!lasted.isEmpty() && areInAgreement(market, price, lasted.getLast().priceTicks())) {
            waitingReports.clear();
            return confirmPrice(price);
        }
        if (waitingReports.stream().allMatch(report -> report.timeMs() + MIN_REPORT_INTERVAL_MS <= nowMs)) {
            waitingReports.add(new TimedPrice(nowMs, price));
        }
        return lasted.isEmpty()
                ? OptionalLong.empty()
                : confirmPrice(lasted.getLast().priceTicks());
    }

    private OptionalLong confirmPrice(long price) {
        recentIndexes.clear();
        return OptionalLong.of(price);
    }

    private static long getDistance(Market market, long price) {
        return Math.abs(price - market.indexTicks);
    }
}
