package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The files of an operator that may be running. It renames or deletes each of them before it reuses the file's blocks. */
record PrunableFiles(List<Path> paths) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Runs {@code reader}, and runs it again if it fails while {@code source} prunes a file. */
    static <T> T readWithRetries(DataLocation source, Function<PrunableFiles, T> reader) {
        for (int attemptCount = 1; ; attemptCount++) {
            PrunableFiles files = listFiles(source);
            try {
                return reader.apply(files);
            } catch (RuntimeException e) {
                if (!files.hasPrunedFile()) {
                    throw e;
                }
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new UserInputException(
                            source.name() + " pruned its files during each of attemptCount=" + attemptCount
                                    + " reads; use a stopped follower, or a faster volume",
                            e);
                }
            }
        }
    }

    boolean hasPrunedFile() {
        return !paths.stream().allMatch(Files::exists);
    }

    private static PrunableFiles listFiles(DataLocation source) {
        return new PrunableFiles(Stream.of(source.logDirectory(), source.snapshotDirectory())
                .flatMap(directory -> new DirectVolume(directory)
                        .listNames().stream()
                                .filter(name -> name.startsWith("segment-") || name.startsWith("epoch-"))
                                .filter(name -> !name.endsWith(SnapshotFiles.LEAVES))
                                .map(directory::resolve))
                .toList());
    }
}
