package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.SessionRecord;

/**
 * The part of {@link InputPrefetcher} that walks the stored results which each frame confirms. If it confirms them all,
 * the walk proceeds from both ends of the list.
 */
final class ResultPrefetcher {
    private static final int MAX_STEP_COUNT = 32;

    private final Table results;
    private final long[] fronts;
    private final long[] backs;
    private final int[] remainingCounts;
    private int walkCount;

    ResultPrefetcher(Table results, int capacity) {
        this.results = results;
        fronts = new long[capacity];
        backs = new long[capacity];
        remainingCounts = new int[capacity];
    }

    /** The walks of the previous window must have ended. */
    void addFrame(long frame, long session) {
        long front = results.getRecord(SessionRecord.RESULTS.head().get(session));
        long back = results.getRecord(SessionRecord.RESULTS.tail().get(session));
        Prefetcher.touchRecord(front);
        Prefetcher.touchRecord(back);
        long confirmedCount = WireFields.FIRST_SEQUENCE.get(frame)
                - 1
                - WireFields.UNCONFIRMED_COUNT.get(frame)
                - SessionRecord.CONFIRMED_SEQUENCE.get(session);
        int storedCount = SessionRecord.RESULT_COUNT.get(session);
        boolean confirmsAll = confirmedCount >= storedCount;
        int stepCount =
                (int) Math.min(confirmsAll ? (storedCount - 1) >> 1 : Math.max(0, confirmedCount), MAX_STEP_COUNT);
        fronts[walkCount] = front;
        backs[walkCount] = confirmsAll ? back : results.getRecord(Table.NO_INDEX);
        remainingCounts[walkCount] = stepCount;
        walkCount += -stepCount >>> 31;
    }

    /** Takes one step of each walk, and returns whether any has steps left. */
    boolean advanceWalks() {
        int keptCount = 0;
        for (int i = 0; i < walkCount; i++) {
            long front = results.getRecord(SessionRecord.RESULTS.next().get(fronts[i]));
            long back = results.getRecord(SessionRecord.RESULTS.previous().get(backs[i]));
            Prefetcher.touchRecord(front);
            Prefetcher.touchRecord(back);
            int remainingCount = remainingCounts[i] - 1;
            fronts[keptCount] = front;
            backs[keptCount] = back;
            remainingCounts[keptCount] = remainingCount;
            keptCount += -remainingCount >>> 31;
        }
        walkCount = keptCount;
        return keptCount > 0;
    }
}
