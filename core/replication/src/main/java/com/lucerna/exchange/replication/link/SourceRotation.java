package com.lucerna.exchange.replication.link;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the operator to request log entries from. No source is selected twice without progress until every source has
 * been, and each such round doubles the caller's timeouts, so that they come to exceed any round trip.
 */
public final class SourceRotation<T> {
    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final Set<T> triedSources = new HashSet<>();
    private int backoffExponent;

    /** Returns the first untried element of {@code candidates} in {@code preference}, or null if there are none at all. */
    public @Nullable T selectSource(Collection<T> candidates, Comparator<T> preference) {
        if (!candidates.isEmpty() && triedSources.containsAll(candidates)) {
            triedSources.clear();
            backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
        }
        T selected = candidates.stream()
                .filter(candidate -> !isTried(candidate))
                .min(preference)
                .orElse(null);
        if (selected != null) {
            triedSources.add(selected);
        }
        return selected;
    }

    /** Returns whether {@code source} was selected in this round. */
    public boolean isTried(T source) {
        return triedSources.contains(source);
    }

    /** Records that a source has delivered a new entry, which ends the backoff. */
    public void recordProgress() {
        triedSources.clear();
        backoffExponent = 0;
    }

    public long scaleTimeoutNs(long timeoutNs) {
        return timeoutNs << backoffExponent;
    }
}
