package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The claims on the insurance fund, the markets' draws from it, and the reserve that pays. */
final class Insurance {
    private static final int DEFAULT_CAP_PPM = 500_000;
    private static final long DEFAULT_WINDOW_MS = 86_400_000;
    private static final long MAX_TOTAL = 1L << 60;

    private static final int BUCKET_COUNT = 9;

    /** Draws that count for a window from {@code timeMs}. */
    private static final class Bucket {
        final Map<Integer, Long> drawsByMarket = new TreeMap<>();
        long timeMs;
        long total;
    }

    /** The market that takes back the fall of a claim, and what the claim has drawn from it. */
    private static final class ClaimMarket {
        final int marketId;
        long draw;

        ClaimMarket(int marketId) {
            this.marketId = marketId;
        }
    }

    private final ExchangeState state;
    private final Map<Integer, Long> claimsByAccount = new TreeMap<>();
    private final Map<Integer, ClaimMarket> claimMarketsByAccount = new TreeMap<>();
    private final Map<Integer, Long> drawTimesMsByAccount = new TreeMap<>();
    private final List<Bucket> buckets =
            Stream.generate(Bucket::new).limit(BUCKET_COUNT).toList();
    private final Map<Integer, Long> excessesByMarket = new TreeMap<>();

    int capPpm = DEFAULT_CAP_PPM;
    long windowMs = DEFAULT_WINDOW_MS;
    long reserve;

    Insurance(ExchangeState state) {
        this.state = state;
    }

    long computeCap() {
        return Arithmetic.applyPpmFloor(state.fund.cash - reserve + computeDrawnTotal(), capPpm);
    }

    private long computeDrawnTotal() {
        return buckets.stream()
                .filter(this::isOpen)
                .mapToLong(bucket -> bucket.total)
                .sum();
    }

    long getDrawnAmount(int marketId) {
        return buckets.stream()
                .filter(this::isOpen)
                .mapToLong(bucket -> bucket.drawsByMarket.getOrDefault(marketId, 0L))
                .sum();
    }

    boolean hasExcess(Market market) {
        return excessesByMarket.getOrDefault(market.id, 0L) > 0;
    }

    void clearCoveredExcess() {
        if (state.hasRules(RulesVersion.V6) && reserve >= sumValues(claimsByAccount)) {
            excessesByMarket.clear();
        }
    }

    long getClaim(Account account) {
        return claimsByAccount.getOrDefault(account.id, 0L);
    }

    long computeShortfall() {
        long deficit = state.solvency.deficit;
        return Math.max(
                Math.max(0, deficit - state.fund.cash), Math.min(deficit, sumValues(claimsByAccount)) - reserve);
    }

    void setClaim(Account account, long deficit) {
        long change = Math.min(Math.max(0, deficit) - getClaim(account), MAX_TOTAL - sumValues(claimsByAccount));
        if (!state.hasRules(RulesVersion.V5) || change == 0) {
            return;
        }
        if (change > 0) {
            clearCoveredExcess();
        }
        long maxPart = change > 0 && state.staleMarks.hasStalePosition(account) ? getClaim(account) : Long.MAX_VALUE;
        ClaimMarket claimMarket = claimMarketsByAccount.get(account.id);
        if (getClaim(account) == 0 && state.hasRules(RulesVersion.V6)) {
            recordDrawTime(account);
        }
        long drawTimeMs = getDrawTimeMs(account);
        addToClaim(account, change);
        if (change < 0 && claimMarket != null) {
            releaseCover(claimMarket, -change, drawTimeMs);
            return;
        }
        Map<Integer, Long> weights =
                collectWeights(account, position -> Solvency.computeMaxLoss(position.market, position.lots));
        if (weights.isEmpty()) {
            weights = collectWeights(account, Position::computeNotional);
        }
        if (weights.isEmpty()) {
            reserve = Math.min(state.fund.cash, reserve + Math.max(0, change));
        } else if (change > 0) {
            openBucket();
        }
        long amount = Math.abs(change);
        long weightSum = sumValues(weights);
        for (Map.Entry<Integer, Long> weight : weights.entrySet()) {
            long part =
                    divideFloor(multiply(amount, weight.getValue()), weightSum).longValueExact();
            int marketId = weight.getKey();
            long draw = chargeMarket(marketId, Long.signum(change) * part, part, drawTimeMs);
            if (part > maxPart) {
                maxPart = part;
                if (claimMarket == null || claimMarket.marketId != marketId) {
                    claimMarket = new ClaimMarket(marketId);
                    claimMarketsByAccount.put(account.id, claimMarket);
                }
            }
            if (draw > 0 && claimMarket != null && claimMarket.marketId == marketId) {
                addClaimDraw(account, claimMarket, draw);
            }
            amount -= part;
            weightSum -= weight.getValue();
        }
        addToReserve(0);
    }

