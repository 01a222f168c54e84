package com.lucerna.exchange.archive.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment file and the entries of its valid blocks. The name of a sealed segment states its range, so that a start
 * reads only the open one.
 */
record Segment(Path path, LogRange range, long sizeBytes) {
    static final String OPEN_NAME = "open.log";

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

    /** Returns the blocks before the first invalid one, or nothing if there is none. */
    static Optional<Segment> scanValidPrefix(Path file) throws IOException {
        Segment valid = null;
        var entries = new EntryRun();
        try (var reader = new SegmentFile(file)) {
            while (true) {
                SegmentFile.Block block = reader.readBlock(valid == null ? 0 : valid.sizeBytes);
                if (valid != null && block.range().firstPosition() != valid.range.lastPosition() + 1) {
                    return Optional.of(valid);
                }
                reader.readEntries(block, entries);
                valid = extendSegment(file, valid, block);
            }
        } catch (DamagedArchiveException | NoSuchFileException _) {
            return Optional.ofNullable(valid);
        }
    }

    static Segment extendSegment(Path file, @Nullable Segment previous, SegmentFile.Block block) {
        return new Segment(
                file, previous == null ? block.range() : previous.range.extendTo(block.range()), block.getEndOffset());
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
