package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.transport.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The connections that a session opens to further gateways while its attempt has had no {@code Hello}. A silent gateway would
 * otherwise cost the whole timeout, and a shorter timeout would abandon the handshakes of a busy one. Indexes refer to the
 * session's own order of the gateways.
 */
final class ParallelAttempts {
    static final int NO_INDEX = -1;

    private final Map<Link, Integer> indexesByLink = new LinkedHashMap<>();
    private final int gatewayCount;
    private int firstIndex;
    private int lastIndex;
    private long delayMs;
    private long nextStartMs;

    ParallelAttempts(int gatewayCount) {
        this.gatewayCount = gatewayCount;
    }

    /** Starts over beside an attempt at {@code attemptIndex}, with one further gateway after each {@code newDelayMs}. */
    void restartAfter(int attemptIndex, long newDelayMs, long nowMs) {
        firstIndex = attemptIndex;
        lastIndex = attemptIndex;
        delayMs = newDelayMs;
        nextStartMs = nowMs + delayMs;
    }

    /** Returns the gateway to connect to now, which is never {@code excludedIndex}, or {@link #NO_INDEX}. */
    int pollDueIndex(int excludedIndex, long nowMs) {
        while (nowMs >= nextStartMs && (lastIndex + 1) % gatewayCount != firstIndex) {
            lastIndex = (lastIndex + 1) % gatewayCount;
            if (lastIndex != excludedIndex) {
                nextStartMs = nowMs + delayMs;
                return lastIndex;
            }
        }
        return NO_INDEX;
    }

    void addLink(Link link, int index) {
        indexesByLink.put(link, index);
    }

    /** Returns the index of {@code link}, which the caller then owns, or {@link #NO_INDEX} if it is none of these. */
    int removeLink(Link link) {
        Integer index = indexesByLink.remove(link);
        return index == null ? NO_INDEX : index;
    }

    void closeLinks() {
        List<Link> links = List.copyOf(indexesByLink.keySet());
        indexesByLink.clear();
        links.forEach(Link::close);
    }
}
