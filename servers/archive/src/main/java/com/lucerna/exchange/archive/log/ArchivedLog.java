package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that an archive holds: those in its segments, and the latest ones, which {@link LogWriter} has yet to
 * write. Thread-safe; only the writer changes it.
 */
public final class ArchivedLog {
    private static final String TRUNCATION_FILE_NAME = "truncated-from";

    private final Path directory;

    /** By first position. */
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();

    private final EntryRun unwrittenEntries = new EntryRun();
    private volatile long lastPosition;
    private volatile long lastTimeMs;
    private int truncationCount;
    private long searchedPosition = Long.MAX_VALUE;
    private boolean hasUnannouncedInsertion;

    /** The index has skipped no hole after this position, in any process. */
    private long maxIndexablePosition;

    /** Lists the segments of {@code directory}. It changes no file. */
    public ArchivedLog(Path directory) {
        this.directory = directory;
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Segment.describeSealed(file).ifPresent(this::putSegment);
            }
            Segment.scanValidRuns(directory.resolve(Segment.OPEN_NAME)).forEach(this::putSegment);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the archived log in directory=" + directory, e);
        }
        resetEnd();
        maxIndexablePosition = lastPosition;
    }

    /** Returns the position of the last entry, or 0. */
    public long getLastPosition() {
        return lastPosition;
    }

    public long getLastTimeMs() {
        return lastTimeMs;
    }

    /** Returns a number that changes whenever entries are replaced or inserted, which invalidates every {@link LogCursor}. */
    public synchronized int getTruncationCount() {
        return truncationCount;
    }

    /** Returns the runs of consecutive entries in ascending order. A hole lies between each two. */
    public synchronized List<LogRange> listRanges() {
        List<LogRange> ranges = new ArrayList<>();
        segments.values().forEach(segment -> addRange(ranges, segment.range()));
        if (!unwrittenEntries.isEmpty()) {
            LogEntry first = unwrittenEntries.getEntry(0);
            addRange(ranges, new LogRange(first.getPosition(), first.getTimeMs(), lastPosition, lastTimeMs));
        }
        return ranges;
    }

    private static void addRange(List<LogRange> ranges, LogRange range) {
        boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().lastPosition() + 1 == range.firstPosition();
        ranges.add(isAdjacent ? ranges.removeLast().extendTo(range) : range);
    }

    /** Returns the missing positions between the ranges, with the log times of the entries around them. */
    public List<LogRange> listHoles() {
        List<LogRange> ranges = listRanges();
        return IntStream.range(1, ranges.size())
                .mapToObj(index -> new LogRange(
                        ranges.get(index - 1).lastPosition() + 1,
                        ranges.get(index - 1).lastTimeMs(),
                        ranges.get(index).firstPosition() - 1,
                        ranges.get(index).firstTimeMs()))
                .toList();
    }

    public synchronized long getSizeBytes() {
        return segments.values().stream().mapToLong(Segment::sizeBytes).sum();
    }

    /** Deletes the sealed segments that end before {@code position}, the oldest first. */
    public void deleteSegmentsBefore(long position) {
        for (Segment segment : listSegments()) {
            if (segment.range().lastPosition() < position && segment.equals(segment.toSealed())) {
                removeSegment(segment);
                DurableFiles.deleteFile(segment.path());
            }
        }
    }

    /** Returns the first position that a truncation has removed since {@link #clearTruncatedPosition}, in any process. */
    public synchronized OptionalLong findTruncatedPosition() {
        return DurableFiles.readPosition(directory.resolve(TRUNCATION_FILE_NAME))
                .map(OptionalLong::of)
                .orElseGet(OptionalLong::empty);
    }

    /** Does nothing if the log was truncated again after {@link #getTruncationCount} returned {@code handledCount}. */
    public synchronized void clearTruncatedPosition(int handledCount) {
        if (truncationCount == handledCount) {
            DurableFiles.deleteFile(directory.resolve(TRUNCATION_FILE_NAME));
        }
    }

    synchronized void saveTruncatedPosition(long position) {
        DurableFiles.replaceFile(
                directory.resolve(TRUNCATION_FILE_NAME),
                Long.toString(Math.min(position, findTruncatedPosition().orElse(position))),
                DurableFiles.Access.PUBLIC);
    }

    /** Adds a durable segment to a hole. Rows after the hole lack its outputs, so the index treats this as a truncation there. */
    synchronized void insertSegment(Segment segment) throws IOException {
        long firstPosition = segment.range().firstPosition();
        // Without the entry before it, the index could not execute the segment.
        if (firstPosition == 1 || findSegment(firstPosition - 1) != null) {
            if (firstPosition <= Math.max(searchedPosition, maxIndexablePosition)) {
                saveTruncatedPosition(firstPosition);
            }
            hasUnannouncedInsertion = true;
        }
        renameSegment(segment.path(), segment.toSealed());
        DurableFiles.syncDirectory(directory);
    }

    /** Records that a hole now starts at {@code position}, for which no server has been asked. */
    synchronized void markRemoved(long position) {
        searchedPosition = Math.min(searchedPosition, position - 1);
        invalidateIndex(position);
    }

    /** Makes the indexer start again, and rebuild an index that has reached {@code position}. */
    public synchronized void invalidateIndex(long position) {
        saveTruncatedPosition(position);
        truncationCount++;
    }

    /** Returns the position up to which every server has been asked for the missing entries. The index skips no later hole. */
    public synchronized long getSearchedPosition() {
        return searchedPosition;
    }

    /** Also announces the inserted segments, so that the index restarts once for all segments of a download. */
    public synchronized void setSearchedPosition(long position) {
        searchedPosition = position;
        maxIndexablePosition = Math.max(maxIndexablePosition, position);
        truncationCount += hasUnannouncedInsertion ? 1 : 0;
        hasUnannouncedInsertion = false;
    }

    public Path getDirectory() {
        return directory;
    }

    synchronized @Nullable Segment findSegment(long position) {
        Map.Entry<Long, Segment> floor = segments.floorEntry(position);
        return floor != null && position <= floor.getValue().range().lastPosition() ? floor.getValue() : null;
    }

    synchronized List<Segment> listSegments() {
        return List.copyOf(segments.values());
    }

    /** Replaces {@code target} with the unwritten entries from {@code position} on, and returns whether that is one. */
    synchronized boolean copyUnwrittenEntries(long position, EntryRun target) {
        target.clear();
        for (LogEntry entry; (entry = unwrittenEntries.findEntry(position + target.getCount())) != null; ) {
            target.addEntry(entry);
        }
        return !target.isEmpty();
    }

    /** Returns the length of all unwritten entries. */
    synchronized int addUnwrittenEntry(LogEntry entry) {
        unwrittenEntries.addEntry(entry);
        lastTimeMs = entry.getTimeMs();
        lastPosition = entry.getPosition();
        return unwrittenEntries.getLength();
    }

    /** Records that {@code segment} now holds the unwritten entries. */
    synchronized void markWritten(Segment segment) {
        putSegment(segment);
        unwrittenEntries.clear();
    }

    /** Holds the lock across the rename, so that no cursor opens a path that has just changed. */
    synchronized void renameSegment(Path previousPath, Segment segment) throws IOException {
        Files.move(previousPath, segment.path(), StandardCopyOption.ATOMIC_MOVE);
        putSegment(segment);
    }

    synchronized void putSegment(Segment segment) {
        segments.put(segment.range().firstPosition(), segment);
    }

    synchronized void removeSegment(Segment segment) {
        segments.remove(segment.range().firstPosition());
    }

    synchronized void markTruncated() {
        resetEnd();
        truncationCount++;
    }

    synchronized void resetEnd() {
        LogRange last = segments.isEmpty()
                ? new LogRange(0, 0, 0, 0)
                : segments.lastEntry().getValue().range();
        lastTimeMs = last.lastTimeMs();
        lastPosition = last.lastPosition();
    }
}
