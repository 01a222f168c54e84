package com.lucerna.exchange.archive.index;

/**
 * The tables of the index. Each comment gives a {@link RowKey}'s owner, partition, major and minor, and then a {@link
 * Row}'s number and bytes. An ordinal orders the rows of one millisecond. The order of the constants is their encoding.
 */
public enum Table {
    /** 0, 0, 0, 0: the format version and the indexer's progress. */
    PROGRESS,
    /** Account or {@link RowKey#PUBLIC}, 0, end time, end position: the start time of a period whose events are missing. */
    GAPS,
    /** Account, 0, last sequence number, 0: the time of the first, or 0, and a message list of consecutive account events. */
    EVENTS,
    /** Account, market, order id, 0: the {@code OrderTimes} and the order's last {@code OrderEvent}. */
    ORDERS,
    /** Account, hash of the client order id, order id, 0: the market. */
    CLIENT_ORDER_IDS,
    /** Account, 0, order id, sequence number: a {@code FillEvent}. */
    ORDER_FILLS,
    /** Account, market (or 0 for all) and class, time, ordinal: a {@code FillEvent} or a {@code LedgerRow}. */
    CASH_CHANGES,
    /** Public, market, time, ordinal: an {@code AuditedTradeRow}. */
    TRADES,
    /** Public, market, time, ordinal: a {@code FundingEvent}. */
    FUNDING_RATES,
    /** Series and length as in a query, market, start time, 0: a {@code CandleRow}. */
    CANDLES,
    /** Public, market for trade ids or 0 for order ids, the first id of a millisecond, 0: that time, or 0 if unknown. */
    ID_TIMES,
    /** Public, 0, time, 0: the first order id of that millisecond. */
    FIRST_ORDER_IDS,
    /** Public, market, 0, 0: the cash units of one lot at one tick, for order events without a filled notional. */
    MARKET_UNITS,
    /** 0, 0, a gap's end position, 0: the time after which the gateways' files gave every fill of that gap. */
    FILL_IMPORT,
    /** 0, 0, a gap's end position, the checksum of a gateway's file that was imported for that gap: no value. */
    IMPORTED_FILES
}
