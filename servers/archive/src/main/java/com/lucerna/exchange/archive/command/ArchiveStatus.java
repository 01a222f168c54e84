package com.lucerna.exchange.archive.command;

import com.lucerna.exchange.archive.log.LogRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of an archive's {@code /status}.
 *
 * @param source the operator that exports the log now
 * @param archivedPosition the last input position that is durable here
 * @param lagMs the age of the last entry; an idle cluster logs an entry every 500 ms
 * @param indexedPosition the last position that history reads cover; 0 during the replay after a start
 * @param stalledPosition the input position at which the index's engine is stalled; otherwise 0
 * @param replayStartTimeMs the log time of the earliest snapshot that the log continues, or 0 if there is none
 * @param expiryTimeMs the time before which the history has expired, or 0 without a retention
 * @param holes the missing positions between the first and the last entry
 */
public record ArchiveStatus(
        int formatVersion,
        int archiveId,
        int maxRulesVersion,
        @Nullable String source,
        long firstPosition,
        long archivedPosition,
        long lagMs,
        long indexedPosition,
        long indexLagMs,
        long stalledPosition,
        long logBytes,
        List<Long> snapshotEpochs,
        long replayStartTimeMs,
        long expiryTimeMs,
        List<LogRange> holes,
        List<String> alarms) {
    static final int FORMAT_VERSION = 1;
}
