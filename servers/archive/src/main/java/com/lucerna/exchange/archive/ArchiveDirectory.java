package com.lucerna.exchange.archive;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The layout of an archive's data directory. */
public record ArchiveDirectory(Path root) {
    private static final String MARKER_NAME = "archive.toml";
    private static final int FORMAT_VERSION = 1;

    /** The contents of the marker file. */
    record Marker(int formatVersion, String exchangeId) {}

    public static ArchiveDirectory locateArchive(Deployment deployment, int archiveId) {
        return new ArchiveDirectory(deployment.getDataDirectory(Deployment.getArchiveName(archiveId)));
    }

    public boolean isInitialized() {
        return Files.exists(root.resolve(MARKER_NAME));
    }

    /** Creates what is missing. Only the owner may read the subdirectories, which hold every account's orders. */
    public void initializeDirectory(String exchangeId) throws IOException {
        for (Path directory : List.of(
                getLogDirectory(), getSnapshotDirectory(), getIndexDirectory(), getIndexCheckpointDirectory())) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        if (!isInitialized()) {
            TomlFiles.write(root.resolve(MARKER_NAME), new Marker(FORMAT_VERSION, exchangeId));
        }
        checkExchange(exchangeId);
    }

    public void checkExchange(String exchangeId) {
        Marker marker = TomlFiles.read(root.resolve(MARKER_NAME), Marker.class);
        var expected = new Marker(FORMAT_VERSION, exchangeId);
        if (!marker.equals(expected)) {
            throw new UserInputException(root.resolve(MARKER_NAME) + " has " + marker + ", expected " + expected);
        }
    }

    public Path getLogDirectory() {
        return root.resolve("log");
    }

    public Path getSnapshotDirectory() {
        return root.resolve("snapshots");
    }

    public Path getIndexDirectory() {
        return root.resolve("index");
    }

    public Path getIndexCheckpointDirectory() {
        return root.resolve("index-checkpoints");
    }
}
