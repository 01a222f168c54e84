package com.lucerna.exchange.operator.ownership;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.volume.Volume;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna adopt-log}. */
@Command(
        name = "adopt-log",
        description =
                "Confirms that a stopped operator's log, which an earlier release wrote, is its own. A wrong log can overwrite acknowledged orders, so use it only when the operator asks for it.")
public final class AdoptLogCommand implements Subcommand, Runnable {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--id",
            required = true,
            paramLabel = "N",
            description = "The operator's index in its cluster file.")
    private int operatorId;

    @Option(names = "--generation", paramLabel = "G", description = "The cluster generation. Default: 1.")
    private int generation = 1;

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        Volume volume = OperatorVolumes.claimVolumes(deployment, generation, operatorId, /* isLogConfirmed= */ true)
                .logVolume();
        SegmentedLog.adoptLog(
                volume,
                deployment
                        .loadSettings("log", LogSettings.class, LogSettings.DEFAULT)
                        .removePreallocation());
        System.out.println("adopted the log in " + volume);
    }
}
