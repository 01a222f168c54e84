package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.PendingRestore;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replaces the files of several directories and {@code history.toml}, all or none. The new files are staged beside the old
 * ones, which do not change before {@link PendingRestore} is durable. Every later step can be repeated. All renames stay
 * within one directory's tree, because it may be a mount point.
 */
final class RestoreTransaction implements AutoCloseable {
    /** Holds the new files while the directory still has old ones. */
    private static final String STAGED_NAME = "restore-staged";

    /** The name of the same subdirectory once the directory has no old file. */
    private static final String INSTALLING_NAME = "restore-installing";

    private final Deployment deployment;
    private final Map<Path, Runnable> lockReleases = new LinkedHashMap<>();
    private boolean isCommitted;

    RestoreTransaction(Deployment deployment) {
        this.deployment = deployment;
        // A killed command may have created or deleted restore.toml without a sync.
        Directories.syncDirectory(deployment.directory());
    }

    /** Locks {@code directory}, and returns the empty subdirectory for its new files. */
    Path stageDirectory(Path directory) {
        lockDirectory(directory);
        PendingRestore.checkAbsent(deployment);
        Path staged = directory.resolve(STAGED_NAME);
        Directories.deleteTree(staged);
        var _ = new DirectVolume(staged);
        return staged;
    }

    /** Makes the restore irrevocable. The staged files must be durable. */
    PendingRestore commitRestore(String arguments, String summary, ExchangeHistory history) {
        var pending = new PendingRestore(
                Deployment.FORMAT_VERSION,
                arguments,
                summary,
                "before-restore-" + Instant.now().toEpochMilli(),
                lockReleases.keySet().stream()
                        .map(directory ->
                                deployment.directory().relativize(directory).toString())
                        .map(PendingRestore.StagedDirectory::new)
                        .toList(),
                history);
        // A killed command may have created the directories without a sync of their parents.
        lockReleases
                .keySet()
                .forEach(directory ->
                        Directories.syncDirectory(directory.resolve("..").normalize()));
        isCommitted = true;
        TomlFiles.write(PendingRestore.getFile(deployment), pending);
        return pending;
    }

    /** Installs whatever {@code pending} has not installed yet. */
    void finishRestore(PendingRestore pending) {
        isCommitted = true;
        List<Path> directories = pending.directories().stream()
                .map(staged -> deployment.directory().resolve(staged.path()))
                .toList();
        directories.forEach(this::lockDirectory);
        directories.forEach(directory -> installFiles(directory, pending.archiveName()));
        pending.history().saveHistory(deployment);
        retireEarlierClusters(directories);
        DurableFiles.deleteFile(PendingRestore.getFile(deployment));
    }

    /** The clusters before the restored one have disks of the old history, so they cannot start again. Their files stay. */
    private void retireEarlierClusters(List<Path> restoredDirectories) {
        List<Integer> generations = deployment.listGenerations();
        generations.stream()
                .filter(generation -> listDataDirectories(generation).anyMatch(restoredDirectories::contains))
                .findFirst()
                .ifPresent(restored ->
                        generations.subList(0, generations.indexOf(restored)).forEach(deployment::markRetired));
    }

    private Stream<Path> listDataDirectories(int generation) {
        return IntStream.range(0, deployment.loadCluster(generation).operators().size())
                .mapToObj(id -> deployment.getDataDirectory(Deployment.getOperatorName(generation, id)));
    }

    private void lockDirectory(Path directory) {
        lockReleases.computeIfAbsent(directory, _ -> new DirectVolume(directory).acquireLock());
    }

    /** Each sync also runs if this call has changed nothing, because a killed command may have. */
    private static void installFiles(Path directory, String archiveName) {
        Path staged = directory.resolve(STAGED_NAME);
        Path installing = directory.resolve(INSTALLING_NAME);
        if (Files.exists(staged)) {
            Path archive = directory.resolve(archiveName);
            var _ = new DirectVolume(archive);
            // The target of a killed command's renames becomes durable before their source.
            Directories.syncDirectory(archive);
            Directories.syncDirectory(directory);
            moveFiles(directory, archive);
            Directories.renamePath(staged, installing);
        }
        Directories.syncDirectory(directory);
        if (Files.exists(installing)) {
            moveFiles(installing, directory);
            Directories.deleteTree(installing);
            Directories.syncDirectory(directory);
        }
    }

    /** The registry's receipts stay, because they hold in every history. */
    private static void moveFiles(Path source, Path target) {
        new DirectVolume(source)
                .listNames().stream()
                        .filter(name -> !name.startsWith(ReceiptFile.NAME_PREFIX))
                        .forEach(name -> Directories.renamePath(source.resolve(name), target.resolve(name)));
        Directories.syncDirectory(target);
        Directories.syncDirectory(source);
    }

    /** Without a commit it deletes the staged files, which may have filled the volume. */
    @Override
    public void close() {
        try {
            if (!isCommitted && !Files.exists(PendingRestore.getFile(deployment))) {
                lockReleases.keySet().forEach(directory -> Directories.deleteTree(directory.resolve(STAGED_NAME)));
            }
        } finally {
            lockReleases.values().forEach(Runnable::run);
        }
    }
}
