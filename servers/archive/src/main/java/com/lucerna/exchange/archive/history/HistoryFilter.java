package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import java.util.Optional;

/**
 * A validated {@code HistoryQuery}. Times are inclusive.
 *
 * @param cursorMajor with {@code cursorMinor}, the key at which the page starts; 0 for the first page
 */
record HistoryFilter(
        HistoryKind kind,
        int accountId,
        int marketId,
        boolean isDescending,
        int maxCount,
        long fromTimeMs,
        long toTimeMs,
        long fromId,
        long orderId,
        String clientOrderId,
        int kindMask,
        int interval,
        long cursorMajor,
        long cursorMinor) {

    private static final int MAX_INTERVAL_MINUTES = 31 * 1440;

    /** Bounds the stored candles that one candle of a reply sums. */
    private static final int MAX_SUMMED_CANDLES = 64;

    /** Returns nothing if a field is out of range. */
    static Optional<HistoryFilter> decodeQuery(HistoryQueryDecoder query, int accountId) {
        // Only fromId narrows the events, so a period must not hide their gaps.
        boolean hasPeriod = query.kind() != HistoryKind.EVENTS;
        var filter = new HistoryFilter(
                query.kind(),
                HistoryKinds.hasAccount(query.kind()) ? accountId : RowKey.PUBLIC,
                query.marketId(),
                query.isDescending() == Flag.YES,
                Math.min(query.maxCount(), HistoryKinds.MAX_PAGE_SIZE),
                hasPeriod ? query.fromTimeMs() : 0,
                hasPeriod ? query.toTimeMs() : Long.MAX_VALUE,
                query.fromId(),
                query.orderId(),
                query.clientOrderId(),
                query.kindMask(),
                query.intervalMinutes(),
                query.cursorMajor(),
                query.cursorMinor());
        return Optional.of(filter).filter(HistoryFilter::isValid);
    }

    private boolean isValid() {
        boolean isKindValid = switch (kind) {
            case ORDERS, LEDGER, MARGIN_ADJUSTMENTS, FUNDING_RATES -> true;
            case FILLS, TRADES, AUDITED_TRADES -> fromId == 0 || marketId != 0;
            case EVENTS -> !isDescending;
            case CANDLES ->
                marketId != 0
                        && CandleSeries.decodeSeriesCode(interval) < CandleSeries.values().length
                        && getMinutes() >= 1
                        && getMinutes() <= MAX_INTERVAL_MINUTES
                        && getMinutes() / getStoredMinutes() <= MAX_SUMMED_CANDLES;
            default -> false;
        };
        return isKindValid
                && maxCount > 0
                && (accountId | fromTimeMs | toTimeMs | fromId | orderId | cursorMajor | cursorMinor) >= 0;
    }

    int getMinutes() {
        return CandleSeries.decodeMinutes(interval);
    }

    /** Returns the length of the stored candles that make up those of this query. */
    int getStoredMinutes() {
        return RowMessages.CANDLE_MINUTES.stream()
                .filter(minutes -> getMinutes() % minutes == 0)
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the query is for candles of price samples. */
    boolean isForSamples() {
        return kind == HistoryKind.CANDLES && CandleSeries.decodeSeriesCode(interval) != 0;
    }

    boolean hasKind(int code) {
        return kindMask == 0 || (code < Short.SIZE && (kindMask >> code & 1) != 0);
    }

    boolean hasMarket(int candidateId) {
        return marketId == 0 || candidateId == marketId;
    }
}
