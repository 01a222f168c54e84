package com.lucerna.exchange.webapi.access;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;

/** The owner of each API key that has a session at this gateway. Thread-safe. */
public final class KeyOwners {
    private record Entry(int ownerId, BooleanSupplier isSessionOpen) {}

    private final Map<Integer, Entry> entriesByKeyId = new HashMap<>();

    /** Twice the size after the last removal of ended sessions, so each addition takes amortized constant time. */
    private int cleanupSize;

    synchronized void addKey(int keyId, int ownerId, BooleanSupplier isSessionOpen) {
        entriesByKeyId.put(keyId, new Entry(ownerId, isSessionOpen));
        if (entriesByKeyId.size() > cleanupSize) {
            entriesByKeyId.values().removeIf(entry -> !entry.isSessionOpen().getAsBoolean());
            cleanupSize = 2 * entriesByKeyId.size();
        }
    }

    synchronized OptionalInt findOwnerId(int keyId) {
        Entry entry = entriesByKeyId.get(keyId);
        return entry != null && entry.isSessionOpen().getAsBoolean()
                ? OptionalInt.of(entry.ownerId())
                : OptionalInt.empty();
    }
}
