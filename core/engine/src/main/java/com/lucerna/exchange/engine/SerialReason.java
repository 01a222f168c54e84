package com.lucerna.exchange.engine;

/** Why {@link Engine#executeBatches} executed a batch on one thread. */
public enum SerialReason {
    /** The thread count is 1. */
    ONE_THREAD,
    /** The backlog was short or had just begun, or too few commands were left in the list. */
    SHORT_LIST,
    /** Windows have been slower than one thread, or the speed of that was being measured. */
    SPEED,
    /** The rules are those of an earlier release. */
    EARLIER_RULES,
    /** A risk scan, a gain hold, a trigger or a removal was pending. */
    PENDING_WORK,
    /** A market was not live, a mark was from before an outage, or its grace period began or ended. */
    STALE_PRICES,
    /** A timer, an expiry or funding was due, or the clocks stepped. */
    DEADLINE,
    /** A count or a sum was near an exchange-wide limit. */
    LIMIT,
    /** The batch had an input such as a login or a deposit. */
    OTHER_INPUT,
    /** It had a command such as a price report, a mass cancel or a withdrawal, or an invalid one. */
    OTHER_COMMAND,
    /** It had a resent, expired or ignored request. */
    SESSION,
    /** It had an order of the web API. */
    WEB_ORDER,
    /** It had a client order id that is in use. */
    DUPLICATE_ID,
    /** It had an order whose price could make a stop on the last price due. */
    LAST_PRICE_STOP,
    /** It had the first quote of a group, or its orders could have fired a protection. */
    QUOTE_GROUP
}
