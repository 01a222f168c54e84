package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.Hosts;
import com.lucerna.exchange.config.MirrorConfig;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.HttpJournal;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.DatabaseFiles;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.settlement.RegistryTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Selects where the second copy of the registry's journal is. */
final class MirrorLocation {
    private MirrorLocation() {}

    /** Returns the configured server, or else a local file. On separate hosts that file must be on another volume. */
    static Journal openMirror(Deployment deployment) {
        Optional<MirrorConfig> config = MirrorConfig.findConfig(deployment);
        if (config.isPresent()) {
            return new HttpJournal(
                    config.get().createUri(),
                    RegistryTls.createClientContext(deployment, Deployment.REGISTRY_NAME, RegistryTls.MIRROR_SUBJECT));
        }
        List<String> operatorHosts = deployment.loadCluster(1).operators().stream()
                .map(ClusterConfig.OperatorConfig::host)
                .toList();
        Path directory = deployment.getDataDirectory(MirrorConfig.NODE_NAME);
        if (!Hosts.isSingleMachine(deployment.exchange().registry().host(), operatorHosts)
                && getDevice(directory).equals(getDevice(deployment.getDataDirectory(Deployment.REGISTRY_NAME)))) {
            throw new UserInputException(
                    "the registry needs a second disk: add a mirror host, or mount another volume at " + directory
                            + " (docs/settlement.md)");
        }
        return openMirrorFile(deployment);
    }

    static Journal openMirrorFile(Deployment deployment) {
        return new FileJournal(getMirrorFile(deployment), deployment.exchange().exchangeId());
    }

    /** Writes a backup of the mirror's copy to the new file {@code backupFile}. */
    static void copyMirror(Deployment deployment, Path backupFile) {
        if (MirrorConfig.findConfig(deployment).isPresent()) {
            DatabaseFiles.copyJournal(
                    openMirror(deployment), deployment.exchange().exchangeId(), backupFile);
        } else {
            DatabaseFiles.copyDatabase(getMirrorFile(deployment), backupFile);
        }
    }

    private static Path getMirrorFile(Deployment deployment) {
        return deployment.getDataDirectory(MirrorConfig.NODE_NAME).resolve(SqliteRegistry.DATABASE_FILE_NAME);
    }

    /** Returns the device that holds {@code path}, or would hold it once it is created. */
    private static Object getDevice(Path path) {
        try {
            return Files.exists(path)
                    ? Files.getAttribute(path, "unix:dev")
                    : getDevice(Objects.requireNonNull(path.getParent()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
