package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Writes consecutive entries that an {@link ArchivedLog} lacks before its last one. They appear in whole, durable segments. */
public final class HoleWriter {
    /** Bounds the sync, during which the same thread copies no new entry. */
    private static final long MAX_SEGMENT_BYTES = 16 << 20;

    private final ArchivedLog log;
    private final Path temporaryPath;
    private final EntryRun blockEntries = new EntryRun();
    private @Nullable Segment segment;

    public HoleWriter(ArchivedLog log) {
        this.log = log;
        temporaryPath = log.getDirectory().resolve("filling.tmp");
    }

    public void appendEntry(LogEntry entry) throws IOException {
        if (segment != null && segment.isFull(MAX_SEGMENT_BYTES, entry.getTimeMs())) {
            commitEntries();
        }
        blockEntries.addEntry(entry);
        if (blockEntries.getLength() >= LogWriter.MAX_BLOCK_BYTES) {
            writeBlock();
        }
    }

    /** Adds the appended entries to the log. */
    public void commitEntries() throws IOException {
        writeBlock();
        if (segment != null) {
            try (var file = new SegmentFile(temporaryPath, StandardOpenOption.WRITE)) {
                file.truncateFile(segment.sizeBytes());
            }
            log.insertSegment(segment);
            segment = null;
        }
    }

    /**
     * Extends the hole that follows {@code lastPosition} back to {@code firstPosition}. The segments of the removed entries
     * stay in the subdirectory {@code abandoned}.
     */
    public void removeEntries(long firstPosition, long lastPosition) throws IOException {
        synchronized (log) {
            log.markRemoved(firstPosition);
            for (Segment removed : log.listSegments().reversed()) {
                if (removed.range().lastPosition() >= firstPosition
                        && removed.range().lastPosition() <= lastPosition) {
                    Path copy = OpenSegmentRepair.copyToAbandoned(removed.path());
                    log.removeSegment(removed);
                    DurableFiles.deleteFile(removed.path());
                    copyEntriesBefore(copy, firstPosition);
                }
            }
        }
    }

    private void copyEntriesBefore(Path source, long endPosition) throws IOException {
        var entries = new EntryRun();
        try (var file = new SegmentFile(source)) {
            for (Segment run : Segment.scanValidRuns(source)) {
                long lastPosition = Math.min(run.range().lastPosition(), endPosition - 1);
                long fileOffset = 0;
                for (long position = run.range().firstPosition(); position <= lastPosition; ) {
                    SegmentFile.Block block = file.findBlock(fileOffset, position);
                    file.readEntries(block, entries);
                    fileOffset = block.getEndOffset();
                    for (int index = 0; index < entries.getCount() && position <= lastPosition; index++, position++) {
                        appendEntry(entries.getEntry(index));
                    }
                }
                commitEntries();
            }
        }
    }

    private void writeBlock() throws IOException {
        if (!blockEntries.isEmpty()) {
            try (var file = new SegmentFile(temporaryPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                SegmentFile.Block block = file.writeBlock(segment == null ? 0 : segment.sizeBytes(), blockEntries);
                segment = Segment.extendSegment(temporaryPath, segment, block);
            }
            blockEntries.clear();
        }
    }
}
