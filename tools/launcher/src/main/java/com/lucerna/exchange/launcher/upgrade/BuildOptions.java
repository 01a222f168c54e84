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

/** The options that select the build and the size of a new cluster. */
final class BuildOptions {
    @Option(
            names = "--distribution",
            paramLabel = "PATH",
            description = "The new release: an unpacked distribution or its lucerna.jar. Default: this one.")
    private @Nullable Path distribution;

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

    /** Returns the newest rules version of the selected release, and throws if that release cannot follow the active cluster. */
    int readCompatibleRulesVersion(LocalCluster cluster) throws InterruptedException {
        int newestVersion = readNewestRulesVersion();
        checkCompatible(newestVersion, new Upgrade(cluster).readActiveRulesVersion());
        return newestVersion;
    }

    /** Every release has raised the rules version, so that identifies it. */
    static void checkCompatible(int newestVersion, int activeVersion) {
        if (newestVersion < activeVersion) {
            throw new UserInputException("the release has no rulesVersion above " + newestVersion
                    + ", and the exchange runs rulesVersion=" + activeVersion + "; the rules never go back");
        }
        if (newestVersion < RulesVersion.PREVIOUS) {
            throw new UserInputException("the release has no rulesVersion above " + newestVersion
                    + ", and this one links only with releases from rulesVersion=" + RulesVersion.PREVIOUS + " on");
        }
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
