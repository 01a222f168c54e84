package com.lucerna.exchange.consensus;

import java.util.Set;

/**
 * The servers that a recovery waits for. It ends as soon as either set is empty: all peers together hold every committed
 * entry, and all witnesses together know of every released one.
 */
public record MissingEvidence(Set<Integer> peerIds, Set<Integer> witnessIds) {
    public static final MissingEvidence NONE = new MissingEvidence(Set.of(), Set.of());

    public boolean isBlocking() {
        return !peerIds.isEmpty() && !witnessIds.isEmpty();
    }
}