    private void addToClaim(Account account, long amount) {
        if (claimsByAccount.merge(account.id, amount, Math::addExact) == 0) {
            claimMarketsByAccount.remove(account.id);
            drawTimesMsByAccount.remove(account.id);
        }
    }

    private void recordDrawTime(Account account) {
        drawTimesMsByAccount.put(account.id, Math.min(state.steadyMs / 60_000, Integer.MAX_VALUE) * 60_000);
    }

    private long getDrawTimeMs(Account account) {
        return drawTimesMsByAccount.getOrDefault(account.id, 0L);
    }

    private long getRefundableDraw(ClaimMarket claimMarket, long drawTimeMs) {
        return state.steadyMs < drawTimeMs + windowMs ? claimMarket.draw : 0;
    }

    private void addClaimDraw(Account account, ClaimMarket claimMarket, long amount) {
        if (getRefundableDraw(claimMarket, getDrawTimeMs(account)) == 0) {
            claimMarket.draw = 0;
            recordDrawTime(account);
        }
        claimMarket.draw = Math.min(claimMarket.draw + amount, (1L << 48) - 1);
    }

    /** Returns the buckets from {@code startMs} forwards, and then the others backwards. */
    private List<Bucket> sortBuckets(long startMs) {
        return buckets.stream()
                .sorted(Comparator.comparing((Bucket bucket) -> bucket.timeMs < startMs)
                        .thenComparingLong(bucket -> Math.abs(bucket.timeMs - startMs)))
                .toList();
    }

    private void releaseCover(ClaimMarket claimMarket, long amount, long drawTimeMs) {
        int marketId = claimMarket.marketId;
        long finalReserve = reserve - Math.max(0, amount - excessesByMarket.getOrDefault(marketId, 0L));
        claimMarket.draw += chargeMarket(marketId, -amount, getRefundableDraw(claimMarket, drawTimeMs), drawTimeMs);
        for (Bucket bucket : sortBuckets(drawTimeMs)) {
            long refund = isOpen(bucket) ? Math.min(bucket.total, reserve - finalReserve) : 0;
            bucket.total -= refund;
            reserve -= refund;
        }
        addToReserve(finalReserve - reserve);
    }

    /** Returns the part of {@code amount} that the fund pays to the account now. */
    long takePayment(Account account, long amount) {
        if (!state.hasRules(RulesVersion.V5)) {
            return Math.min(amount, state.fund.cash);
        }
        long available = state.hasRules(RulesVersion.V6)
                ? Math.max(0, getClaim(account) - (sumValues(claimsByAccount) - reserve))
                : Math.min(getClaim(account), reserve);
        long payment = state.staleMarks.hasStalePosition(account) ? 0 : Math.min(amount, available);
        addToClaim(account, -payment);
        ClaimMarket claimMarket = claimMarketsByAccount.get(account.id);
        if (claimMarket != null) {
            claimMarket.draw = Math.max(0, claimMarket.draw - payment);
        }
        reserve -= payment;
        return payment;
    }

