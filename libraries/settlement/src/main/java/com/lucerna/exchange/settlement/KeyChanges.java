package com.lucerna.exchange.settlement;

import java.util.List;

/**
 * What a restore must not undo about API keys, whose secrets follow from their ids.
 *
 * @param maxIssuedKeyId the highest id of an issued key, or 0
 * @param maxEngineKeyId the highest id in the engine's range, or 0. Only the registry's response has it apart from {@code maxIssuedKeyId}.
 */
public record KeyChanges(int maxIssuedKeyId, List<Integer> revokedKeyIds, int maxEngineKeyId) {
    public static final KeyChanges NONE = new KeyChanges(0, List.of());

    public KeyChanges {
        revokedKeyIds = List.copyOf(revokedKeyIds);
    }

    public KeyChanges(int maxIssuedKeyId, List<Integer> revokedKeyIds) {
        this(maxIssuedKeyId, revokedKeyIds, 0);
    }
}
