package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.PendingRestore;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.operator.snapshot.store.OutputMarkFile;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.SystemNanoClock;

/** The directories of an operator's log and snapshots, or of a backup of them. */
record DataLocation(String name, int generation, Path logDirectory, Path snapshotDirectory) {
    static final String DESCRIPTION = "An operator's name, such as operator-1-0, or a backup directory.";

    private static final String BACKUP_FILE_NAME = "backup.toml";

    /** In a backup's log directory. Earlier releases would refuse a further key in {@code backup.toml}. */
    private static final String DAMAGE_FILE_NAME = "backup-damage.toml";

    private static final String HISTORY_FILE_NAME = "backup-history.toml";

    private static final int BACKUP_FORMAT_VERSION = 1;
    private static final Pattern OPERATOR_NAME = Pattern.compile("operator-([0-9]{1,9})-([0-9])");

    /** The contents of {@code backup.toml}, which is written last and so marks a complete backup. */
    record BackupInfo(int formatVersion, String exchangeId, int generation) {}

    record BackupHistory(long historyId) {}

    record SourceDamage(String description) {}

    static DataLocation resolveSource(Deployment deployment, String source) {
        PendingRestore.checkAbsent(deployment);
        Matcher operatorName = OPERATOR_NAME.matcher(source);
        DataLocation location = operatorName.matches()
                ? locateOperator(
                        deployment, Integer.parseInt(operatorName.group(1)), Integer.parseInt(operatorName.group(2)))
                : loadBackup(deployment, source);
        if (!Files.isDirectory(location.logDirectory)) {
            throw new UserInputException(source + " has no log directory " + location.logDirectory);
        }
        for (Path directory : List.of(location.logDirectory, location.snapshotDirectory)) {
            Optional<DirectoryOwner> owner = DirectoryOwner.findOwner(directory);
            if (owner.isPresent()
                    && !(owner.get().exchangeId().equals(deployment.exchange().exchangeId())
                            && owner.get().node().equals(location.name))) {
                throw new UserInputException("directory=" + directory + " belongs to " + owner.get());
            }
            if (owner.isPresent()
                    && owner.get().historyId()
                            > ExchangeHistory.loadHistory(deployment).historyId()) {
                throw new UserInputException(
                        "directory=" + directory + " has history_id="
                                + owner.get().historyId()
                                + ", which is later than that of " + ExchangeHistory.FILE_NAME
                                + "; copy that file from the last restore. If an earlier release was interrupted in that"
                                + " restore, this is a partial copy: put back the files of the before-restore-* subdirectories");
            }
        }
        return location;
    }

    static DataLocation locateOperator(Deployment deployment, int generation, int operatorId) {
        deployment.loadCluster(generation).getOperator(operatorId);
        String name = Deployment.getOperatorName(generation, operatorId);
        return new DataLocation(
                name, generation, deployment.getDataDirectory(name), deployment.getSnapshotDirectory(name));
    }

    static DataLocation locateBackup(Path directory, int generation) {
        return new DataLocation(
                directory.toString(), generation, directory.resolve("log"), directory.resolve("snapshots"));
    }

    /** Returns nothing for the files of an earlier release that recorded no id. */
    Optional<Long> findHistoryId() {
        Path file = logDirectory.resolve(HISTORY_FILE_NAME);
        return Files.exists(file)
                ? Optional.of(TomlFiles.read(file, BackupHistory.class).historyId())
                : DirectoryOwner.findOwner(logDirectory).map(DirectoryOwner::historyId);
    }

    void saveHistoryId(long historyId) {
        TomlFiles.write(logDirectory.resolve(HISTORY_FILE_NAME), new BackupHistory(historyId));
    }

    /** Returns why the log of a backup ends before that of its source. */
    Optional<String> findSourceDamage() {
        Path file = logDirectory.resolve(DAMAGE_FILE_NAME);
        return Files.exists(file)
                ? Optional.of("the source of this backup was damaged: "
                        + TomlFiles.read(file, SourceDamage.class).description())
                : Optional.empty();
    }

    void saveSourceDamage(String description) {
        TomlFiles.write(logDirectory.resolve(DAMAGE_FILE_NAME), new SourceDamage(description));
    }

    static void markBackupComplete(Path directory, String exchangeId, int generation) {
        String text = "format_version = " + BACKUP_FORMAT_VERSION + "\nexchange_id = \"" + exchangeId
                + "\"\ngeneration = " + generation + "\n";
        new SnapshotFiles(new DirectVolume(directory), createBlockIo())
                .writeAtomically(BACKUP_FILE_NAME, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Offline tools share no disk with a log that clients wait for, so they use the largest requests. */
    static BlockIo createBlockIo() {
        return new BlockIo(FrozenState.MAX_CHUNK_LENGTH / 1024);
    }

    OutputMark loadOutputMark() {
        try (OutputMarkFile file = openOutputMarkFile()) {
            return file.getMark();
        }
    }

    /** Writes no file for {@link OutputMark#NONE}. */
    void saveOutputMark(OutputMark mark) {
        try (OutputMarkFile file = openOutputMarkFile()) {
            file.setMark(mark);
            file.saveIfDue();
        }
    }

    private OutputMarkFile openOutputMarkFile() {
        return new OutputMarkFile(new DirectVolume(snapshotDirectory), SystemNanoClock.INSTANCE);
    }

    SnapshotFiles openSnapshotFiles() {
        return new SnapshotFiles(new DirectVolume(snapshotDirectory), createBlockIo());
    }

    private static DataLocation loadBackup(Deployment deployment, String source) {
        Path file = Path.of(source, BACKUP_FILE_NAME);
        if (!Files.exists(file)) {
            throw new UserInputException(
                    source + " is neither an operator's name, such as operator-1-0, nor a directory with a "
                            + BACKUP_FILE_NAME);
        }
        BackupInfo info = TomlFiles.read(file, BackupInfo.class);
        var expected =
                new BackupInfo(BACKUP_FORMAT_VERSION, deployment.exchange().exchangeId(), info.generation());
        if (!info.equals(expected)) {
            throw new UserInputException(file + " has " + info + ", expected " + expected);
        }
        return locateBackup(Path.of(source), info.generation());
    }
}
