package com.lucerna.exchange.loadgen.result;

/** The counts of a phase, over the messages scheduled in it. */
public enum Count {
    OFFERED,
    ACKNOWLEDGED,
    REFUSED,
    UNANSWERED,
    BUSINESS_REJECTED,
    RISK_REDUCING_ANSWERED,
    RISK_REDUCING_REFUSED,
    /** Messages that fell due while an event kept their sender offline. They are not offered. */
    SKIPPED,
    /** Accepted logins of any session, whether it had lost its connection or moved. */
    LOGINS,
    READS,
    READS_REFUSED,
    FULL_FEED_EVENTS,
    /** Gaps in a full feed that the gateway marked. */
    FEED_GAPS,
    CONFLATED_UPDATES,
    WEB_ACKNOWLEDGED,
    /** Replacements of one market's ladder. */
    REQUOTES,
    /** Those with a refused or rejected command. */
    REQUOTES_FAILED,
    /** Levels that accepted requotes placed or moved. */
    QUOTE_CHANGES
}
