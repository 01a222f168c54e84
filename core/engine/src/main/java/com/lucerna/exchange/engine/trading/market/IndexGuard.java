package com.lucerna.exchange.engine.trading.market;

import static com.lucerna.exchange.engine.state.MarketRecord.INDEX_PRICE_TICKS;
import static com.lucerna.exchange.engine.state.MarketRecord.INDEX_RANGE;
import static com.lucerna.exchange.engine.state.MarketRecord.INDEX_RANGE_END_MS;
import static com.lucerna.exchange.engine.state.MarketRecord.PREVIOUS_INDEX_RANGE;
import static com.lucerna.exchange.engine.state.MarketRecord.WAITING_REPORTS;
import static com.lucerna.exchange.engine.state.MarketRecord.WAITING_REPORT_COUNT;

import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MarketRecord.IndexRange;
import com.lucerna.exchange.engine.state.MarketRecord.WaitingReport;

/**
 * Selects the index that a market's sources confirm, so that one wrong source decides no liquidation. The market must be
 * writable. {@code journal/index-guard.md} has the reasons for each rule.
 */
final class IndexGuard {
    /** The result of {@link #selectIndex} while no price is confirmed. */
    static final int WITHHELD = 0;

    /** The time for which a single source must report a large move, and the length of the period of an index range. */
    private static final long CONFIRMATION_MS = 3_000;

    private static final long MIN_WAITING_REPORT_INTERVAL_MS = CONFIRMATION_MS / EngineLimits.MAX_WAITING_REPORTS;
    private static final int MIN_DEFAULT_THRESHOLD_PPM = 10_000;
    private static final int MAX_DEFAULT_THRESHOLD_PPM = 100_000;

    private IndexGuard() {}

    /** Returns the next index or {@link #WITHHELD}, from the middle two prices of {@code sourceCount} fresh sources. */
    static int selectIndex(Market market, int sourceCount, int lowTicks, int highTicks, long nowMs) {
        int indexTicks = INDEX_PRICE_TICKS.get(market.record);
        if (sourceCount == 1 && indexTicks != 0) {
            return selectSingleSourceIndex(market, lowTicks, nowMs);
        }
        dropWaitingReports(market.record);
        if (areInAgreement(market, lowTicks, highTicks)) {
            return restartRanges(market.record, computeMean(lowTicks, highTicks));
        }
        int nearestTicks = Math.clamp(indexTicks, lowTicks, highTicks);
        return indexTicks == 0 || areInAgreement(market, indexTicks, nearestTicks)
                ? WITHHELD
                : restartRanges(market.record, nearestTicks);
    }

    static boolean areInAgreement(Market market, int firstTicks, int secondTicks) {
        return Math.abs(firstTicks - secondTicks)
                <= Arithmetic.scalePpmDown(Math.max(firstTicks, secondTicks), getThresholdPpm(market));
    }

    static int computeMean(int lowTicks, int highTicks) {
        return (lowTicks + highTicks) >>> 1;
    }

    static int selectFartherPrice(Market market, int lowTicks, int highTicks) {
        int indexTicks = INDEX_PRICE_TICKS.get(market.record);
        return Math.abs(highTicks - indexTicks) > Math.abs(lowTicks - indexTicks) ? highTicks : lowTicks;
    }

    /** Must accompany an index that the administrator sets. */
    static void clearHistory(Market market) {
        dropWaitingReports(market.record);
        INDEX_RANGE_END_MS.set(market.record, 0);
    }

    /** The default is the maintenance rate, so that an unconfirmed move uses up no more than a maintenance margin. */
    private static int getThresholdPpm(Market market) {
        int thresholdPpm = MarketRecord.MAX_INDEX_MOVE_PPM.get(market.record);
        return thresholdPpm != 0
                ? thresholdPpm
                : Math.clamp(market.getMinMarginPpm() / 2, MIN_DEFAULT_THRESHOLD_PPM, MAX_DEFAULT_THRESHOLD_PPM);
    }

