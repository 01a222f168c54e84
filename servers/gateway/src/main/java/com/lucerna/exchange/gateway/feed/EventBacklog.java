package com.lucerna.exchange.gateway.feed;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The live events of one stream that some subscriber has not had yet. All subscribers share this copy, so one that falls
 * behind briefly costs the operator nothing.
 */
final class EventBacklog {
    private static final int MAX_RANGE_BYTES = 16 << 10;
    private static final int RANGE_OVERHEAD_BYTES = 256;

    /** The memory of several backlogs. The oldest range of any of them is dropped first. */
    static final class Budget {
        private final SequencedSet<Range> ranges = new LinkedHashSet<>();
        private final long maxBytes;
        private long usedBytes;

        Budget(long maxBytes) {
            this.maxBytes = maxBytes;
        }
    }

    /** The events from {@code startCursor} up to {@code endCursor}. */
    final class Range {
        final EventBlock events = new EventBlock();
        final long startCursor;
        long endCursor;
        private int chargedBytes;

        private Range(long startCursor) {
            this.startCursor = startCursor;
        }

        private void remove() {
            rangesByStart.remove(startCursor);
            budget.ranges.remove(this);
            budget.usedBytes -= chargedBytes;
        }
    }

    private final NavigableMap<Long, Range> rangesByStart = new TreeMap<>();
    private final Budget budget;

    EventBacklog(Budget budget) {
        this.budget = budget;
    }

    /** Copies a range, which has no events if {@code events} is null. One that overlaps the newest replaces the backlog. */
    void appendRange(@Nullable EventBlock events, long startCursor, long endCursor) {
        Range range = rangesByStart.isEmpty() ? null : rangesByStart.lastEntry().getValue();
        if (range != null && startCursor < range.endCursor) {
            removeRangesBefore(Long.MAX_VALUE);
        }
        if (range == null || range.endCursor != startCursor || range.events.getLength() >= MAX_RANGE_BYTES) {
            range = new Range(startCursor);
            rangesByStart.put(startCursor, range);
            budget.ranges.add(range);
        }
        if (events != null) {
            range.events.appendBlock(events);
        }
        range.endCursor = endCursor;
        budget.usedBytes -= range.chargedBytes;
        range.chargedBytes = RANGE_OVERHEAD_BYTES + range.events.getBuffer().capacity();
        budget.usedBytes += range.chargedBytes;
        while (budget.usedBytes > budget.maxBytes) {
            budget.ranges.getFirst().remove();
        }
    }

    @Nullable
    Range findRange(long cursor) {
        Map.Entry<Long, Range> entry = rangesByStart.floorEntry(cursor);
        return entry == null || cursor >= entry.getValue().endCursor ? null : entry.getValue();
    }

    void removeRangesBefore(long cursor) {
        while (!rangesByStart.isEmpty() && rangesByStart.firstEntry().getValue().endCursor <= cursor) {
            rangesByStart.firstEntry().getValue().remove();
        }
    }
}
