package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.RefusalReason;

/** Why a request or a read was refused. A refused request never takes effect. */
public enum Refusal {
    NO_MAJORITY,
    OVERLOADED,
    RATE_LIMITED,
    DISK_FULL,
    /** A history read, in an exchange that has no archive. */
    NO_ARCHIVE,
    /** A history read, while every archive is down or behind. */
    ARCHIVE_UNAVAILABLE,
    /** The SDK had no connection, and never sent the request. */
    NOT_CONNECTED,
    /** The request was resent after the session had moved past its number, or the exchange had no memory for its outcome. */
    NOT_EXECUTED,
    /** The SDK already held its maximum of requests without an outcome, and never sent this one. */
    QUEUE_FULL;

    static Refusal fromWire(RefusalReason reason) {
        return switch (reason) {
            case NO_MAJORITY -> NO_MAJORITY;
            case RATE_LIMITED -> RATE_LIMITED;
            case DISK_FULL -> DISK_FULL;
            default -> OVERLOADED;
        };
    }
}
