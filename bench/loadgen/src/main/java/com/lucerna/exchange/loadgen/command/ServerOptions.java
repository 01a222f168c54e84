package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.run.LocalServers;
import com.lucerna.exchange.loadgen.run.Topology;
import com.lucerna.exchange.loadgen.run.WorkDirectory;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.transport.Processors;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run that starts its own servers and workers. */
final class ServerOptions {
    @Option(
            names = "--work-dir",
            paramLabel = "DIRECTORY",
            description =
                    "Where to create the run's directory; its disk takes the logs. Default: the temporary directory.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--base-port", paramLabel = "PORT", description = "The servers' first port. Default: a free range.")
    private int basePort;

    @Option(
            names = "--election-timeout-ms",
            paramLabel = "MS",
            description = "The leader's silence that starts an election. Default: ${DEFAULT-VALUE}.")
    private int electionTimeoutMs = DeploymentPlan.DEFAULT_ELECTION_TIMEOUT_MS;

    @Option(names = "--settings", paramLabel = "FILE", description = "The servers' settings.toml.")
    private @Nullable Path settingsFile;

    @Option(names = "--gateways", paramLabel = "COUNT", description = "Default: one for 13,500 sessions, at least 2.")
    private @Nullable Integer gatewayCount;

    @Option(
            names = "--shards",
            paramLabel = "COUNT",
            description = "Threads of each gateway. Default: by rate and cores.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--workers",
            paramLabel = "COUNT",
            description = "Load processes. Default: one for 13,500 sessions.")
    private @Nullable Integer workerCount;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Load threads of each worker. Default: by rate and cores.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--cpu-placement",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Give busy threads CPUs of their own. Default: with 24 cores or more, from 100,000 messages/s.")
    private @Nullable Boolean isCpuPlacementEnabled;

    @Option(names = "--archive", description = "Also run an archive, as the demo always does.")
    private boolean hasArchive;

    WorkDirectory createDirectory(String prefix, WorkDirectory.Retention retention) {
        return new WorkDirectory(parentDirectory, prefix, retention);
    }

    Topology chooseTopology(Workload workload) {
        Topology defaults = Topology.chooseFor(workload, Processors.COUNT);
        return new Topology(
                checkCount("--gateways", Objects.requireNonNullElse(gatewayCount, defaults.gatewayCount())),
                checkCount("--shards", Objects.requireNonNullElse(shardCount, defaults.shardCount())),
                checkCount("--workers", Objects.requireNonNullElse(workerCount, defaults.workerCount())),
                checkCount("--threads", Objects.requireNonNullElse(threadCount, defaults.threadCount())),
                Objects.requireNonNullElse(isCpuPlacementEnabled, defaults.isCpuPlacementEnabled()));
    }

    /** Creates the servers, which {@code directory} ends, and starts none. */
    Testbed createServers(WorkDirectory directory, Workload workload, Topology topology) {
        String settings = settingsFile == null ? "" : TomlFiles.readText(settingsFile);
        Testbed testbed = directory
                .addResource(new LocalServers(
                        directory.getDeploymentPath(), workload, topology, basePort, electionTimeoutMs, settings))
                .getTestbed();
        if (hasArchive) {
            DeploymentBuilder.addArchive(testbed.cluster().getDeployment(), DeploymentPlan.LOOPBACK);
        }
        return testbed;
    }

    static int checkCount(String optionName, int count) {
        if (count < 1) {
            throw new UserInputException(optionName + "=" + count + " must be at least 1");
        }
        return count;
    }
}
