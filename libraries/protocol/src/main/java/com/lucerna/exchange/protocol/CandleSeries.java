package com.lucerna.exchange.protocol;

/** What a {@link Candle} describes. All series but the first are sampled at each {@code PriceEvent}, and have no volume. */
public enum CandleSeries {
    TRADES,
    MARK_PRICE,
    INDEX_PRICE,
    /** The mark less the index, in parts per billion of the index. */
    PREMIUM,
    /** In lots. */
    OPEN_INTEREST;

    private static final int SERIES_SHIFT = 24;

    /**
     * Returns the {@code intervalMinutes} of a {@code HistoryQuery}. Its high byte is the series, so an archive without that
     * series rejects the query.
     */
    @SuppressWarnings("EnumOrdinal")
    public int encodeInterval(int minutes) {
        return ordinal() << SERIES_SHIFT | minutes;
    }

    public static int replaceMinutes(int interval, int minutes) {
        return interval - decodeMinutes(interval) + minutes;
    }

    public static int decodeSeriesCode(int interval) {
        return interval >>> SERIES_SHIFT;
    }

    public static int decodeMinutes(int interval) {
        return interval & (1 << SERIES_SHIFT) - 1;
    }
}
