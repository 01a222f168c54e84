package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.engine.Engine;
import java.util.function.IntFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Lets the engine prefetch for several small entries at once when they are waiting. It changes no state. */
public final class BacklogPrefetcher {
    private static final int WINDOW_BYTES = 8 << 10;
    private static final int MAX_WINDOW_ENTRY_COUNT = 128;

    private final UnsafeBuffer window = new UnsafeBuffer(new byte[WINDOW_BYTES]);
    private int coveredCount;

    /**
     * Must precede each entry.
     *
     * @param entryByDistance returns that entry for 0 and the later ones for higher values, or null where the run ends
     */
    public void prefetchEntries(Engine engine, IntFunction<@Nullable LogEntry> entryByDistance) {
        if (coveredCount == 0 && entryByDistance.apply(1) != null) {
            int length = 0;
            for (LogEntry entry;
                    coveredCount < MAX_WINDOW_ENTRY_COUNT
                            && (entry = entryByDistance.apply(coveredCount)) != null
                            && entry.getKind() == EntryKind.BATCH
                            && length + entry.getPayloadLength() <= WINDOW_BYTES;
                    coveredCount++) {
                window.putBytes(length, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
                length += entry.getPayloadLength();
            }
            if (coveredCount > 1) {
                engine.prefetchBatches(window, 0, length);
            }
        }
        coveredCount = Math.max(0, coveredCount - 1);
    }
}
