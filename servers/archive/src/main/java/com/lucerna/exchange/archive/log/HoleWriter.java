package com.lucerna.exchange.archive.log;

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
