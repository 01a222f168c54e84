package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/**
 * The contents of {@code pending-upgrade.toml}, which exists from before a command creates a cluster until that command's end.
 *
 * @param request all that the command has asked of the cluster; only a repetition with the same continues with {@code generation}
 */
public record PendingUpgrade(int generation, String request) {
    static OptionalInt findGeneration(LocalCluster cluster, String request) {
        Path file = getFile(cluster.getDeployment());
        if (!Files.exists(file)) {
            return OptionalInt.empty();
        }
        PendingUpgrade pending = TomlFiles.read(file, PendingUpgrade.class);
        return pending.request.equals(request) && cluster.listGenerations().getLast() == pending.generation
                ? OptionalInt.of(pending.generation)
                : OptionalInt.empty();
    }

    static void recordStart(Deployment deployment, String request) {
        TomlFiles.write(
                getFile(deployment),
                new PendingUpgrade(deployment.listGenerations().getLast() + 1, request));
    }

    static void recordEnd(Deployment deployment) {
        DurableFiles.deleteFile(getFile(deployment));
    }

    /** Ends the record of a cluster that has taken over, of which only {@code upgrade run} has steps left. */
    static void recordEndIfActive(Deployment deployment, int activeGeneration) {
        Path file = getFile(deployment);
        if (Files.exists(file) && TomlFiles.read(file, PendingUpgrade.class).generation <= activeGeneration) {
            recordEnd(deployment);
        }
    }

    /** Ends the record if the administrator has abandoned its cluster, or has completed its upgrade by retiring the source. */
    static void recordRetirement(Deployment deployment, int retiredGeneration) {
        Path file = getFile(deployment);
        if (Files.exists(file)) {
            int generation = TomlFiles.read(file, PendingUpgrade.class).generation;
            if (generation == retiredGeneration
                    || !deployment.listGenerations().contains(generation)
                    || deployment.loadCluster(generation).sourceGeneration() == retiredGeneration) {
                recordEnd(deployment);
            }
        }
    }

    private static Path getFile(Deployment deployment) {
        return deployment.directory().resolve("pending-upgrade.toml");
    }
}
