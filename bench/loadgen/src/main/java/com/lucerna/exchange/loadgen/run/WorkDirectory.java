package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/** A new directory for one run, and the processes that use it. They end, and it is cleaned, on Ctrl-C too. */
public final class WorkDirectory implements AutoCloseable {
    private final Path path;
    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();
    private final Thread shutdownHook = new Thread(this::releaseResources, "cleanup");
    private Retention retention;

    /** What is left of the directory afterwards. */
    public enum Retention {
        NOTHING,
        /** Everything but the operators' logs of inputs and their snapshots. */
        DIAGNOSTICS,
        EVERYTHING
    }

    /** Creates the directory inside {@code parent}. */
    public WorkDirectory(Path parent, String prefix, Retention retention) {
        this.retention = retention;
        try {
            path = Files.createTempDirectory(Files.createDirectories(parent), prefix)
                    .toAbsolutePath();
        } catch (IOException e) {
            throw new UserInputException("Cannot create a directory in " + parent + ": " + e, e);
        }
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public Path getPath() {
        return path;
    }

    public Path getDeploymentPath() {
        return path.resolve("exchange");
    }

    public synchronized void setRetention(Retention newRetention) {
        retention = newRetention;
    }

    /** Closes {@code resource} before the directory is cleaned, and before the resources added earlier. */
    public synchronized <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        releaseResources();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is shutting down. Returning would report the end of the processes as their failure.
            new CompletableFuture<Void>().join();
        }
    }

    private synchronized void releaseResources() {
        List<AutoCloseable> closing = List.copyOf(resources);
        resources.clear();
        try {
            CloseHelper.closeAll(closing);
        } finally {
            List<Path> deletedPaths = switch (retention) {
                case NOTHING -> List.of(path);
                case DIAGNOSTICS ->
                    List.of(
                            getDeploymentPath().resolve("data"),
                            getDeploymentPath().resolve("snapshots"));
                case EVERYTHING -> List.of();
            };
            deletedPaths.forEach(deleted -> IoUtil.delete(deleted.toFile(), /* ignoreFailures= */ true));
        }
    }
}