    void addToReserve(long amount) {
        reserve = Math.clamp(reserve + amount, 0, sumValues(claimsByAccount));
    }

    void returnToVersion5() {
        Map<Integer, Long> draws = new TreeMap<>();
        state.markets.keySet().forEach(marketId -> draws.put(marketId, getDrawnAmount(marketId)));
        long timeMs = buckets.stream().mapToLong(bucket -> bucket.timeMs).max().orElseThrow();
        long total = computeDrawnTotal();
        claimMarketsByAccount.clear();
        drawTimesMsByAccount.clear();
        buckets.forEach(bucket -> resetBucket(bucket, 0));
        buckets.getFirst().total = total;
        buckets.getFirst().timeMs = timeMs;
        buckets.getFirst().drawsByMarket.putAll(draws);
    }

    void returnToVersion4() {
        claimsByAccount.clear();
        resetBucket(buckets.getFirst(), 0);
        excessesByMarket.clear();
        capPpm = DEFAULT_CAP_PPM;
        windowMs = DEFAULT_WINDOW_MS;
        reserve = 0;
    }

    /** Returns the change of the market's draws, which is at least {@code -maxRefund}. */
    private long chargeMarket(int marketId, long amount, long maxRefund, long drawTimeMs) {
        long excess = excessesByMarket.getOrDefault(marketId, 0L);
        long draw = 0;
        if (amount > 0) {
            draw = Math.clamp(Math.min(computeCap() - getDrawnAmount(marketId), state.fund.cash - reserve), 0, amount);
            addToBucket(getPresentBucket(), marketId, draw);
        }
        for (Bucket bucket : sortBuckets(drawTimeMs)) {
            if (amount < 0 && bucket.timeMs >= drawTimeMs && (isOpen(bucket) || !state.hasRules(RulesVersion.V6))) {
                long refund = Math.clamp(
                        draw + Math.min(maxRefund, -amount - excess),
                        0,
                        bucket.drawsByMarket.getOrDefault(marketId, 0L));
                addToBucket(bucket, marketId, -refund);
                draw -= refund;
            }
        }
        excessesByMarket.put(marketId, Math.clamp(excess + amount - draw, 0, MAX_TOTAL));
        reserve += draw;
        return draw;
    }

    private static Map<Integer, Long> collectWeights(Account account, ToLongFunction<Position> computeWeight) {
        Map<Integer, Long> weights = new TreeMap<>();
        account.getNonzeroPositions()
                .forEach(position -> weights.put(position.market.id, computeWeight.applyAsLong(position)));
        weights.values().removeIf(weight -> weight <= 0);
        return weights;
    }

    private void openBucket() {
        if (!isOpen(getPresentBucket())) {
            resetBucket(getPresentBucket(), state.steadyMs);
            if (!state.hasRules(RulesVersion.V6)) {
                excessesByMarket.clear();
            }
        } else if (state.hasRules(RulesVersion.V6)) {
            getPresentBucket().timeMs = state.steadyMs;
        }
    }

    private Bucket getPresentBucket() {
        long number = state.hasRules(RulesVersion.V6) ? state.steadyMs / Math.ceilDiv(windowMs, 8) : 0;
        return buckets.get(Math.floorMod(number, BUCKET_COUNT));
    }

    private static void addToBucket(Bucket bucket, int marketId, long amount) {
        bucket.drawsByMarket.merge(marketId, amount, Math::addExact);
        bucket.total = Math.clamp(bucket.total + amount, 0, MAX_TOTAL);
    }

    private static void resetBucket(Bucket bucket, long timeMs) {
        bucket.total = 0;
        bucket.timeMs = timeMs;
        bucket.drawsByMarket.clear();
    }

    private boolean isOpen(Bucket bucket) {
        return bucket.timeMs != 0 && state.steadyMs < bucket.timeMs + windowMs;
    }

    private static long sumValues(Map<Integer, Long> amounts) {
        return amounts.values().stream().reduce(0L, Math::addExact);
    }
}
