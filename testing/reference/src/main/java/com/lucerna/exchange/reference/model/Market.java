package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A listed market: its parameters, book, prices and funding. */
final class Market {
    /** The last report of one oracle key. */
    record Source(int keyId, long priceTicks, long timeMs) {}

    final int id;
    final long unit;
    final long maxPriceTicks;
    final Map<Integer, Source> sources = new TreeMap<>();
    final IndexGuard guard = new IndexGuard();
    final List<Long> premiumSamplesPpb = new ArrayList<>();
    /** The sides whose deleveraging queue the next ranking pass builds. */
    final Set<Side> requestedQueues = EnumSet.noneOf(Side.class);

    MarketParameters parameters;
    MarketMode mode = MarketMode.OPEN;
    long sequence;
    long indexTicks;
    long indexTimeMs;
    long markTicks;
    long lastPriceTicks;
    long basisMilliTicks;
    long lastSampleSecond;
    long fundingIndex;
    long unsettledFunding;
    long scanFunding;
    long fundingRatePpb;
    long fundingDust;
    long nextFundingTimeMs;
    long drift;
    long scanDrift;
    long maxFillDrift;
    long minFillDrift;
    long markSourceTimeMs;
    long outageEndTimeMs;

    int listingNumber;
    int previousMarginPpm;
    long resumeTimeMs;

    final List<Long> queuedMarksTicks = new ArrayList<>();
    final List<Long> queuedLastPricesTicks = new ArrayList<>();
    private final long[] headNumbers = new long[2];

    private final NavigableSet<Order> bids = new TreeSet<>(getMatchingOrder(Side.BUY));
    private final NavigableSet<Order> asks = new TreeSet<>(getMatchingOrder(Side.SELL));
    private final Map<Integer, Long> longScores = new TreeMap<>();
    private final Map<Integer, Long> shortScores = new TreeMap<>();

    Market(MarketParameters parameters, long unit, long maxPriceTicks) {
        this.id = parameters.marketId;
        this.parameters = parameters;
        this.unit = unit;
        this.maxPriceTicks = maxPriceTicks;
    }

    static Comparator<Order> getMatchingOrder(Side side) {
        return Comparator.<Order>comparingLong(order -> -Arithmetic.getSign(side) * order.priceTicks)
                .thenComparingLong(order -> order.priority);
    }

    long getFollowedTicks(boolean isLastPrice) {
        return isLastPrice && lastPriceTicks != 0 ? lastPriceTicks : markTicks;
    }

    List<Long> getQueuedPrices(boolean isLastPrice) {
        return isLastPrice ? queuedLastPricesTicks : queuedMarksTicks;
    }

    long getHeadNumber(boolean isLastPrice) {
        return headNumbers[isLastPrice ? 1 : 0];
    }

    void dropOldestPrice(boolean isLastPrice) {
        List<Long> queue = getQueuedPrices(isLastPrice);
        if (!queue.isEmpty()) {
            queue.removeFirst();
            headNumbers[isLastPrice ? 1 : 0] += queue.isEmpty() ? 16 : 1;
        }
    }

    void dropQueuedPrices() {
        while (!queuedMarksTicks.isEmpty() || !queuedLastPricesTicks.isEmpty()) {
            dropOldestPrice(false);
            dropOldestPrice(true);
        }
    }

    NavigableSet<Order> getBook(Side side) {
        return side == Side.BUY ? bids : asks;
    }

    /** Returns the deleveraging scores of the queued positions on {@code side}, by account id. */
    Map<Integer, Long> getDeleverageQueue(Side side) {
        return side == Side.BUY ? longScores : shortScores;
    }

    /** Returns the lots at each price of {@code side}, best price first. */
    Map<Long, Long> computeLevels(Side side) {
        return computeLevels(side, _ -> true);
    }

    Map<Long, Long> computeLevels(Side side, Predicate<Order> filter) {
        Map<Long, Long> levels = new LinkedHashMap<>();
        getBook(side).stream()
                .filter(filter)
                .forEach(order -> levels.merge(order.priceTicks, order.getRemainingLots(), Long::sum));
        return levels;
    }

    /** Returns the resting orders that an order on {@code side} at {@code limitTicks} reaches, in matching order. */
    Stream<Order> findReachedOrders(Side side, long limitTicks) {
        return getBook(Arithmetic.getOpposite(side)).stream()
                .takeWhile(maker -> Arithmetic.getSign(side) * (limitTicks - maker.priceTicks) >= 0);
    }

    long computeNotional(long priceTicks, long lots) {
        return multiply(priceTicks, lots, unit).longValueExact();
    }

    long computeMargin(long notional) {
        long deduction = 0;
        int ratePpm = 0;
        for (MarketParameters.Tier tier : parameters.tiers) {
            if (tier.minNotional() <= notional) {
                deduction += Arithmetic.applyPpmFloor(tier.minNotional(), tier.initialMarginPpm() - ratePpm);
                ratePpm = tier.initialMarginPpm();
            }
        }
        return Arithmetic.applyPpmCeil(notional, ratePpm) - deduction;
    }

    boolean isValidPrice(long priceTicks) {
        return Arithmetic.isInRange(priceTicks, 1, maxPriceTicks);
    }

    /** Returns {@code priceTicks + offsetTicks}, clamped to the valid prices. */
    long offsetPrice(long priceTicks, BigInteger offsetTicks) {
        return Arithmetic.clampToRange(offsetTicks.add(BigInteger.valueOf(priceTicks)), 1, maxPriceTicks);
    }

    /** Returns the worst price for an order on {@code side} within {@code distancePpm} of the mark. */
    long computeEdgePrice(Side side, int distancePpm) {
        return offsetPrice(
                markTicks, multiply(Arithmetic.getSign(side), Arithmetic.applyPpmFloor(markTicks, distancePpm)));
    }

    boolean isFresh(long timeMs, long nowMs) {
        return parameters.indexTimeoutMs == 0
                || (nowMs - timeMs <= parameters.indexTimeoutMs && !precedesOutageEnd(timeMs));
    }

    boolean precedesOutageEnd(long timeMs) {
        return outageEndTimeMs != 0 && timeMs < outageEndTimeMs;
    }

    boolean hasFreshIndex(long nowMs) {
        return indexTicks != 0 && guard.unconfirmedTicks == 0 && isFresh(indexTimeMs, nowMs);
    }

    boolean isLive(long nowMs) {
        return mode == MarketMode.OPEN && hasFreshIndex(nowMs);
    }

    boolean isAcceptingOrders() {
        return mode == MarketMode.OPEN || mode == MarketMode.POST_ONLY;
    }

    boolean isRetired() {
        return mode == MarketMode.SETTLING || mode == MarketMode.DELISTED;
    }

    int getCapMarginPpm() {
        return Math.min(getMinMarginPpm(), previousMarginPpm > 0 ? previousMarginPpm : Integer.MAX_VALUE);
    }

    int getMinMarginPpm() {
        return parameters.tiers.getFirst().initialMarginPpm();
    }
}
