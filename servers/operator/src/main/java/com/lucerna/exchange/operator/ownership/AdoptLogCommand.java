package com.lucerna.exchange.operator.ownership;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.volume.Volume;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lucerna adopt-log}. */
@Command(
        name = "adopt-log",
        description =
                "Confirms that a stopped operator's log, which an earlier release wrote, is its own. A wrong log can overwrite acknowledged orders, so use it only when the operator asks for it.")
public final class AdoptLogCommand implements Subcommand, Runnable {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Mixin
    private OperatorOptions operator = new OperatorOptions();

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        Volume volume = OperatorVolumes.claimVolumes(
                        deployment, operator.generation, operator.id, /* isLogConfirmed= */ true)
                .logVolume();
        SegmentedLog.adoptLog(
                volume,
                deployment
                        .loadSettings("log", LogSettings.class, LogSettings.DEFAULT)
                        .removePreallocation());
        System.out.println("adopted the log in " + volume);
    }
}
