package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the build, the rules and the size of a new cluster. */
final class BuildOptions {
    @Option(
            names = "--distribution",
            paramLabel = "PATH",
            description = "The new release: an unpacked distribution or its lucerna.jar. Default: this one.")
    private @Nullable Path distribution;

    @Option(
            names = "--rules-version",
            paramLabel = "N",
            description = "The rules from the handoff on. Default: the newest of the new release.")
    private @Nullable Integer rulesVersion;

    @Option(names = "--operator-count", paramLabel = "N", description = "3 to 5. Default: that of the active cluster.")
    private @Nullable Integer operatorCount;

    @Option(
            names = "--adopt-state",
            description =
                    "Replaces a release that miscomputes: loads its last checkpoint without a replay. Trading pauses for that.")
    private boolean adoptsState;

    boolean adoptsState() {
        return adoptsState;
    }

    JavaLauncher createLauncher() {
        return distribution == null ? JavaLauncher.forThisBuild() : JavaLauncher.forDistribution(distribution);
    }

    int getOperatorCount(LocalCluster cluster) {
        return operatorCount != null
                ? operatorCount
                : cluster.getDeployment()
                        .loadCluster(new Upgrade(cluster).findActiveGeneration())
                        .operators()
                        .size();
    }

    int getRulesVersion(LocalCluster cluster) throws InterruptedException {
        int activeVersion = cluster.getDeployment()
                .loadCluster(new Upgrade(cluster).findActiveGeneration())
                .rulesVersion();
        return selectRulesVersion(rulesVersion, readNewestRulesVersion(), activeVersion);
    }

    /** The new cluster replays the active one's log before it applies its own rules, so its release needs both. */
    static int selectRulesVersion(@Nullable Integer requestedVersion, int newestVersion, int activeVersion) {
        if (activeVersion > newestVersion) {
            throw new UserInputException("the release has no rulesVersion above " + newestVersion
                    + ", and the active cluster runs rulesVersion=" + activeVersion
                    + "; the rules never go back");
        }
        if (requestedVersion != null && requestedVersion > newestVersion) {
            throw new UserInputException(
                    "--rules-version=" + requestedVersion + " exceeds the release's rulesVersion=" + newestVersion);
        }
        return requestedVersion != null ? requestedVersion : newestVersion;
    }

    /** Every release has raised the rules version. */
    boolean isEarlierRelease() throws InterruptedException {
        return readNewestRulesVersion() < RulesVersion.CURRENT;
    }

    private int readNewestRulesVersion() throws InterruptedException {
        if (distribution == null) {
            return RulesVersion.CURRENT;
        }
        try {
            Process process = new ProcessBuilder(
                            createLauncher().createCommandLine(List.of("upgrade", "rules-version")))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            process.waitFor();
            return Integer.parseInt(output);
        } catch (IOException | NumberFormatException e) {
            throw new UserInputException("distribution=" + distribution + " does not report its rules version", e);
        }
    }
}
