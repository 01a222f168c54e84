package com.lucerna.exchange.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EventBacklogTest {
    private static final int EVENT_BYTES = 1_000;
    private static final int BUDGET_EVENT_COUNT = 200;

    private final EventBacklog.Budget budget = new EventBacklog.Budget((long) BUDGET_EVENT_COUNT * EVENT_BYTES);
    private final EventBacklog backlog = new EventBacklog(budget);

    @Test
    void dropsTheOldestRangesOfAllBacklogsBeyondTheBudget() {
        var quiet = new EventBacklog(budget);
        appendEvents(quiet, 1, 2);
        appendEvents(backlog, 1, 1_000);

        assertThat(listCursors(quiet)).isEmpty();
        assertThat(listCursors(backlog))
                .hasSizeBetween(BUDGET_EVENT_COUNT / 2, BUDGET_EVENT_COUNT)
                .endsWith(999);
    }

    @Test
    void holdsNoCursorBetweenOrBeforeItsRanges() {
        appendEvents(backlog, 1, 3);
        appendEvents(backlog, 5, 7);
        assertThat(listCursors(backlog)).containsExactly(1, 2, 5, 6);

        backlog.removeRangesBefore(6);
        assertThat(listCursors(backlog)).containsExactly(5, 6);

        appendEvents(backlog, 6, 8);
        assertThat(listCursors(backlog)).containsExactly(6, 7);
    }

    private static void appendEvents(EventBacklog target, long startCursor, long endCursor) {
        var block = new EventBlock();
        block.appendEvent(new UnsafeBuffer(new byte[EVENT_BYTES]), 0, EVENT_BYTES);
        LongStream.range(startCursor, endCursor).forEach(cursor -> target.appendRange(block, cursor, cursor + 1));
    }

    private static long[] listCursors(EventBacklog source) {
        return LongStream.range(0, 2_000)
                .filter(cursor -> source.findRange(cursor) != null)
                .toArray();
    }
}
