package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.engine.RulesVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The builds with which upgrades have started clusters on this machine, in {@code run/}. A later command may belong to another release. */
public record RecordedBuilds(Deployment deployment) {
    void recordBuild(int generation, JavaLauncher launcher) {
        DurableFiles.replaceFile(getFile(generation, "classpath"), launcher.classPath(), DurableFiles.Access.PUBLIC);
        if (deployment.loadCluster(generation).rulesVersion() < RulesVersion.CURRENT
                && !launcher.classPath().equals(JavaLauncher.forThisBuild().classPath())) {
            DurableFiles.replaceFile(getFile(generation, "pinned"), formatPin(), DurableFiles.Access.PUBLIC);
        }
    }

    /** Ends the requirement of an earlier release, which could not run later rules. */
    public void deletePin(int generation) {
        if (Files.exists(getFile(generation, "pinned"))) {
            DurableFiles.deleteFile(getFile(generation, "pinned"));
        }
    }

    /**
     * Returns the build that {@code node} must run, if any. A new operator keeps its own until the upgrade has ended. After a return to an
     * earlier release, the operators and gateways keep that one until a restore, whose {@code history.toml} it may be unable to read.
     *
     * @param generations those that are not retired
     */
    Optional<JavaLauncher> findBuild(Node node, List<Integer> generations) {
        int generation = node.kind() == Node.Kind.GATEWAY && generations.size() == 1
                ? generations.getFirst()
                : node.generation();
        boolean isRequired = isPinned(generation)
                || (node.kind() == Node.Kind.OPERATOR
                        && generations.contains(
                                deployment.loadCluster(generation).sourceGeneration()));
        return Optional.of(getFile(generation, "classpath"))
                .filter(file -> isRequired && Files.exists(file))
                .map(file -> JavaLauncher.forClassPath(TomlFiles.readText(file)));
    }

    private boolean isPinned(int generation) {
        Path file = getFile(generation, "pinned");
        return Files.exists(file) && TomlFiles.readText(file).equals(formatPin());
    }

    /** A later release ignores the pin, because it cannot link with that build. */
    private String formatPin() {
        return "While history_id=" + ExchangeHistory.loadHistory(deployment).historyId()
                + " and the command has rulesVersion=" + RulesVersion.CURRENT
                + ", this cluster's operators and the gateways start on the release that it went back to.\n";
    }

    private Path getFile(int generation, String extension) {
        return deployment.directory().resolve("run").resolve("cluster-" + generation + "." + extension);
    }
}
