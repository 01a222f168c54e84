package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * A directory that {@code lucerna init} fills. Its {@code lucerna.toml} is written first under another name, and renamed last. While
 * that name exists no server can have run, so a repeated command may delete the other files, unless {@code host keygen} has added some.
 */
record StagedDeployment(Path directory) {
    void checkUnused() {
        if (Deployment.isInitialized(directory)) {
            throw new UserInputException(directory
                    + " holds a deployment; choose another --dir. If it lacks its bundles, run 'lucerna bundle'");
        }
        if (!hasAttempt() && listServerDirectories().anyMatch(Files::exists)) {
            throw new UserInputException(directory + " holds a deployment, or part of one; choose another --dir");
        }
        String[] keyHolderNames = directory.resolve("keys").toFile().list();
        for (String name : keyHolderNames == null ? new String[0] : keyHolderNames) {
            if (Files.exists(KeyDirectory.resolveDirectory(directory, name).getPendingTlsKeyFile())) {
                throw new UserInputException(directory + " holds keys of node=" + name
                        + " from 'lucerna host keygen'; choose another --dir");
            }
        }
    }

    /** Deletes the files of an interrupted attempt. The caller holds the {@link ProvisioningLock}. */
    void deleteAttempt() {
        checkUnused();
        if (hasAttempt()) {
            listServerDirectories().forEach(path -> IoUtil.delete(path.toFile(), false));
            PublicFiles.readFiles(directory).keySet().stream()
                    .filter(path -> !path.equals("settings.toml"))
                    .forEach(path -> DurableFiles.deleteFile(directory.resolve(path)));
        }
    }

    void startAttempt(ExchangeConfig exchange) {
        deleteAttempt();
        TomlFiles.write(getStagedFile(), exchange);
    }

    boolean hasAttempt() {
        return Files.exists(getStagedFile());
    }

    void commitAttempt() {
        try {
            Files.move(getStagedFile(), directory.resolve("lucerna.toml"), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncDirectory(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot rename " + getStagedFile(), exception);
        }
    }

    private Stream<Path> listServerDirectories() {
        return Stream.of("keys", "data").map(directory::resolve);
    }

    private Path getStagedFile() {
        return directory.resolve("lucerna.toml.staged");
    }
}
