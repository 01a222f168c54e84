package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.cli.LucernaCommand;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.TrustedKeys;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One deployment directory and one loopback address for each server, set up with the commands for separate hosts. */
public final class SeparateHosts implements AutoCloseable {
    private final Path root;
    private final Map<String, LocalCluster> clustersByNodeName = new LinkedHashMap<>();

    public SeparateHosts(Path root) {
        this.root = root;
    }

    /** Returns the deployment directory of a server or of the administrator. */
    public Path getDirectory(String nodeName) {
        return root.resolve(nodeName);
    }

    public Deployment loadDeployment(String nodeName) {
        return Deployment.load(getDirectory(nodeName));
    }

    public Path getBundle(String nodeName) {
        return getDirectory(Deployment.ADMINISTRATOR_NAME).resolve("bundles/" + nodeName + ".bundle");
    }

    /** Runs {@code host keygen} for each server, and returns the option that names the public files. */
    public String generateKeys(String... nodeNames) {
        for (String nodeName : nodeNames) {
            runCommand(nodeName, 0, "host keygen " + nodeName + " --output-directory " + root.resolve("public"));
        }
        return " --public-keys " + root.resolve("public");
    }

    public void installAndStart(String... nodeNames) {
        for (String nodeName : nodeNames) {
            runCommand(nodeName, 0, "host install " + getBundle(nodeName));
        }
        startServers(nodeNames);
    }

    /** Starts the servers, and waits until they are ready. */
    public void startServers(String... nodeNames) {
        for (String nodeName : nodeNames) {
            getCluster(nodeName).startNode(Node.parseName(nodeName));
        }
        for (String nodeName : nodeNames) {
            getCluster(nodeName).start();
        }
    }

    public LocalCluster getCluster(String nodeName) {
        return clustersByNodeName.computeIfAbsent(nodeName, _ -> new LocalCluster(loadDeployment(nodeName), false));
    }

    public String readFingerprint(String nodeName, int generation) {
        return TrustedKeys.collectForCluster(loadDeployment(nodeName), generation)
                .computeFingerprint();
    }

    /** Creates and starts generation 2, whose operators generate their keys. */
    public void startSecondGeneration() {
        String[] nodeNames = {"operator-2-0", "operator-2-1", "operator-2-2"};
        runCommand(
                Deployment.ADMINISTRATOR_NAME,
                0,
                "upgrade start --hosts 127.0.2.1,127.0.2.2,127.0.2.3" + generateKeys(nodeNames));
        installAndStart(nodeNames);
    }

    public void completeUpgrade() {
        var upgrade = new Upgrade(getCluster(Deployment.ADMINISTRATOR_NAME));
        runCommand(
                Deployment.ADMINISTRATOR_NAME,
                0,
                "upgrade announce --epoch " + (upgrade.getStatus(2).epoch() + 3));
        waitForStage(UpgradeStatus.Stage.COMPLETE);
        Waits.waitUntil(
                "generation 2 has a checkpoint",
                TestExchange.TIMEOUT,
                () -> upgrade.findPendingAnnouncement().isEmpty());
        runCommand(Deployment.ADMINISTRATOR_NAME, 0, "upgrade retire");
        assertThat(getBundle("operator-2-0")).content().contains("cluster-1.retired");
    }

    /** Runs {@code command} in this process, with the directory of {@code nodeName}. Returns its errors and reports. */
    public String runCommand(String nodeName, int expectedExitCode, String command) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode = LucernaCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute((command + " --dir " + getDirectory(nodeName)).split(" ", -1));
        assertThat(exitCode).as("%s: %s", command, output).isEqualTo(expectedExitCode);
        return output.toString();
    }

    @Override
    public void close() {
        clustersByNodeName.values().forEach(LocalCluster::close);
    }

    public void waitForStage(UpgradeStatus.Stage stage) {
        var upgrade = new Upgrade(getCluster(Deployment.ADMINISTRATOR_NAME));
        Waits.waitUntil("the upgrade is " + stage, TestExchange.TIMEOUT, () -> {
            UpgradeStatus status = upgrade.getStatus(2);
            return status.stage() == stage && (status.isHandedOff() || status.epoch() > 0);
        });
    }

    /** Returns how the registry refuses a future checkpoint with every signature that the administrator's files allow. */
    public RefusalCode postForgedCheckpoint(int signerGeneration) {
        Deployment deployment = loadDeployment(Deployment.ADMINISTRATOR_NAME);
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            Checkpoint latest = registry.findLatestCheckpoint().orElseThrow().checkpoint();
            var forged = new Checkpoint(
                    latest.exchangeId(),
                    signerGeneration,
                    latest.epoch() + 1000,
                    latest.inputPosition(),
                    latest.rulesVersion(),
                    Digest.ZERO,
                    Digest.ZERO,
                    new WithdrawalTree(List.of()).getRoot(),
                    0,
                    0);
            List<MemberSignature> signatures = Node.listOperators(deployment, signerGeneration).stream()
                    .map(node -> MemberSignature.signStatement(
                            node.id(),
                            DeploymentIdentities.loadSigningKey(
                                    deployment,
                                    Files.exists(deployment.getSigningKeyFile(node.getName()))
                                            ? node.getName()
                                            : Deployment.ADMINISTRATOR_NAME),
                            forged))
                    .toList();
            return assertThrows(
                            RegistryRefusalException.class,
                            () -> registry.postCheckpoint(
                                    new CheckpointSubmission(new CheckpointCertificate(forged, signatures), List.of())))
                    .getCode();
        }
    }
}
