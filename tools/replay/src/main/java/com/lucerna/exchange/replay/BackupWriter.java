package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Copies the history of an operator that may be running. The backup gets its name only when it is complete. */
final class BackupWriter {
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
            String summary = PrunableFiles.readWithRetries(source, files -> {
                scratch.clearDirectory();
                return copyHistory(scratch.getPath(), files);
            });
            Directories.renamePath(scratch.getPath(), target);
            Directories.syncDirectory(Objects.requireNonNull(target.getParent()));
            out.println(summary);
        }
        DataLocation.locateBackup(target, source.generation())
                .findSourceDamage()
                .ifPresent(damage -> {
                    throw new UserInputException(directory
                            + " was written, but lacks later entries; back up another operator, because " + damage);
                });
    }

    /** A write of a running operator that overlaps the scan can look like damage once. */
    private boolean isDamageLasting(String damage) {
        try (var history = new RecordedHistory(deployment, source, startEpoch)) {
            return history.findDamage().equals(Optional.of(damage));
        }
    }

    private String copyHistory(Path directory, PrunableFiles files) {
        try (var history = new RecordedHistory(deployment, source, startEpoch)) {
            // A segment that is reused during the scan looks like damage, which would end the copy early.
            if (history.findDamage().isPresent() && files.hasPrunedFile()) {
                throw new IllegalStateException(history.findDamage().orElseThrow());
            }
            DataLocation backup = DataLocation.locateBackup(directory, source.generation());
            HistoryCopier.copyHistory(
                    history, backup, "backup", OfflineCommand.loadLogSettings(deployment), Long.MAX_VALUE, null);
            source.findHistoryId().ifPresent(backup::saveHistoryId);
            ReceiptFile.copyFiles(source.logDirectory(), backup.logDirectory());
            history.findDamage().filter(this::isDamageLasting).ifPresent(backup::saveSourceDamage);
            DataLocation.markBackupComplete(directory, history.getExchangeId(), source.generation());
            return "snapshot_epoch="
                    + history.findStartSnapshot().map(StoredSnapshot::getEpoch).orElse(0L) + " last_index="
                    + history.getLog().getLastIndex();
        }
    }
}
