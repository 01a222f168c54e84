package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** A market's parameters, prices and funding. */
public final class MarketRecord {
    public static final Layout LAYOUT = new Layout("market", 2048);

    public static final Field.Uint16 MARKET_ID = LAYOUT.addUint16("marketId");
    public static final Field.Uint8 MODE = LAYOUT.addUint8("mode");
    /** Bit {@code side} is set if the deleveraging queue of that side's positions is requested. */
    public static final Field.Uint8 REQUESTED_QUEUES = LAYOUT.addUint8("requestedQueues");

    public static final Field.Int32 MARK_PRICE_TICKS = LAYOUT.addInt32("markPriceTicks");
    public static final Field.Int64 SEQUENCE = LAYOUT.addInt64("sequence");
    public static final Field.Int32 MAX_PRICE_TICKS = LAYOUT.addInt32("maxPriceTicks");
    public static final Field.Int32 MAX_ORDER_LOTS = LAYOUT.addInt32("maxOrderLots");
    public static final Field.Int32 MAX_POSITION_LOTS = LAYOUT.addInt32("maxPositionLots");
    public static final Field.Int32 PRICE_BAND_PPM = LAYOUT.addInt32("priceBandPpm");
    public static final Field.Int64 MAX_OPEN_INTEREST_LOTS = LAYOUT.addInt64("maxOpenInterestLots");
    public static final Field.Int64 OPEN_INTEREST_LOTS = LAYOUT.addInt64("openInterestLots");
    public static final Field.Int32 MAKER_FEE_PPM = LAYOUT.addInt32("makerFeePpm");
    public static final Field.Int32 TAKER_FEE_PPM = LAYOUT.addInt32("takerFeePpm");
    public static final Field.Int64 FUNDING_INDEX = LAYOUT.addInt64("fundingIndex");
    public static final Field.Int32 LAST_PRICE_TICKS = LAYOUT.addInt32("lastPriceTicks");
    public static final Field.Int32 INDEX_PRICE_TICKS = LAYOUT.addInt32("indexPriceTicks");
    public static final Field.Int64 INDEX_TIME_MS = LAYOUT.addInt64("indexTimeMs");
    public static final Field.Int64 INDEX_TIMEOUT_MS = LAYOUT.addInt64("indexTimeoutMs");
    public static final Field.Int64 BASIS_MILLITICKS = LAYOUT.addInt64("basisMilliticks");
    public static final Field.Int64 LAST_SAMPLE_SECOND = LAYOUT.addInt64("lastSampleSecond");
    public static final Field.Int64 PREMIUM_SUM_PPB = LAYOUT.addInt64("premiumSumPpb");
    public static final Field.Int64 PREMIUM_COUNT = LAYOUT.addInt64("premiumCount");
    public static final Field.Int64 FUNDING_RATE_PPB = LAYOUT.addInt64("fundingRatePpb");
    public static final Field.Int64 FUNDING_DUST = LAYOUT.addInt64("fundingDust");
    public static final Field.Int64 NEXT_FUNDING_TIME_MS = LAYOUT.addInt64("nextFundingTimeMs");
    public static final Field.Int64 FUNDING_INTERVAL_MS = LAYOUT.addInt64("fundingIntervalMs");
    public static final Field.Int64 IMPACT_NOTIONAL = LAYOUT.addInt64("impactNotional");
    public static final Field.Int64 TICK_SIZE_NANOS = LAYOUT.addInt64("tickSizeNanos");
    public static final Field.Int64 LOT_SIZE_NANOS = LAYOUT.addInt64("lotSizeNanos");
    public static final Field.Int32 LIQUIDATION_SLIPPAGE_PPM = LAYOUT.addInt32("liquidationSlippagePpm");
    public static final Field.Int32 LIQUIDATION_PENALTY_PPM = LAYOUT.addInt32("liquidationPenaltyPpm");
    public static final Field.Int32 MAX_FUNDING_RATE_PPM = LAYOUT.addInt32("maxFundingRatePpm");
    public static final Field.Int32 MAX_BASIS_PPM = LAYOUT.addInt32("maxBasisPpm");
    public static final Field.Int32 MIN_SOURCE_COUNT = LAYOUT.addInt32("minSourceCount");
    public static final Field.Bytes SYMBOL = LAYOUT.addBytes("symbol", SetMarketDecoder.symbolLength());
    public static final Field.Int32 TIER_COUNT = LAYOUT.addInt32("tierCount");
    public static final Field.Int32 SOURCE_COUNT = LAYOUT.addInt32("sourceCount");

    /** The fields of one margin tier. Unused tiers are zero. */
    public record Tier(Field.Int64 minNotional, Field.Int32 initialMarginPpm) {}

