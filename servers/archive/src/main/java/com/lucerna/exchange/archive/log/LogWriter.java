package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Appends to an {@link ArchivedLog}. One thread calls it. An I/O error is fatal, because a failed sync leaves the file's
 * content unknown; the next start keeps the valid blocks.
 */
public final class LogWriter implements AutoCloseable {
    public static final long DEFAULT_SEGMENT_BYTES = 64 << 20;

    static final int MAX_BLOCK_BYTES = 1 << 20;

    private final ArchivedLog log;
    private final Path openPath;
    private final long maxSegmentBytes;
    private final Executor syncExecutor;
    private final EntryRun blockEntries = new EntryRun();
    private @Nullable SegmentFile file;
    private @Nullable Segment openSegment;
    private long firstUnwrittenPosition;
    private CompletableFuture<?> sync = CompletableFuture.completedFuture(0);
    private volatile long durablePosition;

    /** Seals the segment that an earlier process left open. {@code syncExecutor} runs {@link #startSync}'s syncs. */
    public LogWriter(ArchivedLog log, long maxSegmentBytes, Executor syncExecutor) throws IOException {
        this.log = log;
        this.maxSegmentBytes = maxSegmentBytes;
        this.syncExecutor = syncExecutor;
        openPath = log.getDirectory().resolve(Segment.OPEN_NAME);
        OpenSegmentRepair.sealOpenFile(log);
        durablePosition = log.getLastPosition();
    }

    /** Appends an entry with a higher position than the last. Skipped positions become a hole. */
    public void appendEntry(LogEntry entry) throws IOException {
        if (entry.getPosition() <= log.getLastPosition()) {
            throw new IllegalArgumentException(
                    "position=" + entry.getPosition() + " is not after lastPosition=" + log.getLastPosition());
        }
        if (entry.getPosition() > log.getLastPosition() + 1
                || (openSegment != null && openSegment.isFull(maxSegmentBytes, entry.getTimeMs()))) {
            sealSegment();
        }
        firstUnwrittenPosition = firstUnwrittenPosition == 0 ? entry.getPosition() : firstUnwrittenPosition;
        if (log.addUnwrittenEntry(entry) >= MAX_BLOCK_BYTES) {
            writeBlock();
        }
    }

    /** Writes all entries and starts to make them durable, unless the last sync is still running. */
    public void startSync() throws IOException {
        if (sync.isDone() && durablePosition < log.getLastPosition()) {
            sync.join();
            writeBlock();
            SegmentFile syncedFile = Objects.requireNonNull(file);
            long position = log.getLastPosition();
            sync = CompletableFuture.runAsync(() -> syncThrough(syncedFile, position), syncExecutor);
        }
    }

    private void syncThrough(SegmentFile syncedFile, long position) {
        try {
            syncedFile.syncFile();
            durablePosition = position;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync file=" + openPath, e);
        }
    }

    /** Any thread may call it. */
    public long getDurablePosition() {
        return durablePosition;
    }

    /** Removes the entries from {@code position} on. Their segments stay in the subdirectory {@code abandoned}. */
    public void truncateLog(long position) throws IOException {
        // A reader that saw the removed entries before the new truncation count would take them for a hole.
        synchronized (log) {
            log.saveTruncatedPosition(position);
            removeEntries(position);
        }
    }

    private void removeEntries(long position) throws IOException {
        sealSegment();
        var keptEntries = new EntryRun();
        for (Segment segment : log.listSegments().reversed()) {
            if (segment.range().lastPosition() >= position) {
                OpenSegmentRepair.copyToAbandoned(segment.path());
                log.removeSegment(segment);
                if (segment.range().firstPosition() >= position) {
                    DurableFiles.deleteFile(segment.path());
                    continue;
                }
                // Under this name a start accepts any prefix of the file.
                Files.move(segment.path(), openPath, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncDirectory(log.getDirectory());
                try (var truncated = new SegmentFile(openPath, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    SegmentFile.Block block = truncated.findBlock(0, position);
                    truncated.readEntries(block, keptEntries);
                    truncated.truncateFile(block.fileOffset());
                }
            }
        }
        OpenSegmentRepair.sealOpenFile(log);
        log.markTruncated();
        for (int index = 0;
                index < keptEntries.getCount() && keptEntries.getEntry(index).getPosition() < position;
                index++) {
            appendEntry(keptEntries.getEntry(index));
        }
        sealSegment();
    }

    private void writeBlock() throws IOException {
        if (!log.copyUnwrittenEntries(firstUnwrittenPosition, blockEntries)) {
            return;
        }
        if (file == null) {
            Files.deleteIfExists(openPath);
            file = new SegmentFile(openPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
            DurableFiles.syncDirectory(log.getDirectory());
        }
        SegmentFile.Block block = file.writeBlock(openSegment == null ? 0 : openSegment.sizeBytes(), blockEntries);
        openSegment = Segment.extendSegment(openPath, openSegment, block);
        log.markWritten(openSegment);
        firstUnwrittenPosition = 0;
    }

    private void sealSegment() throws IOException {
        sync.join();
        writeBlock();
        close();
        if (openSegment != null) {
            try (var sealed = new SegmentFile(openPath, StandardOpenOption.WRITE)) {
                sealed.truncateFile(openSegment.sizeBytes());
            }
            log.renameSegment(openPath, openSegment.toSealed());
            DurableFiles.syncDirectory(log.getDirectory());
            openSegment = null;
        }
        durablePosition = log.getLastPosition();
    }

    /** Closes the file and writes nothing more, as a crash would. */
    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
