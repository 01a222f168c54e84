package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the markets have drawn from the insurance fund within its window. The draws of each eighth of a window share a bucket, which counts
 * for a window from the last of them. Rules version 5 uses only the first bucket, for a window from its first draw.
 */
public final class InsuranceDraws {
    private static final int BUCKET_COUNT = 9;
    private static final int NO_BUCKET = -1;

    /** journal/insurance-cap.md has the draws from which this was chosen. */
    private static final long DEFAULT_CAP_PPM = 500_000;

    private static final long DEFAULT_WINDOW_MS = 86_400_000;

    /** A total saturates here, so that it stays within int64. */
    private static final long MAX_TOTAL = 1L << 60;

    private InsuranceDraws() {}

    public static long getCapPpm(ExchangeState state) {
        long capPpm = GlobalRecord.INSURANCE_CAP_PPM.get(state.global);
        return capPpm == 0 ? DEFAULT_CAP_PPM : capPpm;
    }

    public static long getWindowMs(ExchangeState state) {
        long windowMs = GlobalRecord.INSURANCE_WINDOW_MS.get(state.global);
        return windowMs == 0 ? DEFAULT_WINDOW_MS : windowMs;
    }

    public static long computeTotal(ExchangeState state) {
        return sumBuckets(state, GlobalRecord.INSURANCE_DRAWN_TOTALS, state.global);
    }

    public static long computeDrawn(ExchangeState state, Market market) {
        return sumBuckets(state, MarketRecord.INSURANCE_DRAWS, market.record);
    }

    /** Must precede each charge of an account's markets. */
    public static void openBucket(ExchangeState state) {
        int bucket = getPresentBucket(state);
        boolean slides = state.getRules().slidesInsuranceWindow();
        if (!isOpen(state, bucket)) {
            GlobalRecord.INSURANCE_DRAWN_TOTALS.get(bucket).set(state.global, 0);
            for (Market market : state.markets.getListedMarkets()) {
                market.updateField(MarketRecord.INSURANCE_DRAWS.get(bucket), 0);
                if (!slides) {
                    market.updateField(MarketRecord.INSURANCE_EXCESS, 0);
                }
            }
        } else if (!slides) {
            return;
        }
        GlobalRecord.INSURANCE_DRAW_TIMES_MS.get(bucket).set(state.global, state.getSteadyMs());
    }

    /** The market must be writable. */
    public static void addDraw(ExchangeState state, Market market, long amount) {
        addToBucket(state, market, getPresentBucket(state), amount);
    }

    /**
     * Takes up to {@code maxAmount} from a writable market's draws since {@code startMs}, and returns that amount. It takes the oldest first,
     * so that a claim which first drew at {@code startMs} makes no draw of another claim expire earlier.
     */
    public static long refundDraws(ExchangeState state, Market market, long maxAmount, long startMs) {
        long refund = 0;
        while (refund < maxAmount) {
            int bucket = findRefundBucket(state, MarketRecord.INSURANCE_DRAWS, market.record, startMs);
            if (bucket == NO_BUCKET || getTimeMs(state, bucket) < startMs) {
                break;
            }
            long amount = Math.min(
                    maxAmount - refund, MarketRecord.INSURANCE_DRAWS.get(bucket).get(market.record));
            addToBucket(state, market, bucket, -amount);
            refund += amount;
        }
        return refund;
    }

    /** Takes up to {@code maxAmount} from the total alone: from {@code startMs} forwards, and then from there backwards. */
    public static void reduceTotal(ExchangeState state, long maxAmount, long startMs) {
        long remainingAmount = maxAmount;
        while (remainingAmount > 0) {
            int bucket = findRefundBucket(state, GlobalRecord.INSURANCE_DRAWN_TOTALS, state.global, startMs);
            if (bucket == NO_BUCKET) {
                break;
            }
            Field.Int64 total = GlobalRecord.INSURANCE_DRAWN_TOTALS.get(bucket);
            long amount = Math.min(remainingAmount, total.get(state.global));
            total.add(state.global, -amount);
            remainingAmount -= amount;
        }
    }

    /**
     * Of the refundable buckets with a positive field, returns the oldest since {@code startMs}, or else the latest before it, or else {@link
     * #NO_BUCKET}. It compares times, because a change of the window reorders the indexes.
     */
    private static int findRefundBucket(ExchangeState state, List<Field.Int64> fields, long record, long startMs) {
        int bestBucket = NO_BUCKET;
        long minRank = Long.MAX_VALUE;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            long offsetMs = getTimeMs(state, bucket) - startMs;
            long rank = offsetMs >= 0 ? Long.MIN_VALUE + offsetMs : -offsetMs;
            if (rank < minRank
                    && fields.get(bucket).get(record) > 0
                    && (isOpen(state, bucket) || !state.getRules().slidesInsuranceWindow())) {
                bestBucket = bucket;
                minRank = rank;
            }
        }
        return bestBucket;
    }

    /** Prepares a return to the fixed window, which then starts at the last draw. */
    static void mergeBuckets(ExchangeState state) {
        for (Market market : state.markets.getListedMarkets()) {
            market.updateField(MarketRecord.INSURANCE_DRAWN, computeDrawn(state, market));
        }
        GlobalRecord.INSURANCE_DRAWN_TOTAL.set(state.global, computeTotal(state));
        GlobalRecord.INSURANCE_WINDOW_START_MS.set(
                state.global,
                GlobalRecord.INSURANCE_DRAW_TIMES_MS.stream()
                        .mapToLong(field -> field.get(state.global))
                        .reduce(0, Math::max));
    }

    private static void addToBucket(ExchangeState state, Market market, int bucket, long amount) {
        MarketRecord.INSURANCE_DRAWS.get(bucket).add(market.record, amount);
        Field.Int64 total = GlobalRecord.INSURANCE_DRAWN_TOTALS.get(bucket);
        total.set(state.global, Math.clamp(total.get(state.global) + amount, 0, MAX_TOTAL));
    }

    private static long sumBuckets(ExchangeState state, List<Field.Int64> fields, long record) {
        long sum = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            sum = Math.min(
                    MAX_TOTAL, sum + (isOpen(state, bucket) ? fields.get(bucket).get(record) : 0));
        }
        return sum;
    }

    private static int getPresentBucket(ExchangeState state) {
        return state.getRules().slidesInsuranceWindow()
                ? (int) (state.getSteadyMs() / Math.ceilDiv(getWindowMs(state), BUCKET_COUNT - 1) % BUCKET_COUNT)
                : 0;
    }

    private static long getTimeMs(ExchangeState state, int bucket) {
        return GlobalRecord.INSURANCE_DRAW_TIMES_MS.get(bucket).get(state.global);
    }

    private static boolean isOpen(ExchangeState state, int bucket) {
        long timeMs = getTimeMs(state, bucket);
        return timeMs != 0 && state.getSteadyMs() - timeMs < getWindowMs(state);
    }

    /** Returns {@code firstField}, and a new field of {@code layout} for each other bucket. */
    static List<Field.Int64> addBucketFields(Layout layout, Field.Int64 firstField, String name) {
        return IntStream.range(0, BUCKET_COUNT)
                .mapToObj(bucket -> bucket == 0 ? firstField : layout.addInt64("bucket" + bucket + "." + name))
                .toList();
    }
}
