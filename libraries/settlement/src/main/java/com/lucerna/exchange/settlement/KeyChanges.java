package com.lucerna.exchange.settlement;

import java.util.List;

/**
 * What a restore must not undo about API keys, whose secrets follow from their ids.
 *
 * @param maxIssuedKeyId the highest id of an issued key, or 0
 */
public record KeyChanges(int maxIssuedKeyId, List<Integer> revokedKeyIds) {
    public static final KeyChanges NONE = new KeyChanges(0, List.of());

    public KeyChanges {
        revokedKeyIds = List.copyOf(revokedKeyIds);
    }
}