    private static int selectSingleSourceIndex(Market market, int priceTicks, long nowMs) {
        long record = market.record;
        advanceRanges(record, nowMs);
        if (agreesWithRange(market, INDEX_RANGE, priceTicks)
                && agreesWithRange(market, PREVIOUS_INDEX_RANGE, priceTicks)) {
            dropWaitingReports(record);
            setRange(
                    record,
                    INDEX_RANGE,
                    Math.min(INDEX_RANGE.lowTicks().get(record), priceTicks),
                    Math.max(INDEX_RANGE.highTicks().get(record), priceTicks));
            return priceTicks;
        }
        limitWaitingReports(market, priceTicks);
        int lastedTicks = WITHHELD;
        while (WAITING_REPORT_COUNT.get(record) > 0
                && nowMs - WAITING_REPORTS.getFirst().timeMs().get(record) >= CONFIRMATION_MS) {
            lastedTicks = removeOldestWaitingReport(record);
        }
        if (lastedTicks != WITHHELD && areInAgreement(market, lastedTicks, priceTicks)) {
            dropWaitingReports(record);
            return restartRanges(record, priceTicks);
        }
        int count = WAITING_REPORT_COUNT.get(record);
        if (count == 0
                || nowMs - WAITING_REPORTS.get(count - 1).timeMs().get(record) >= MIN_WAITING_REPORT_INTERVAL_MS) {
            setWaitingReport(record, count, nowMs, priceTicks);
            WAITING_REPORT_COUNT.add(record, 1);
        }
        return lastedTicks == WITHHELD ? WITHHELD : restartRanges(record, lastedTicks);
    }

    /** Makes the ranges those of the period of {@code nowMs} and of the one before. Each includes the index at its start. */
    private static void advanceRanges(long record, long nowMs) {
        long endMs = INDEX_RANGE_END_MS.get(record);
        if (nowMs < endMs) {
            return;
        }
        int indexTicks = INDEX_PRICE_TICKS.get(record);
        boolean isNextPeriod = endMs != 0 && nowMs < endMs + CONFIRMATION_MS;
        setRange(
                record,
                PREVIOUS_INDEX_RANGE,
                isNextPeriod ? INDEX_RANGE.lowTicks().get(record) : indexTicks,
                isNextPeriod ? INDEX_RANGE.highTicks().get(record) : indexTicks);
        setRange(record, INDEX_RANGE, indexTicks, indexTicks);
        INDEX_RANGE_END_MS.set(record, (nowMs / CONFIRMATION_MS + 1) * CONFIRMATION_MS);
    }

    /** Returns {@code confirmedTicks}, from which the next move is measured. */
    private static int restartRanges(long record, int confirmedTicks) {
        INDEX_RANGE_END_MS.set(record, 0);
        return confirmedTicks;
    }

    private static boolean agreesWithRange(Market market, IndexRange range, int priceTicks) {
        return areInAgreement(market, range.lowTicks().get(market.record), priceTicks)
                && areInAgreement(market, range.highTicks().get(market.record), priceTicks);
    }

    private static void setRange(long record, IndexRange range, int lowTicks, int highTicks) {
        range.lowTicks().set(record, lowTicks);
        range.highTicks().set(record, highTicks);
    }

    /** Reduces the waiting reports to the part of their move that {@code priceTicks} repeats. */
    private static void limitWaitingReports(Market market, int priceTicks) {
        long record = market.record;
        int count = WAITING_REPORT_COUNT.get(record);
        if (count == 0) {
            return;
        }
        int indexTicks = INDEX_PRICE_TICKS.get(record);
        int newestTicks = WAITING_REPORTS.get(count - 1).priceTicks().get(record);
        if (Integer.signum(newestTicks - indexTicks) != Integer.signum(priceTicks - indexTicks)
                || market.precedesOutageEnd(WAITING_REPORTS.getFirst().timeMs().get(record))) {
            dropWaitingReports(record);
            return;
        }
        for (int i = 0; i < count; i++) {
            WaitingReport report = WAITING_REPORTS.get(i);
            if (Math.abs(report.priceTicks().get(record) - indexTicks) > Math.abs(priceTicks - indexTicks)) {
                report.priceTicks().set(record, priceTicks);
            }
        }
    }

    private static void dropWaitingReports(long record) {
        while (WAITING_REPORT_COUNT.get(record) > 0) {
            removeOldestWaitingReport(record);
        }
    }

    /** Returns its price. */
    private static int removeOldestWaitingReport(long record) {
        int priceTicks = WAITING_REPORTS.getFirst().priceTicks().get(record);
        int count = WAITING_REPORT_COUNT.add(record, -1);
        for (int i = 0; i < count; i++) {
            WaitingReport next = WAITING_REPORTS.get(i + 1);
            setWaitingReport(
                    record, i, next.timeMs().get(record), next.priceTicks().get(record));
        }
        setWaitingReport(record, count, 0, 0);
        return priceTicks;
    }

    private static void setWaitingReport(long record, int index, long timeMs, int priceTicks) {
        WAITING_REPORTS.get(index).timeMs().set(record, timeMs);
        WAITING_REPORTS.get(index).priceTicks().set(record, priceTicks);
    }
}
