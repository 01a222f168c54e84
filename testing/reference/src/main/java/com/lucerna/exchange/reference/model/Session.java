package com.lucerna.exchange.reference.model;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The session of one (key, slot). */
final class Session {
    /** A result, with the input position and time of the batch that executed its command. */
    record StoredResult(long position, long timeMs, Outcome outcome) {}

    final int id;
    final ExchangeState.Key key;
    final int slot;
    final NavigableMap<Long, StoredResult> results = new TreeMap<>();

    int connectionId;
    int shardId;
    long connectionNumber;
    long loginId;
    long supersededTimeMs;
    long supersededOrderId;
    long lastSequence;
    long confirmedSequence;
    boolean isConnected;
    boolean cancelsOnDisconnect;

    Session(int id, ExchangeState.Key key, int slot) {
        this.id = id;
        this.key = key;
        this.slot = slot;
    }
}
