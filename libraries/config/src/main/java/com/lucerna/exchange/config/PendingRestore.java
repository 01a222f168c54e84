package com.lucerna.exchange.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of {@code restore.toml}. It exists from the moment that {@code lucerna restore} has staged all new files
 * until they have replaced the old ones, and holds what a repeated command needs to finish.
 *
 * @param arguments the arguments that the command must be repeated with
 * @param summary the text that describes the restored history
 * @param archiveName the subdirectory for the replaced files
 */
public record PendingRestore(
        int formatVersion,
        String arguments,
        String summary,
        String archiveName,
        List<StagedDirectory> directories,
        ExchangeHistory history) {
    /** A directory with staged files. Its {@code path} is relative to that of the deployment. */
    public record StagedDirectory(String path) {}

    public PendingRestore {
        ConfigChecks.checkFormatVersion(formatVersion);
        directories = List.copyOf(directories);
    }

    public static Path getFile(Deployment deployment) {
        return deployment.directory().resolve("restore.toml");
    }

    public static Optional<PendingRestore> findRestore(Deployment deployment) {
        Path file = getFile(deployment);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        ObjectNode tree = TomlFiles.readTree(file);
        if (tree.get("history") instanceof ObjectNode history) {
            ExchangeHistory.addOmittedKeys(history);
        }
        return Optional.of(TomlFiles.convertTree(tree, PendingRestore.class, file.toString()));
    }

    /** Throws if a restore is pending, because a directory may then hold only a part of its old or its new files. */
    public static void checkAbsent(Deployment deployment) {
        findRestore(deployment).ifPresent(pending -> {
            throw new UserInputException("a restore in directory=" + deployment.directory()
                    + " has not finished; repeat 'lucerna restore " + pending.arguments + "'");
        });
    }
}
