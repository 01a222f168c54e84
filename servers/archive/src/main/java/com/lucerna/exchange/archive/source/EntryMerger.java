package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.operator.state.LogEntry;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins exported entries to the archived ones. Each stream starts at an entry that the archive holds, because a restore
 * or a rolled-back disk can make the cluster replace entries. If that entry differs, later streams start earlier until
 * one finds the last common entry.
 */
final class EntryMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryMerger.class);

    private final ArchivedLog log;
    private final LogWriter writer;
    private LogCursor cursor;

    /** The lowest position that is known to differ, or 0. */
    private long conflictPosition;

    /** During a conflict, the highest position that cannot be compared. */
    private long unavailablePosition;

    private long searchDistance;

    /** The position that follows a hole, or 0. */
    private long resumePosition;

    private boolean isPrefixCommon;

    EntryMerger(ArchivedLog log, LogWriter writer) {
        this.log = log;
        this.writer = writer;
        cursor = new LogCursor(log);
    }

    /** Returns the position to request from an operator that has verified {@code verifiedPosition}. */
    long getStartPosition(long verifiedPosition) {
        if (conflictPosition != 0) {
            return Math.max(unavailablePosition + 1, conflictPosition - searchDistance);
        }
        return resumePosition != 0 ? resumePosition : Math.max(1, Math.min(log.getLastPosition(), verifiedPosition));
    }

    void startStream() {
        isPrefixCommon = conflictPosition != 0 && conflictPosition == unavailablePosition + 1;
    }

    /** Returns the position through which the operators need not keep their log. */
    long getArchivedPosition() {
        return conflictPosition == 0 ? writer.getDurablePosition() : 0;
    }

    /** Takes the stream's next entry, and returns false if a new stream must start. */
    boolean mergeEntry(LogEntry entry) throws IOException {
        long position = entry.getPosition();
        if (position <= log.getLastPosition()) {
            LogEntry archived = cursor.readEntry(position);
            if (archived == null || isSameEntry(archived, entry)) {
                isPrefixCommon = true;
                conflictPosition = position >= conflictPosition ? 0 : conflictPosition;
                return true;
            }
            if (!isPrefixCommon) {
                searchDistance = conflictPosition == 0 ? 1 : 2 * searchDistance;
                conflictPosition = position;
                return false;
            }
            LOGGER.warn(
                    "the cluster has replaced the entries from position={} to position={}; the archived ones move to the directory abandoned",
                    position,
                    log.getLastPosition());
            writer.truncateLog(position);
            cursor.close();
            cursor = new LogCursor(log);
        }
        writer.appendEntry(entry);
        cursor.close();
        conflictPosition = 0;
        unavailablePosition = 0;
        resumePosition = 0;
        return true;
    }

    /** Reacts to {@code position} being pruned on every operator. The snapshot at {@code checkpointPosition} ends a hole. */
    void skipPrunedPosition(long position, long checkpointPosition) {
        if (position < conflictPosition) {
            unavailablePosition = position;
            searchDistance = 1;
        } else if (checkpointPosition >= position) {
            conflictPosition = 0;
            resumePosition = checkpointPosition + 1;
            LOGGER.warn(
                    "no operator holds position={}; the archive continues at position={}", position, resumePosition);
        }
    }

    private static boolean isSameEntry(LogEntry left, LogEntry right) {
        boolean isHashKnown = left.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH
                && right.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH;
        return left.getKind() == right.getKind()
                && left.getGeneration() == right.getGeneration()
                && left.getTimeMs() == right.getTimeMs()
                && (!isHashKnown || left.getExpectedHashPrefix() == right.getExpectedHashPrefix())
                && wrapPayload(left).compareTo(wrapPayload(right)) == 0;
    }

    private static DirectBuffer wrapPayload(LogEntry entry) {
        return new UnsafeBuffer(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    }
}
