package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogCursor;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins exported entries to the archived ones. Each stream starts at an entry that the archive holds, because a restore
 * or a rolled-back disk can make the cluster replace entries. If that entry differs, later streams start earlier until
 * one finds the last common entry. If the operators have pruned that far, only the entries that a registered checkpoint
 * confirms are kept.
 */
final class EntryMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryMerger.class);

    private final ArchivedLog log;
    private final LogWriter writer;
    private final HistoryCheck history;
    private final LongConsumer snapshotRemover;
    private LogCursor cursor;

    /** Whether an entry has been appended since the start, so that the earlier ones have been compared. */
    private boolean hasAppendedEntry;

    /** Unless -1, no stream may start before the entries up to this position have been compared with the registry. */
    private long unconfirmedPosition = -1;

    /** The lowest position that is known to differ, or 0. */
    private long conflictPosition;

    /** During a conflict, the highest position that cannot be compared. */
    private long unavailablePosition;

    private long searchDistance;

    /** The position that follows a hole, or 0.  */
    private long resumePosition;

    private boolean isPrefixCommon;

    /** Whether an archived entry that the operators have pruned is not of their term at its position. */
    private boolean hasOutdatedEntry;

    /** Whether the stream began at entries that the archive cannot read. If the next one differs, the fork may be anywhere before it. */
    private boolean isStartUnreadable;

    /** The registry's last answer, and the highest position that it considered, or 0. */
    private long confirmedPosition;

    private long comparedPosition;

    /** {@code snapshotRemover} durably removes the snapshots from the given position on. */
    EntryMerger(ArchivedLog log, LogWriter writer, LongConsumer snapshotRemover, HistoryCheck history) {
        this.snapshotRemover = snapshotRemover;
        this.history = history;

        this.log = log;
        this.writer = writer;
        cursor = new LogCursor(log);
    }

    /** Returns the position to request from an operator that has verified {@code verifiedPosition}. */
    long getStartPosition(long verifiedPosition) {
        if (conflictPosition != 0) {
            return Math.max(unavailablePosition + 1, conflictPosition - searchDistance);
        }
        if (resumePosition != 0 && !isHistoryReplaced()) {
            return resumePosition;
        }
        return Math.max(1, Math.min(log.getLastPosition(), verifiedPosition));
    }

    /** Returns whether a search is in progress, which may end the next stream at its first entry. */
    boolean isProbing() {
        return conflictPosition != 0;
    }

    /** Returns whether the cluster may have replaced archived entries. */
    boolean mayHaveFork() {
        return conflictPosition != 0 || unconfirmedPosition >= 0 || isHistoryReplaced();
    }

    private boolean isHistoryReplaced() {
        return hasOutdatedEntry || history.isReplaced();
    }

    /**
     * Takes an operator's answer that it has pruned {@code position}, whose term starts at {@code termStartPosition}, unless that
     * is 0, and at {@code minTimeMs}.
     */
    void checkPrunedEntry(long position, long termStartPosition, long minTimeMs) {
        if (position == log.getLastPosition() && position > 0) {
            hasOutdatedEntry |=
                    log.getLastTimeMs() < minTimeMs || isOfAnotherTerm(position, termStartPosition, minTimeMs);
        }
    }

    /** Unlike the order of log times, this holds also if a leader's clock was behind the entries that it replaced. */
    private boolean isOfAnotherTerm(long position, long termStartPosition, long termStartTimeMs) {
        try (var termCursor = new LogCursor(log)) {
            LogEntry start = termCursor.readIntactEntry(termStartPosition);
            if (start == null || start.getTimeMs() != termStartTimeMs) {
                return start != null;
            }
            long termId = start.getTermId();
            LogEntry last = termCursor.readIntactEntry(position);
            return last != null && last.getKind() != EntryKind.COMMIT && last.getTermId() != termId;
        }
    }

    void startStream() {
        isPrefixCommon = conflictPosition == 1;
        isStartUnreadable = false;
    }

    /**
     * Returns the position after the last entry that a registered checkpoint confirms, where a stream needs no entry to
     * compare. Returns nothing while the registry has not answered.
     */
    OptionalLong pollConfirmedStart() {
        long maxPosition = conflictPosition != 0 ? conflictPosition - 1 : log.getLastPosition();
        if (maxPosition != comparedPosition) {
            OptionalLong answer = history.pollConfirmedPosition(maxPosition);
            if (answer.isEmpty()) {
                return answer;
            }
            confirmedPosition = answer.getAsLong();
            comparedPosition = maxPosition;
        }
        return OptionalLong.of(confirmedPosition + 1);
    }

    /** Starts a stream at {@link #pollConfirmedStart}. */
    void startConfirmedStream() {
        isPrefixCommon = true;
    }

    /** Returns whether a stream may start. Before that, it removes the entries that may belong to a replaced history. */
    boolean prepareStream() throws IOException {
        if (unconfirmedPosition < 0) {
            return true;
        }
        OptionalLong answer = history.pollConfirmedPosition(unconfirmedPosition);
        if (answer.isEmpty()) {
            return false;
        }
        resumePosition = answer.getAsLong() + 1;

        if (resumePosition <= log.getLastPosition()) {
            abandonEntries(resumePosition);
        }
        unconfirmedPosition = -1;
        conflictPosition = 0;
        unavailablePosition = 0;
        markHistoryFollowed();
        return true;
    }

    /** A snapshot can lie after the last entry, and then no comparison of entries has confirmed it. */
    private void markHistoryFollowed() {
        snapshotRemover.accept(log.getLastPosition() + 1);
        history.markFollowed();
        hasOutdatedEntry = false;
    }

    private void abandonEntries(long position) throws IOException {
        LOGGER.warn(
                "the entries from position={} to position={} are replaced; they move to the directory abandoned",
                position,
                log.getLastPosition());
        // The snapshots go first, so that a crash repeats both steps.
        snapshotRemover.accept(position);
        writer.truncateLog(position);
        cursor.close();
        cursor = new LogCursor(log);
        confirmedPosition = 0;
        comparedPosition = 0;
    }

    /** Returns the position through which the operators need not keep their log. */
    long getArchivedPosition() {
        return mayHaveFork() ? 0 : writer.getDurablePosition();
    }

    /** Returns the last position that is known to belong to the cluster's history, or 0. */
    long getComparedPosition() {
        return hasAppendedEntry ? getArchivedPosition() : 0;
    }

    /** Takes the stream's next entry, and returns false if a new stream must start. */
    boolean mergeEntry(LogEntry entry) throws IOException {
        long position = entry.getPosition();
        if (position <= log.getLastPosition()) {
            LogEntry archived = cursor.readIntactEntry(position);
            if (archived == null && !isPrefixCommon) {
                isStartUnreadable = true;
                return true;
            }
            if (archived == null || isSameEntry(archived, entry)) {
                isPrefixCommon = true;
                conflictPosition = position >= conflictPosition ? 0 : conflictPosition;
                return true;
            }
            if (!isPrefixCommon && isStartUnreadable) {
                unconfirmedPosition = position - 1;
                return false;
            }
            if (!isPrefixCommon) {
                searchDistance = conflictPosition == 0 ? 1 : 2 * searchDistance;
                conflictPosition = position;
                checkSearchEnd();
                return false;
            }
            abandonEntries(position);
        }
        if (isHistoryReplaced()) {
            markHistoryFollowed();
        }
        if (position > log.getLastPosition() + 1) {
            LOGGER.warn(
                    "no reachable operator holds position={}; the archive continues at position={}",
                    log.getLastPosition() + 1,
                    position);
        }
        writer.appendEntry(entry);
        cursor.close();
        conflictPosition = 0;
        unavailablePosition = 0;
        resumePosition = 0;

        hasAppendedEntry = true;
        return true;
    }

    /**
     * Reacts to {@code position} being pruned on every operator. An empty archive starts after {@code
     * checkpointPosition}, because earlier entries may be pruned during the copy. Any other archive has a hole, which is
     * left to the {@link HoleFiller}.
     *
     * @param owedPosition the first position that the operators keep for the archives. It bounds a hole if it is earlier,
     *     because they count no archive that lacks it.
     */
    void skipPrunedPosition(long position, long checkpointPosition, long owedPosition) {
        if (position < conflictPosition) {
            unavailablePosition = position;
            searchDistance = 1;
            checkSearchEnd();
        } else if (conflictPosition != 0 || isHistoryReplaced()) {
            unconfirmedPosition = conflictPosition != 0 ? conflictPosition - 1 : log.getLastPosition();

        } else if (checkpointPosition >= position) {
            boolean isOwed = log.getLastPosition() > 0 && owedPosition > position;
            resumePosition = isOwed ? Math.min(owedPosition, checkpointPosition + 1) : checkpointPosition + 1;
        } else if (position > 1 && owedPosition > position) {
            // No later checkpoint is registered until an archive has its entries.
            resumePosition = owedPosition;
        }
    }

    /** If the first entry that the operators hold differs, the histories may part at any earlier one. */
    private void checkSearchEnd() {
        if (unavailablePosition > 0 && conflictPosition == unavailablePosition + 1) {
            unconfirmedPosition = unavailablePosition;
        }
    }

    static boolean isSameEntry(LogEntry left, LogEntry right) {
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
