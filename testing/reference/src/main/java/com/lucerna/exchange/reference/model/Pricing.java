package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideTrunc;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;
import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Derives the index, the mark and the funding rate. */
final class Pricing {

    private static final int MAX_SOURCES = 16;
    private static final int V2_IMPACT_LEVELS = 16;
    private static final long MAX_PREMIUM_PPB = 100_000_000;
    private static final long INTEREST_PPB = 100_000;
    private static final long INTEREST_CLAMP_PPB = 500_000;
    private static final long RATE_PERIOD_MS = 28_800_000;
    private static final long MAX_CUMULATIVE_RATE_PPB = 250_000_000;

    private final ExchangeState state;
    private final EventWriter events;
    private final Margins margins;

    Pricing(ExchangeState state, EventWriter events, Margins margins) {
        this.margins = margins;
        this.state = state;
        this.events = events;
    }

    Outcome reportPrices(int keyId, ReportPricesDecoder command) {
        ReportPricesDecoder.PricesDecoder prices = command.prices();
        require(prices.count() <= state.getMaxMarketId(), ResultCode.MALFORMED);
        ResultCode code = ResultCode.OK;
        int appliedCount = 0;
        for (ReportPricesDecoder.PricesDecoder entry : prices) {
            try {
                Market market = state.getMarket(entry.marketId());
                require(market.isValidPrice(entry.priceTicks()), ResultCode.INVALID_PRICE);
                if (!market.isRetired()) {
                    storeSource(market, new Market.Source(keyId, entry.priceTicks(), state.steadyMs));
                    updateIndex(market);
                }
                appliedCount++;
            } catch (Rejection rejection) {
                code = code == ResultCode.OK ? rejection.getCode() : code;
            }
        }
        return Outcome.createFromCode(code, appliedCount);
    }

    private static void storeSource(Market market, Market.Source source) {
        if (!market.sources.containsKey(source.keyId()) && market.sources.size() == MAX_SOURCES) {
            Market.Source oldest = Collections.min(
                    market.sources.values(),
                    Comparator.comparingLong(Market.Source::timeMs).thenComparingInt(Market.Source::keyId));
            market.sources.remove(oldest.keyId());
        }
        market.sources.put(source.keyId(), source);
    }

    private void updateIndex(Market market) {
        long[] freshPrices = listFreshPrices(market);
        if (freshPrices.length < market.parameters.minSourceCount) {
            return;
        }
        if (state.hasRules(RulesVersion.V7)) {
            market.guard.selectIndex(market, freshPrices, state.steadyMs).ifPresent(index -> setIndex(market, index));
        } else {
            setIndex(market, computeMedian(freshPrices));
        }
    }

    void confirmIndex(Market market, long priceTicks) {
        require(!market.isRetired(), ResultCode.MARKET_MODE);
        require(market.isValidPrice(priceTicks), ResultCode.INVALID_PRICE);
        LongPredicate isConfirmed = sourceTicks -> market.guard.areInAgreement(market, sourceTicks, priceTicks);
        require(Arrays.stream(listFreshPrices(market)).anyMatch(isConfirmed), ResultCode.INVALID_PRICE);
        market.sources.values().removeIf(source -> !isConfirmed.test(source.priceTicks()));
        market.guard.clearHistory();
        setIndex(market, computeMedian(listFreshPrices(market)));
    }

    private long[] listFreshPrices(Market market) {
        return market.sources.values().stream()
                .filter(source -> market.isFresh(source.timeMs(), state.steadyMs))
                .mapToLong(Market.Source::priceTicks)
                .sorted()
                .toArray();
    }

    private static long computeMedian(long[] sortedPrices) {
        return (sortedPrices[(sortedPrices.length - 1) / 2] + sortedPrices[sortedPrices.length / 2]) / 2;
    }

