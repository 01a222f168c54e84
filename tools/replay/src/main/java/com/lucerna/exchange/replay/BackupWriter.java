package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies the history of an operator that may be running. The backup gets its name only when it is complete. */
final class BackupWriter {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private final Deployment deployment;
    private final DataLocation source;
    private final @Nullable Long startEpoch;
    private final PrintWriter out;

    BackupWriter(Deployment deployment, DataLocation source, @Nullable Long startEpoch, PrintWriter out) {
        this.deployment = deployment;
        this.source = source;
        this.startEpoch = startEpoch;
        this.out = out;
    }

    void writeBackup(Path directory) {
        if (Files.exists(directory)) {
            throw new UserInputException(directory + " already exists");
        }
        Path target = directory.toAbsolutePath().normalize();
        try (var scratch = new ScratchDirectory(target.resolveSibling("." + target.getFileName() + ".partial"))) {
            String summary = copyWithRetries(scratch);
            Directories.renamePath(scratch.getPath(), target);
            Directories.syncDirectory(Objects.requireNonNull(target.getParent()));
            out.println(summary);
        }
    }

    private String copyWithRetries(ScratchDirectory scratch) {
        for (int attemptCount = 1; ; attemptCount++) {
            List<Path> files = listPrunableFiles();
            try {
                return copyHistory(scratch.getPath(), files);
            } catch (RuntimeException e) {
                if (files.stream().allMatch(Files::exists)) {
                    throw e;
                }
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new UserInputException(
                            source.name() + " pruned its files during each of attemptCount=" + attemptCount
                                    + " copies; back up a stopped follower, or to a faster volume",
                            e);
                }
                scratch.clearDirectory();
            }
        }
    }

    private String copyHistory(Path directory, List<Path> files) {
        try (var history = new RecordedHistory(deployment, source, startEpoch)) {
            // A segment that is reused during the scan looks like damage, which would end the copy early.
            if (history.findDamage().isPresent() && !files.stream().allMatch(Files::exists)) {
                throw new IllegalStateException(history.findDamage().orElseThrow());
            }
            HistoryCopier.copyHistory(
                    history,
                    DataLocation.locateBackup(directory, source.generation()),
                    "backup",
                    OfflineCommand.loadLogSettings(deployment),
                    Long.MAX_VALUE,
                    null);
            DataLocation.markBackupComplete(directory, history.getExchangeId(), source.generation());
            OfflineCommand.reportDamage(history, out);
            return "snapshot_epoch="
                    + history.findStartSnapshot().map(StoredSnapshot::getEpoch).orElse(0L) + " last_index="
                    + history.getLog().getLastIndex();
        }
    }

    /** An operator renames or deletes each of these files before it reuses the file's blocks. */
    private List<Path> listPrunableFiles() {
        return Stream.of(source.logDirectory(), source.snapshotDirectory())
                .flatMap(directory -> new DirectVolume(directory)
                        .listNames().stream()
                                .filter(name -> name.startsWith("segment-") || name.startsWith("epoch-"))
                                .filter(name -> !name.endsWith(SnapshotFiles.LEAVES))
                                .map(directory::resolve))
                .toList();
    }
}
