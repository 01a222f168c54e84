package com.lucerna.exchange.archive.index;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * Copies of the index, each from the start of one rules version. They save a later release the replay of the history
 * under the earlier rules. Their files are hard links until the index replaces its own.
 *
 * @param rulesVersion the newest rules version of this release
 */
public record IndexCheckpoints(Path directory, int rulesVersion) {
    private static final Pattern NAME = Pattern.compile("rules-([0-9]{1,9})-([0-9]{1,18})");

    /** {@code timeMs} is that of the first snapshot under {@code rulesVersion}, which the checkpoint covers. */
    private record Entry(Path path, int rulesVersion, long timeMs) {}

    Path getPath(long timeMs) {
        return directory.resolve("rules-" + rulesVersion + "-" + timeMs);
    }

    /** Returns the newest checkpoint of an earlier release, from which a rebuild starts. */
    Optional<Path> findBase() throws IOException {
        return listEntries().stream()
                .filter(entry -> entry.rulesVersion() < rulesVersion)
                .max(Comparator.comparingLong(Entry::timeMs))
                .map(Entry::path);
    }

    /** Keeps the base, and the checkpoints from {@code timeMs} on. */
    void deleteSuperseded(long timeMs) throws IOException {
        Optional<Path> base = findBase();
        deleteEntries(entry -> entry.timeMs() < timeMs && !base.equals(Optional.of(entry.path())));
    }

    void deleteOwnCheckpoints() throws IOException {
        deleteEntries(entry -> entry.rulesVersion() == rulesVersion);
    }

    void deleteExpired(long expiryTimeMs) throws IOException {
        deleteEntries(entry -> entry.timeMs() < expiryTimeMs);
    }

    /** Renames {@code target} first, so that a crash leaves no partial database under its name. */
    static void deleteDatabase(Path target) throws IOException {
        Path renamed = target.resolveSibling("deleted");
        IoUtil.delete(renamed.toFile(), false);
        IoUtil.delete(Files.move(target, renamed).toFile(), false);
    }

    private void deleteEntries(Predicate<Entry> filter) throws IOException {
        for (Entry entry : listEntries()) {
            if (filter.test(entry)) {
                deleteDatabase(entry.path());
            }
        }
    }

    private List<Entry> listEntries() throws IOException {
        try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
            return paths.map(path -> NAME.matcher(path.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new Entry(
                            directory.resolve(name.group()),
                            Integer.parseInt(name.group(1)),
                            Long.parseLong(name.group(2))))
                    .toList();
        }
    }
}
