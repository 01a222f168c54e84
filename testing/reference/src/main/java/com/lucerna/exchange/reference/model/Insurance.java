package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The claims on the insurance fund, the markets' draws from it, and the reserve that pays. */
final class Insurance {
    private static final int DEFAULT_CAP_PPM = 500_000;
    private static final long DEFAULT_WINDOW_MS = 86_400_000;
    private static final long MAX_TOTAL = 1L << 60;

    private final ExchangeState state;
    private final Map<Integer, Long> claimsByAccount = new TreeMap<>();
    private final Map<Integer, Long> drawsByMarket = new TreeMap<>();
    private final Map<Integer, Long> excessesByMarket = new TreeMap<>();
    private long windowStartMs;

    int capPpm = DEFAULT_CAP_PPM;
    long windowMs = DEFAULT_WINDOW_MS;
    long reserve;

    Insurance(ExchangeState state) {
        this.state = state;
    }

    long computeCap() {
        long base = state.fund.cash - reserve + (isWindowOpen() ? sumValues(drawsByMarket) : 0);
        return Arithmetic.applyPpmFloor(base, capPpm);
    }

    long getDrawnAmount(int marketId) {
        return isWindowOpen() ? drawsByMarket.getOrDefault(marketId, 0L) : 0;
    }

    long getClaim(Account account) {
        return claimsByAccount.getOrDefault(account.id, 0L);
    }

    long computeShortfall() {
        long deficit = state.solvency.deficit - state.solvency.provisionalDeficit;
        return Math.max(
                Math.max(0, deficit - state.fund.cash), Math.min(deficit, sumValues(claimsByAccount)) - reserve);
    }

    void setClaim(Account account, long deficit) {
        long claim = Math.max(0, deficit);
        if (claim > getClaim(account)) {
            claim = Math.max(getClaim(account), claim - state.staleMarks.computeNotional(account));
        }
        long change = Math.min(claim - getClaim(account), MAX_TOTAL - sumValues(claimsByAccount));
        if (!state.hasRules(RulesVersion.V5) || change == 0) {
            return;
        }
        claimsByAccount.merge(account.id, change, Math::addExact);
        Map<Integer, Long> weights =
                collectWeights(account, position -> Solvency.computeMaxLoss(position.market, position.lots));
        if (weights.isEmpty()) {
            weights = collectWeights(account, Position::computeNotional);
        }
        if (weights.isEmpty()) {
            reserve = Math.min(state.fund.cash, reserve + Math.max(0, change));
        } else if (change > 0 && !isWindowOpen()) {
            startWindow(state.steadyMs);
        }
        long amount = Math.abs(change);
        long weightSum = sumValues(weights);
        for (Map.Entry<Integer, Long> weight : weights.entrySet()) {
            long part =
                    divideFloor(multiply(amount, weight.getValue()), weightSum).longValueExact();
            chargeMarket(weight.getKey(), Long.signum(change) * part);
            amount -= part;
            weightSum -= weight.getValue();
        }
        addToReserve(0);
    }

    /** Returns the part of {@code amount} that the fund pays to the account now. */
    long takePayment(Account account, long amount) {
        if (!state.hasRules(RulesVersion.V5)) {
            return Math.min(amount, state.fund.cash);
        }
        long payment = Math.min(amount, Math.min(reserve, getClaim(account)));
        claimsByAccount.merge(account.id, -payment, Math::addExact);
        reserve -= payment;
        return payment;
    }

    void addToReserve(long amount) {
        reserve = Math.clamp(reserve + amount, 0, sumValues(claimsByAccount));
    }

    void returnToVersion4() {
        claimsByAccount.clear();
        startWindow(0);
        capPpm = DEFAULT_CAP_PPM;
        windowMs = DEFAULT_WINDOW_MS;
        reserve = 0;
    }

    private void chargeMarket(int marketId, long amount) {
        long drawn = drawsByMarket.getOrDefault(marketId, 0L);
        long excess = excessesByMarket.getOrDefault(marketId, 0L);
        long draw = amount > 0
                ? Math.clamp(Math.min(computeCap() - drawn, state.fund.cash - reserve), 0, amount)
                : Math.clamp(amount + excess, -drawn, 0);
        drawsByMarket.put(marketId, drawn + draw);
        excessesByMarket.put(marketId, Math.clamp(excess + amount - draw, 0, MAX_TOTAL));
        reserve += draw;
    }

    private static Map<Integer, Long> collectWeights(Account account, ToLongFunction<Position> computeWeight) {
        Map<Integer, Long> weights = new TreeMap<>();
        account.getNonzeroPositions()
                .forEach(position -> weights.put(position.market.id, computeWeight.applyAsLong(position)));
        weights.values().removeIf(weight -> weight <= 0);
        return weights;
    }

    private void startWindow(long startMs) {
        windowStartMs = startMs;
        drawsByMarket.clear();
        excessesByMarket.clear();
    }

    private boolean isWindowOpen() {
        return windowStartMs != 0 && state.steadyMs < windowStartMs + windowMs;
    }

    private static long sumValues(Map<Integer, Long> amounts) {
        return amounts.values().stream().reduce(0L, Math::addExact);
    }
}
