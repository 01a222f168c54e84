package com.lucerna.exchange.client.history;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of history. It may be short, or empty, although another follows.
 *
 * @param gaps the periods that concern the query and whose history the archive of this page lacks; another may answer the next
 * @param nextQuery the query for the next page, or null after the last
 */
public record HistoryPage<T>(
        List<T> rows, List<Gap> gaps, @Nullable HistoryQuery<T> nextQuery) {
    /**
     * A period before the archive's start, past its retention, or in a hole. Both times are inclusive.
     *
     * @param isExpired whether it is past the retention
     */
    public record Gap(long fromTimeMs, long toTimeMs, boolean isExpired) {
        public Gap(long fromTimeMs, long toTimeMs) {
            this(fromTimeMs, toTimeMs, false);
        }

        @Override
        public String toString() {
            return (fromTimeMs == 0 ? "up" : "from " + Instant.ofEpochMilli(fromTimeMs)) + " to "
                    + Instant.ofEpochMilli(toTimeMs);
        }
    }
}