    /** The fields of one price source. Sources are sorted by key id, and unused ones are zero. */
    public record Source(Field.Int32 keyId, Field.Int32 priceTicks, Field.Int64 timeMs) {}

    public static final List<Tier> TIERS = IntStream.range(0, EngineLimits.MAX_TIERS)
            .mapToObj(i -> new Tier(
                    LAYOUT.addInt64("tier" + i + ".minNotional"), LAYOUT.addInt32("tier" + i + ".initialMarginPpm")))
            .toList();
    public static final List<Source> SOURCES = IntStream.range(0, EngineLimits.MAX_PRICE_SOURCES)
            .mapToObj(i -> new Source(
                    LAYOUT.addInt32("source" + i + ".keyId"),
                    LAYOUT.addInt32("source" + i + ".priceTicks"),
                    LAYOUT.addInt64("source" + i + ".timeMs")))
            .toList();

    /**
     * What a long lot gained by mark moves and funding, in 10^-9 ticks: since the start of the gain hold, or else of the
     * last scan that confirmed solvency.
     */
    public static final Field.Int64 DRIFT = LAYOUT.addInt64("drift");
    /** The same since the last scanning phase began. */
    public static final Field.Int64 SCAN_DRIFT = LAYOUT.addInt64("scanDrift");

    /** The sum of the absolute changes of the funding index that a position may not have settled. */
    public static final Field.Int64 UNSETTLED_FUNDING = LAYOUT.addInt64("unsettledFunding");

    /** That sum since the last scanning phase began. */
    public static final Field.Int64 SCAN_FUNDING = LAYOUT.addInt64("scanFunding");

    /** The first tier's lowest earlier margin rate that a position may still have, or 0 after a scan of the live market. */
    public static final Field.Int64 PREVIOUS_MARGIN_PPM = LAYOUT.addInt64("previousMarginPpm");

    /** The last steady time at which the index became fresh, or the market opened with a frozen mark. */
    public static final Field.Int64 RESUME_TIME_MS = LAYOUT.addInt64("resumeTimeMs");

    /** The steady time of the oldest report that the mark depends on. See {@link OutagePrices}. */
    static final Field.Int64 MARK_SOURCE_TIME_MS = LAYOUT.addInt64("markSourceTimeMs");

    /** The first of {@link #INSURANCE_DRAWS}. */
    static final Field.Int64 INSURANCE_DRAWN = LAYOUT.addInt64("insuranceDrawn");

    /** What was charged to it beyond its draws, since the reserve last covered all claims. Under rules version 5, in the last window. */
    public static final Field.Int64 INSURANCE_EXCESS = LAYOUT.addInt64("insuranceExcess");

    /** The steady time of the end of the last outage after which the market was open, or 0. */
    static final Field.Int64 OUTAGE_END_TIME_MS = LAYOUT.addInt64("outageEndTimeMs");

    /** The highest drift at the start of the gain hold or at a fill since then. It is 0 outside a hold. */
    public static final Field.Int64 MAX_FILL_DRIFT = LAYOUT.addInt64("maxFillDrift");

    /** The lowest such drift. */
    public static final Field.Int64 MIN_FILL_DRIFT = LAYOUT.addInt64("minFillDrift");

    /** The center of the band of each of the {@link ScanLevels}, from level 1. */
    static final List<Field.Int64> REFERENCE_MARKS_TICKS = IntStream.rangeClosed(1, ScanLevels.MAX_BANDED)
            .mapToObj(level -> LAYOUT.addInt64("level" + level + ".referenceMarkTicks"))
            .toList();

    /** The number of markets once this one was listed, or 0 for a listing under earlier rules. */
    public static final Field.Int32 LISTING_NUMBER = LAYOUT.addInt32("listingNumber");

    /** By bucket of the {@link InsuranceDraws}. */
    static final List<Field.Int64> INSURANCE_DRAWS = InsuranceDraws.addBucketFields(LAYOUT, INSURANCE_DRAWN, "drawn");

    // The two instances of PriceQueue.
    static final List<Field.Int32> QUEUED_MARKS_TICKS = addPriceQueue("queuedMarkTicks");
    static final List<Field.Int32> QUEUED_LAST_PRICES_TICKS = addPriceQueue("queuedLastPriceTicks");
    static final Field.Int64 MARK_HEAD_NUMBER = LAYOUT.addInt64("markHeadNumber");
    static final Field.Int64 LAST_PRICE_HEAD_NUMBER = LAYOUT.addInt64("lastPriceHeadNumber");

