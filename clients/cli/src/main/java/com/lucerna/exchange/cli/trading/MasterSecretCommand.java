package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.MasterSecrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lucerna admin master-secret}. It changes only files, so it works while the cluster is down. */
@Command(
        name = "master-secret",
        description = {
            "Replace the secret that all API keys derive from. Running gateways apply each step.",
            "rotate: give every key a new secret, and accept the one from before the rotation too.",
            "retire: stop accepting the previous one."
        })
final class MasterSecretCommand implements Runnable {
    enum Step {
        ROTATE,
        RETIRE
    }

    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "rotate|retire")
    private Step step = Step.ROTATE;

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        String outcome = switch (step) {
            case ROTATE ->
                MasterSecrets.startRotation(deployment)
                        ? "generated a new secret"
                        : "replaced the new secret of the rotation that is under way, so traders who have changed over need their keys again";
            case RETIRE ->
                MasterSecrets.finishRotation(deployment)
                        ? "deleted the previous secret"
                        : "there is no previous secret";
        };
        System.out.println(
                outcome + "; each gateway applies that within a second of the change to its directory under keys/");
    }
}