    private void setIndex(Market market, long indexTicks) {
        margins.releaseCollateral(market);
        boolean wasCurrent = PriceQueues.isCurrent(state, market);
        boolean wasFresh = market.hasFreshIndex(state.steadyMs);
        long previousMarkTicks = market.markTicks;
        boolean wasStale = state.staleMarks.isStale(market);
        market.indexTicks = indexTicks;
        market.guard.unconfirmedTicks = 0;
        market.indexTimeMs = state.steadyMs;

        if (market.mode == MarketMode.OPEN
                && state.steadyMs / 1000 > market.lastSampleSecond
                && state.steadyMs >= state.graceEndTimeMs) {
            market.lastSampleSecond = state.steadyMs / 1000;
            sampleBasis(market, computeMaxBasisTicks(market));
            if (market.parameters.fundingIntervalMs > 0) {
                samplePremium(market);
            }
        }
        boolean isFreezeDeferred = market.mode != MarketMode.HALTED
                && state.isOutdated(market)
                && market.precedesOutageEnd(market.markSourceTimeMs);
        boolean followsIndex = !isMarkFrozen(market) || isFreezeDeferred;
        if (followsIndex) {
            recordMarkSources(market);
        }
        boolean isResumed = !wasFresh || (wasStale && !state.staleMarks.isStale(market));
        if (isResumed) {
            resumeMarket(market);
        }
        if (followsIndex) {
            moveMark(market, computeMarkTicks(market), !wasFresh || state.steadyMs < state.graceEndTimeMs, wasCurrent);
        }
        events.emitPriceEvent(market);
        state.isScanRequested |= isResumed || market.markTicks != previousMarkTicks;
    }

    private void recordMarkSources(Market market) {
        if (state.hasRules(RulesVersion.V5)) {
            market.markSourceTimeMs = market.sources.values().stream()
                    .mapToLong(Market.Source::timeMs)
                    .filter(timeMs -> market.isFresh(timeMs, state.steadyMs)
                            || (state.steadyMs < state.graceEndTimeMs && timeMs >= market.markSourceTimeMs))
                    .reduce(market.indexTimeMs, Math::min);
        }
    }

    private void resumeMarket(Market market) {
        state.solvency.holdBeforeChange(market);
        if (state.rulesVersion == RulesVersion.V4) {
            market.resumeTimeMs = state.steadyMs;
        }
    }

    void changeMode(Market market, MarketMode mode) {
        if (market.mode == MarketMode.DELISTED) {
            fixPrice(market, 0);
            market.lastPriceTicks = state.hasRules(RulesVersion.V6) ? 0 : market.lastPriceTicks;
        } else if (mode == MarketMode.OPEN && market.mode != MarketMode.OPEN) {
            if (state.hasRules(RulesVersion.V6) && state.steadyMs < state.graceEndTimeMs) {
                market.outageEndTimeMs = state.graceEndTimeMs - 30_000;
            }
            if (isMarkFrozen(market)) {
                resumeMarket(market);
                recordMarkSources(market);
                moveMark(market, computeMarkTicks(market), true, false);
            }
        }
        if (mode == MarketMode.HALTED) {
            market.dropQueuedPrices();
        }
        market.mode = mode;
        events.emitPriceEvent(market);
    }

    void fixPrice(Market market, long priceTicks) {
        margins.releaseCollateral(market);
        market.sources.clear();
        market.basisMilliTicks = 0;
        market.indexTicks = priceTicks;
        market.guard.unconfirmedTicks = 0;
        market.guard.clearHistory();
        if (state.hasRules(RulesVersion.V4)) {
            market.premiumSamplesPpb.clear();
        }
        state.solvency.holdBeforeChange(market);
        moveMark(market, priceTicks, true, false);
    }

