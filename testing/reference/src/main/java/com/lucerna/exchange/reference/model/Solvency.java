package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideCeil;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import java.util.Map;
import java.util.TreeMap;

/** The gain hold, and the withdrawable amount that depends on it. */
final class Solvency {
    private final ExchangeState state;
    private final Map<Integer, Long> gainOffsets = new TreeMap<>();
    private final Map<Integer, Map<Integer, Long>> driftOffsetsByAccount = new TreeMap<>();
    private boolean needsAnotherScan;

    boolean isHolding;
    /** The sum of the negative equities that the last scanning phase found. */
    long deficit;

    Solvency(ExchangeState state) {
        this.state = state;
    }

    void beginHold(boolean outlastsPresentScan) {
        if (state.hasRules(RulesVersion.V4) && !isHolding) {
            state.markets.values().forEach(market -> market.drift = 0);
        }
        if (state.hasRules(RulesVersion.V3)) {
            isHolding = true;
            needsAnotherScan |= outlastsPresentScan;
        }
    }

    void holdBeforeChange(Market market) {
        if (state.hasRules(RulesVersion.V4) && state.computeOpenInterestLots(market) > 0) {
            beginHold(true);
        }
    }

    void recordMove(Market market, long nanoticks) {
        if (!state.hasRules(RulesVersion.V3) || nanoticks == 0 || state.computeOpenInterestLots(market) == 0) {
            return;
        }
        long limit = market.maxPriceTicks * 1_500_000_000;
        long drift = Math.clamp(Math.addExact(market.drift, nanoticks), -limit, limit);
        market.scanDrift = Math.clamp(Math.addExact(market.scanDrift, nanoticks), -limit, limit);
        long moveSize = Math.abs(isHolding ? market.scanDrift : drift);
        long marginPpm = market.getMinMarginPpm();
        if (state.hasRules(RulesVersion.V4)) {
            moveSize = Math.max(moveSize, Math.abs(market.scanDrift));
            marginPpm = Math.min(marginPpm, 200_000);
        }
        if (moveSize > multiply(market.markTicks, marginPpm, 200).longValueExact()) {
            beginHold(true);
        }
        market.drift = Math.clamp(Math.addExact(market.drift, nanoticks), -limit, limit);
    }

    void beginScan() {
        needsAnotherScan = false;
        state.markets.values().forEach(market -> market.scanDrift = 0);
    }

    void endHold() {
        if (!needsAnotherScan) {
            isHolding = false;
            gainOffsets.clear();
            clearDriftOffsets();
            for (Market market : state.markets.values()) {
                market.drift = market.scanDrift;
                market.maxFillDrift = 0;
                market.minFillDrift = 0;
            }
            state.markets.values().stream()
                    .filter(market -> market.isLive(state.steadyMs))
                    .forEach(market -> market.previousMarginPpm = 0);
        }
    }

    void recordFill(EventWriter.Fill fill) {
        if (isHolding) {
            Market market = fill.market();
            if (state.hasRules(RulesVersion.V5)) {
                market.maxFillDrift = Math.max(market.maxFillDrift, market.drift);
                market.minFillDrift = Math.min(market.minFillDrift, market.drift);
            }
            long addedLots = Arithmetic.getSign(fill.side()) * fill.lots();
            if (state.hasRules(RulesVersion.V6) && computeDriftValue(market, -addedLots) != 0) {
                getDriftOffsets(fill.account()).merge(market.id, computeDriftValue(market, -addedLots), Math::addExact);
            }
            addGain(
                    fill.account(),
                    market.computeNotional(market.markTicks - fill.priceTicks(), addedLots)
                            - fill.fee()
                            + computeDriftValue(market, -addedLots));
        }
    }

    void addGain(Account account, long amount) {
        gainOffsets.merge(account.id, amount, Math::addExact);
    }

    /** Must follow a positive insurance payment. */
    void recordInsurance(Account account, long amount) {
        if (isHolding) {
            addGain(account, amount);
            if (state.hasRules(RulesVersion.V4)) {
                addGain(account, Math.min(0, account.computeEquity() - computeGain(account)));
            }
        }
    }

    long computeHeldGain(Account account) {
        return isHolding ? Math.max(0, computeGain(account)) : 0;
    }

    /** Returns by market what the account's fills add to the drift of its present positions. */
    Map<Integer, Long> getDriftOffsets(Account account) {
        return driftOffsetsByAccount.computeIfAbsent(account.id, _ -> new TreeMap<>());
    }

    void clearDriftOffsets() {
        driftOffsetsByAccount.clear();
    }

    /** Returns the part of the account's gain that is from the moves of {@code market}. */
    long computeMoveGain(Account account, Market market) {
        Position position = account.positions.get(market.id);
        return computeDriftValue(market, position == null ? 0 : position.lots)
                + getDriftOffsets(account).getOrDefault(market.id, 0L);
    }

    long computeGain(Account account) {
        return account.getNonzeroPositions().stream()
                .mapToLong(position -> computeDriftValue(position.market, position.lots))
                .reduce(gainOffsets.getOrDefault(account.id, 0L), Math::addExact);
    }

    long computeWithdrawable(Account account) {
        long reserve = Math.max(account.computeInitialMargin(), Math.ceilDiv(account.computeGrossNotional(), 10));
        if (state.hasRules(RulesVersion.V3)) {
            reserve = Math.max(reserve, account.computeCollateral(state.steadyMs));
        }
        if (state.hasRules(RulesVersion.V7)) {
            reserve = Math.max(reserve, account.computeLaggingNotional(state.steadyMs));
        }
        long held = computeHeldGain(account);
        if (account.id <= Limits.FEE_ACCOUNT_ID && isHolding) {
            held = account.cash;
        } else if (account.id == Limits.INSURANCE_ACCOUNT_ID) {
            held = Math.max(deficit, state.insurance.reserve);
        }
        long equity = account.computeEquity();
        return equity <= reserve
                ? 0
                : Math.max(0, Math.min(account.cash - account.computeOwedFunding(), equity - reserve - held));
    }

    static long computeMaxLoss(Market market, long lots) {
        long nanoticks = Math.subtractExact(market.drift, lots > 0 ? market.maxFillDrift : market.minFillDrift);
        return -divideCeil(multiply(lots, market.unit, nanoticks), Arithmetic.BILLION)
                .longValueExact();
    }

    private static long computeDriftValue(Market market, long lots) {
        return divideCeil(multiply(lots, market.unit, market.drift), Arithmetic.BILLION)
                .longValueExact();
    }
}
