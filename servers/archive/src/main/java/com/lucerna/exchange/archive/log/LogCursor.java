package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Reads an {@link ArchivedLog} by position, fastest in ascending order. Not thread-safe. */
public final class LogCursor implements AutoCloseable {
    private final ArchivedLog log;
    private final EntryRun entries = new EntryRun();
    private @Nullable SegmentFile file;
    private long segmentFirstPosition;
    private SegmentFile.@Nullable Block lastBlock;

    public LogCursor(ArchivedLog log) {
        this.log = log;
    }

    /**
     * Returns the entry, which is valid until the next call, or null if the archive does not hold it.
     *
     * @throws DamagedArchiveException if its block is damaged
     */
    public @Nullable LogEntry readEntry(long position) {
        LogEntry entry = entries.findEntry(position);
        if (entry != null || position > log.getLastPosition()) {
            return entry;
        }
        try {
            SegmentFile source = log.copyUnwrittenEntries(position, entries) ? null : openSegment(position);
            if (source != null) {
                long startOffset =
                        lastBlock != null && lastBlock.range().firstPosition() <= position ? lastBlock.fileOffset() : 0;
                lastBlock = source.findBlock(startOffset, position);
                source.readEntries(lastBlock, entries);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the archived entry at position=" + position, e);
        }
        return entries.findEntry(position);
    }

    /** Like {@link #readEntry}, but null for an entry in a damaged block too. */
    public @Nullable LogEntry readIntactEntry(long position) {
        try {
            return readEntry(position);
        } catch (DamagedArchiveException _) {
            return null;
        }
    }

    /** Like {@link #readEntry}, but null unless the last read has loaded the entry too. */
    public @Nullable LogEntry peekEntry(long position) {
        return entries.findEntry(position);
    }

    private @Nullable SegmentFile openSegment(long position) throws IOException {
        synchronized (log) {
            Segment segment = log.findSegment(position);
            if (segment == null) {
                return null;
            }
            if (file == null || segment.range().firstPosition() != segmentFirstPosition) {
                close();
                file = new SegmentFile(segment.path());
                segmentFirstPosition = segment.range().firstPosition();
            }
            return file;
        }
    }

    @Override
    public void close() {
        CloseHelper.quietClose(file);
        file = null;
        lastBlock = null;
    }
}
