package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.config.Deployment.ADMINISTRATOR_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.system.cluster.SeparateHosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Moves an exchange that the first release created to keys that its operators hold and to the current rules, by the steps of CHANGELOG.md. */
final class KeyCustodyUpgradeTest {
    @Test
    void administratorKeepsNoValidOperatorKey(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        Build release = Build.buildRelease(Release.FIRST);
        try (var hosts = new SeparateHosts(directory)) {
            Path administratorDirectory = hosts.getDirectory(ADMINISTRATOR_NAME);
            release.runCommand(
                    administratorDirectory,
                    "init --base-port 0 --epoch-s 2 --election-timeout-ms 300 --gateways 127.0.0.1");
            Files.createDirectories(hosts.getDirectory("registry"));
            Build.runProcess(List.of(
                    "env",
                    "-C",
                    administratorDirectory.toString(),
                    "cp",
                    "-a",
                    "--parents",
                    "lucerna.toml",
                    "cluster-1.toml",
                    "ca.pem",
                    "keys/registry",
                    hosts.getDirectory("registry").toString()));
            LocalCluster released = hosts.getCluster(ADMINISTRATOR_NAME);
            for (Node node : released.listNodes()) {
                LocalCluster host = node.equals(Node.REGISTRY) ? hosts.getCluster("registry") : released;
                host.startNode(node);
            }
            hosts.startServers("registry");
            released.waitUntilReady(List.of(Node.ofGateway(0)));
            hosts.runCommand(ADMINISTRATOR_NAME, 0, "wallet --account 2 --fund 100");

            hosts.runCommand(
                    ADMINISTRATOR_NAME,
                    0,
                    "bundle registry --registry 127.0.0.1,127.0.0.3,127.0.0.5"
                            + hosts.generateKeys("registry", "registry-1", "registry-2"));
            for (String name : List.of("registry-1", "registry-2")) {
                hosts.runCommand(name, 0, "host install " + hosts.getBundle(name));
            }
            hosts.runCommand(
                    "registry",
                    0,
                    "host install " + hosts.getBundle("registry") + " --fingerprint "
                            + hosts.readFingerprint("registry-1", 1));
            hosts.getCluster("registry").killNode(Node.REGISTRY);
            hosts.startServers("registry", "registry-1", "registry-2");
            hosts.startSecondGeneration();
            hosts.runCommand(
                    ADMINISTRATOR_NAME, 0, "cluster add-archive --host 127.0.0.4" + hosts.generateKeys("archive-0"));
            hosts.installAndStart("archive-0");
            hosts.waitForStage(UpgradeStatus.Stage.READY);
            assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 1, "upgrade raise-rules"))
                    .contains("complete its handoff");
            hosts.completeUpgrade();

            assertThat(hosts.postForgedCheckpoint(1)).isEqualTo(RefusalCode.WRONG_CLUSTER);
            assertThat(hosts.postForgedCheckpoint(2)).isEqualTo(RefusalCode.NO_MAJORITY);
            assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 0, "doctor")).contains("signing keys of operators=[]");
            assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 0, "wallet --account 2"))
                    .contains("wallet_balance=100.000000");

            hosts.getCluster("archive-0").killNode(Node.ofArchive(0));
            assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 1, "upgrade raise-rules"))
                    .contains("--assume-upgraded archive-0");
            hosts.runCommand(ADMINISTRATOR_NAME, 0, "upgrade raise-rules --assume-upgraded archive-0");
            assertThat(new Upgrade(released).readActiveRulesVersion()).isEqualTo(RulesVersion.CURRENT);
        }
    }
}
