package com.lucerna.exchange.archive.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment file and the entries of its valid blocks. The name of a sealed segment states its range, so that a start
 * reads only the open one.
 */
record Segment(Path path, LogRange range, long sizeBytes) {
    static final String OPEN_NAME = "open.log";

    /** Retention deletes whole segments, so a slow log starts a new one by time too. */
    private static final long MAX_DURATION_MS = TimeUnit.HOURS.toMillis(1);

    private static final Pattern SEALED_NAME =
            Pattern.compile("([0-9]{18})-([0-9]{18})-([0-9]{1,18})-([0-9]{1,18})\\.log");

    static Optional<Segment> describeSealed(Path file) throws IOException {
        Matcher name = SEALED_NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        var range = new LogRange(
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(3)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(4)));
        return Optional.of(new Segment(file, range, Files.size(file)));
    }

    /** Returns each run of consecutive valid blocks. Its {@code sizeBytes} is the offset at which it ends. */
    static List<Segment> scanValidRuns(Path file) throws IOException {
        List<Segment> runs = new ArrayList<>();
        var entries = new EntryRun();
        try (var reader = new SegmentFile(file)) {
            SegmentFile.Block block = reader.findValidHeader(0);
            for (; block != null; block = reader.findValidHeader(block.getEndOffset())) {
                Segment previous = runs.isEmpty() ? null : runs.getLast();
                long expectedPosition = previous == null ? 0 : previous.range.lastPosition() + 1;
                if (block.range().firstPosition() >= expectedPosition && reader.tryReadEntries(block, entries)) {
                    boolean isAdjacent = block.range().firstPosition() == expectedPosition;
                    runs.add(extendSegment(file, isAdjacent ? runs.removeLast() : null, block));
                }
            }
        } catch (NoSuchFileException _) {
            return List.of();
        }
        return runs;
    }

    static Segment extendSegment(Path file, @Nullable Segment previous, SegmentFile.Block block) {
        return new Segment(
                file, previous == null ? block.range() : previous.range.extendTo(block.range()), block.getEndOffset());
    }

    boolean isFull(long maxBytes, long nextTimeMs) {
        return sizeBytes >= maxBytes || nextTimeMs - range.firstTimeMs() >= MAX_DURATION_MS;
    }

    Segment toSealed() {
        String name = String.format(
                Locale.ROOT,
                "%018d-%018d-%d-%d.log",
                range.firstPosition(),
                range.lastPosition(),
                range.firstTimeMs(),
                range.lastTimeMs());
        return new Segment(path.resolveSibling(name), range, sizeBytes);
    }
}