    void replaceParameters(Market market, MarketParameters parameters) {
        int previousMarginPpm = market.getCapMarginPpm();
        market.parameters = parameters;
        if (state.hasRules(RulesVersion.V4) && market.indexTicks != 0) {
            state.solvency.holdBeforeChange(market);
            market.previousMarginPpm = state.computeOpenInterestLots(market) == 0 ? 0 : previousMarginPpm;
            long maxBasisTicks = computeMaxBasisTicks(market);
            market.basisMilliTicks = Math.clamp(market.basisMilliTicks, -1000 * maxBasisTicks, 1000 * maxBasisTicks);
            if (!isMarkFrozen(market) && market.markTicks != computeMarkTicks(market)) {
                moveMark(market, computeMarkTicks(market), false, PriceQueues.isCurrent(state, market));
                events.emitPriceEvent(market);
            }
        }
    }

    private boolean isMarkFrozen(Market market) {
        return state.hasRules(RulesVersion.V3)
                && market.mode != MarketMode.OPEN
                && state.computeOpenInterestLots(market) > 0;
    }

    private void moveMark(Market market, long markTicks, boolean isAfterPause, boolean wasCurrent) {
        if (isAfterPause && markTicks != market.markTicks && state.computeOpenInterestLots(market) > 0) {
            state.solvency.beginHold(true);
        }
        state.solvency.recordMove(market, (markTicks - market.markTicks) * Arithmetic.BILLION);
        if (markTicks != market.markTicks) {
            PriceQueues.setPrices(state, market, markTicks, market.lastPriceTicks, wasCurrent);
            state.scanLevels.recordMove(market);
        }
    }

    private long computeMarkTicks(Market market) {
        long maxBasisTicks = computeMaxBasisTicks(market);
        return market.offsetPrice(
                market.indexTicks,
                BigInteger.valueOf(Math.clamp(market.basisMilliTicks / 1000, -maxBasisTicks, maxBasisTicks)));
    }

    private long computeMaxBasisTicks(Market market) {
        int marginCapPpm = state.hasRules(RulesVersion.V3) ? market.getCapMarginPpm() / 10 : Integer.MAX_VALUE;
        return Arithmetic.applyPpmFloor(market.indexTicks, Math.min(market.parameters.maxBasisPpm, marginCapPpm));
    }

    /** Returns the lots at each price that count in samples, best price first. */
    private Map<Long, Long> computeSampledLevels(Market market, Side side) {
        return market.computeLevels(
                side,
                order -> !state.hasRules(RulesVersion.V4)
                        || (order.isActive()
                                && !order.isSuspended
                                && order.trimReason == null
                                && !order.isExpired(state.latestMs)));
    }

    private void sampleBasis(Market market, long maxBasisTicks) {
        long sample = 0;
        Set<Long> bidsTicks = computeSampledLevels(market, Side.BUY).keySet();
        Set<Long> asksTicks = computeSampledLevels(market, Side.SELL).keySet();
        if (!bidsTicks.isEmpty() && !asksTicks.isEmpty()) {
            long midMilliTicks = 500 * (Collections.max(bidsTicks) + Collections.min(asksTicks));
            sample = Math.clamp(midMilliTicks - 1000 * market.indexTicks, -1000 * maxBasisTicks, 1000 * maxBasisTicks);
        }
        market.basisMilliTicks += (sample - market.basisMilliTicks) / 8;
    }

    private void samplePremium(Market market) {
        long premiumTicks = Math.max(0, computeImpactPrice(market, Side.BUY) - market.indexTicks)
                - Math.max(0, market.indexTicks - computeImpactPrice(market, Side.SELL));
        BigInteger premiumPpb = divideTrunc(multiply(premiumTicks, Arithmetic.BILLION), market.indexTicks);
        market.premiumSamplesPpb.add(Arithmetic.clampToRange(premiumPpb, -MAX_PREMIUM_PPB, MAX_PREMIUM_PPB));
    }

