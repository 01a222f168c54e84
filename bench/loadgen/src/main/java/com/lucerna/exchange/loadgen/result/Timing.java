package com.lucerna.exchange.loadgen.result;

/** The histograms of a phase. */
public enum Timing {
    ACKNOWLEDGMENT,
    RISK_REDUCING,
    UNAFFECTED,
    SEND_LAG,
    /** Intervals in which a maker had a request outstanding and got no answer. */
    MAKER_GAP,
    FULL_FEED,
    READ,
    REST,
    WEB_SOCKET,
    WEB_SEND_LAG,
    REQUOTE
}