    /** The threshold of the index guard, or 0 for its default. */
    public static final Field.Int32 MAX_INDEX_MOVE_PPM = LAYOUT.addInt32("maxIndexMovePpm");

    /** A reported price that awaits confirmation, or 0. The index is not fresh while there is one. */
    public static final Field.Int32 UNCONFIRMED_PRICE_TICKS = LAYOUT.addInt32("unconfirmedPriceTicks");

    public static final Field.Int64 UNCONFIRMED_MOVE_COUNT = LAYOUT.addInt64("unconfirmedMoveCount");

    /** The lowest and the highest index of a period. */
    public record IndexRange(Field.Int32 lowTicks, Field.Int32 highTicks) {}

    /** The steady time at which the period of {@link #INDEX_RANGE} ends, or 0 if both ranges are void. */
    public static final Field.Int64 INDEX_RANGE_END_MS = LAYOUT.addInt64("indexRangeEndMs");

    public static final IndexRange INDEX_RANGE = addIndexRange("indexRange");
    public static final IndexRange PREVIOUS_INDEX_RANGE = addIndexRange("previousIndexRange");

    /** The only source has been at least as far from the index as this price since this steady time. */
    public record WaitingReport(Field.Int64 timeMs, Field.Int32 priceTicks) {}

    public static final Field.Int32 WAITING_REPORT_COUNT = LAYOUT.addInt32("waitingReportCount");

    /** Oldest first. Unused ones are zero. */
    public static final List<WaitingReport> WAITING_REPORTS = IntStream.range(0, EngineLimits.MAX_WAITING_REPORTS)
            .mapToObj(i -> new WaitingReport(
                    LAYOUT.addInt64("waitingReport" + i + ".timeMs"),
                    LAYOUT.addInt32("waitingReport" + i + ".priceTicks")))
            .toList();

    public static final RecordCodec CODEC = new RecordCodec(LAYOUT.getFields())
            .introduceFields(
                    RulesVersion.V7,
                    LAYOUT.getFields().stream()
                            .dropWhile(field -> !field.equals(MAX_INDEX_MOVE_PPM))
                            .toArray(Field[]::new))
            .introduceFields(RulesVersion.V6, MARK_HEAD_NUMBER, LAST_PRICE_HEAD_NUMBER)
            .introduceFields(RulesVersion.V6, QUEUED_MARKS_TICKS.toArray(Field[]::new))
            .introduceFields(RulesVersion.V6, QUEUED_LAST_PRICES_TICKS.toArray(Field[]::new))
            .introduceFields(RulesVersion.V6, INSURANCE_DRAWS.stream().skip(1).toArray(Field[]::new))
            .introduceFields(
                    RulesVersion.V5,
                    LISTING_NUMBER,
                    MARK_SOURCE_TIME_MS,
                    INSURANCE_DRAWN,
                    INSURANCE_EXCESS,
                    OUTAGE_END_TIME_MS,
                    MAX_FILL_DRIFT,
                    MIN_FILL_DRIFT)
            .introduceFields(RulesVersion.V5, REFERENCE_MARKS_TICKS.toArray(Field[]::new))
            .introduceFields(RulesVersion.V4, PREVIOUS_MARGIN_PPM, RESUME_TIME_MS)
            .introduceFields(RulesVersion.V3, DRIFT, SCAN_DRIFT, UNSETTLED_FUNDING, SCAN_FUNDING);

    private static final BigInteger NANOS_SQUARED_PER_CASH_UNIT = BigInteger.TEN.pow(12);

    private MarketRecord() {}

    private static IndexRange addIndexRange(String name) {
        return new IndexRange(LAYOUT.addInt32(name + ".lowTicks"), LAYOUT.addInt32(name + ".highTicks"));
    }

    private static List<Field.Int32> addPriceQueue(String name) {
        return IntStream.range(0, PriceQueue.CAPACITY)
                .mapToObj(index -> LAYOUT.addInt32(name + index))
                .toList();
    }

    /** Returns the value of one lot at one tick, or 0 unless that is an integer from 1 to 2^53. */
    public static long computeUnit(long tickSizeNanos, long lotSizeNanos) {
        BigInteger[] division = BigInteger.valueOf(tickSizeNanos)
                .multiply(BigInteger.valueOf(lotSizeNanos))
                .divideAndRemainder(NANOS_SQUARED_PER_CASH_UNIT);
        boolean isValid = tickSizeNanos > 0
                && lotSizeNanos > 0
                && division[1].signum() == 0
                && division[0].compareTo(BigInteger.valueOf(EngineLimits.MAX_NOTIONAL)) <= 0;
        return isValid ? division[0].longValueExact() : 0;
    }
}
