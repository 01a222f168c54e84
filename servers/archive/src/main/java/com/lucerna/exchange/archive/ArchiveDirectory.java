package com.lucerna.exchange.archive;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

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
        if (!isInitialized() || !checkExchange(exchangeId)) {
            TomlFiles.write(root.resolve(MARKER_NAME), new Marker(FORMAT_VERSION, exchangeId));
        }
    }

    /** Throws if the marker is absent, or names another exchange or format. Returns false if it is damaged. */
    public boolean checkExchange(String exchangeId) {
        Path file = root.resolve(MARKER_NAME);
        String text =
                DurableFiles.readStateText(file).orElseThrow(() -> new UserInputException(file + " does not exist"));
        ObjectNode marker;
        try {
            marker = TomlFiles.parseTree(text, file.toString());
        } catch (UserInputException e) {
            LoggerFactory.getLogger(ArchiveDirectory.class).warn("ignoring a damaged file: {}", e.getMessage());
            return false;
        }
        ObjectNode expected = TomlFiles.toTree(new Marker(FORMAT_VERSION, exchangeId));
        if (expected.propertyStream()
                .anyMatch(entry -> marker.has(entry.getKey())
                        && !marker.get(entry.getKey()).equals(entry.getValue()))) {
            throw new UserInputException(file + " has " + marker + ", expected " + expected
                    + "; attach the right disk, or delete the file if it is damaged");
        }
        return marker.equals(expected);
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
