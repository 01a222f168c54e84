package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals what an earlier process left open, and keeps every intact block. It writes the blocks anew, because after a failed
 * sync the kernel still returns pages that the disk lacks, and no later sync writes them.
 */
final class OpenSegmentRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(OpenSegmentRepair.class);

    private OpenSegmentRepair() {}

    static void sealOpenFile(ArchivedLog log) throws IOException {
        Path openPath = log.getDirectory().resolve(Segment.OPEN_NAME);
        while (Files.exists(openPath) || reopenDamagedSegment(log, openPath)) {
            List<Segment> runs = Segment.scanValidRuns(openPath);
            runs.forEach(log::removeSegment);

            long validBytes = 0;
            for (Segment run : runs) {
                long startOffset = copyRun(run, log.getDirectory().resolve("sealing.tmp"));

                var copy = new Segment(openPath, run.range(), run.sizeBytes() - startOffset).toSealed();
                log.renameSegment(log.getDirectory().resolve("sealing.tmp"), copy);

                validBytes += copy.sizeBytes();
            }
            DurableFiles.syncDirectory(log.getDirectory());
            if (validBytes < Files.size(openPath)) {
                LOGGER.warn(
                        "file={} has invalid blocks, and validBytes={}; its copy is file={}",
                        openPath,
                        validBytes,
                        copyToAbandoned(openPath));
            }
            DurableFiles.deleteFile(openPath);
        }
        log.resetEnd();
    }

    /** The copy of the log continues from the last entry, which must therefore be readable. */
    private static boolean reopenDamagedSegment(ArchivedLog log, Path openPath) throws IOException {
        List<Segment> segments = log.listSegments();
        if (segments.isEmpty()) {
            return false;
        }
        Segment last = segments.getLast();
        try (var file = new SegmentFile(last.path())) {
            file.readEntries(file.findBlock(0, last.range().lastPosition()), new EntryRun());
            return false;
        } catch (DamagedArchiveException _) {
            log.removeSegment(last);
            Files.move(last.path(), openPath, StandardCopyOption.ATOMIC_MOVE);
            return true;
        }
    }

    /** Returns the offset at which {@code run} starts in its file. */
    private static long copyRun(Segment run, Path target) throws IOException {
        try (var source = new SegmentFile(run.path());
                var copy = new SegmentFile(
                        target,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.TRUNCATE_EXISTING,
                        StandardOpenOption.WRITE)) {
            long startOffset = source.findBlock(0, run.range().firstPosition()).fileOffset();
            source.copyBytes(startOffset, run.sizeBytes(), copy);
            copy.syncFile();
            return startOffset;
        }
    }

    /** The copy is durable on return, because it may be the only record of entries that are removed next. */
    static Path copyToAbandoned(Path source) throws IOException {
        Path directory = Files.createDirectories(source.resolveSibling("abandoned"));
        Path copy = Files.copy(
                source,
                Files.createTempFile(directory, source.getFileName() + "-", ""),
                StandardCopyOption.REPLACE_EXISTING);
        try (var file = new SegmentFile(copy, StandardOpenOption.WRITE)) {
            file.syncFile();
        }
        DurableFiles.syncDirectory(directory);
        DurableFiles.syncDirectory(source.resolveSibling("."));
        return copy;
    }
}
