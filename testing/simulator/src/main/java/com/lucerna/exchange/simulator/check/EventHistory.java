package com.lucerna.exchange.simulator.check;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.OrderBookReplica;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The events of each market as the subscribers received them, which must be the same for all (P3). */
public final class EventHistory {
    private final Verdict verdict;
    private final Map<Integer, TreeMap<Long, byte[]>> eventsByMarket = new TreeMap<>();

    public EventHistory(Verdict verdict) {
        this.verdict = verdict;
    }

    public void addEvent(int marketId, long sequence, DirectBuffer buffer, int offset, int length) {
        byte[] event = new byte[length];
        buffer.getBytes(offset, event);
        byte[] previous = getEvents(marketId).putIfAbsent(sequence, event);
        if (previous != null && !Arrays.equals(previous, event)) {
            verdict.report(
                    Promise.P3, "subscribers got different events for marketId=" + marketId + " sequence=" + sequence);
        }
    }

    public long countEvents() {
        return eventsByMarket.values().stream().mapToLong(Map::size).sum();
    }

    /** Compares the final book with the one that the events build, unless every subscriber missed the same event. */
    public void checkFinalDepth(Depth depth, int levelCount) {
        NavigableMap<Long, byte[]> events = getEvents(depth.marketId());
        if (!events.isEmpty() && events.lastKey() > depth.sequence()) {
            verdict.report(
                    Promise.P3,
                    "marketId=" + depth.marketId() + " ends at sequence=" + depth.sequence()
                            + " but a subscriber got sequence=" + events.lastKey());
        } else if (events.size() == depth.sequence()) {
            var book = new OrderBookReplica(depth.marketId());
            events.values().forEach(event -> book.applyEvent(new UnsafeBuffer(event), 0));
            if (!book.getDepth(levelCount).equals(depth)) {
                verdict.report(
                        Promise.P3, "the events build " + book.getDepth(levelCount) + " but the book is " + depth);
            }
        }
    }

    private NavigableMap<Long, byte[]> getEvents(int marketId) {
        return eventsByMarket.computeIfAbsent(marketId, _ -> new TreeMap<>());
    }
}