    private long computeImpactPrice(Market market, Side side) {
        BigInteger notional = BigInteger.ZERO;
        for (Map.Entry<Long, Long> level : computeSampledLevels(market, side).entrySet().stream()
                .limit(state.hasRules(RulesVersion.V3) ? Long.MAX_VALUE : V2_IMPACT_LEVELS)
                .toList()) {
            notional = notional.add(multiply(level.getKey(), level.getValue(), market.unit));
            if (notional.compareTo(BigInteger.valueOf(market.parameters.impactNotional)) >= 0) {
                return level.getKey();
            }
        }
        return market.indexTicks;
    }

    void startFundingInterval(Market market) {
        startFundingInterval(market, state.latestMs);
    }

    private static void startFundingInterval(Market market, long timeMs) {
        long intervalMs = market.parameters.fundingIntervalMs;
        market.nextFundingTimeMs = intervalMs == 0 ? 0 : (timeMs / intervalMs + 1) * intervalMs;
        market.premiumSamplesPpb.clear();
    }

    void applyScheduledFunding() {
        for (Market market : state.markets.values()) {
            if (market.nextFundingTimeMs > state.latestMs + 2 * market.parameters.fundingIntervalMs) {
                startFundingInterval(market);
            }
            if (market.nextFundingTimeMs == 0 || market.nextFundingTimeMs > state.earliestMs) {
                continue;
            }
            if (!market.premiumSamplesPpb.isEmpty()
                    && market.mode == MarketMode.OPEN
                    && (state.hasRules(RulesVersion.V5) || market.hasFreshIndex(state.steadyMs))) {
                long premiumPpb =
                        market.premiumSamplesPpb.stream().reduce(0L, Long::sum) / market.premiumSamplesPpb.size();
                long periodRatePpb =
                        premiumPpb + Math.clamp(INTEREST_PPB - premiumPpb, -INTEREST_CLAMP_PPB, INTEREST_CLAMP_PPB);
                BigInteger ratePpb =
                        divideTrunc(multiply(periodRatePpb, market.parameters.fundingIntervalMs), RATE_PERIOD_MS);
                long maxRatePpb = 1000L * market.parameters.maxFundingRatePpm;
                if (state.hasRules(RulesVersion.V3)) {
                    maxRatePpb = Math.min(maxRatePpb, 250L * market.getCapMarginPpm());
                }
                long clampedRatePpb = Arithmetic.clampToRange(ratePpb, -maxRatePpb, maxRatePpb);
                if (!hasRoomForFunding(market, clampedRatePpb)) {
                    continue;
                }
                if (!market.hasFreshIndex(state.steadyMs)) {
                    state.solvency.holdBeforeChange(market);
                }
                applyFundingRate(market, clampedRatePpb);
            }
            startFundingInterval(market, state.hasRules(RulesVersion.V6) ? state.earliestMs : state.latestMs);
        }
    }

    boolean hasRoomForFunding(Market market, long ratePpb) {
        return market.unsettledFunding + Math.abs(market.indexTicks * ratePpb)
                <= market.maxPriceTicks * MAX_CUMULATIVE_RATE_PPB;
    }

    void applyFundingRate(Market market, long ratePpb) {
        long change = Math.multiplyExact(market.indexTicks, ratePpb);
        long fundingIndex = market.fundingIndex + change;
        boolean wrapsAround = state.hasRules(RulesVersion.V3);
        if (market.indexTicks != 0
                && (wrapsAround || Math.abs(fundingIndex) <= market.maxPriceTicks * MAX_CUMULATIVE_RATE_PPB)) {
            market.unsettledFunding += wrapsAround ? Math.abs(change) : 0;
            market.scanFunding += wrapsAround ? Math.abs(change) : 0;
            state.solvency.recordMove(market, market.fundingIndex - fundingIndex);
            market.fundingIndex = fundingIndex;
            market.fundingRatePpb = ratePpb;
            events.emitFundingEvent(market);
            state.scanLevels.requestScan(ScanLevels.ALL_ACTIVE);
        }
    }
}
