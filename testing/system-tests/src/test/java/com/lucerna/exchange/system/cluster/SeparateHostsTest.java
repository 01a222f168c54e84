package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.config.Deployment.ADMINISTRATOR_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.JsonHttpClient;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Deploys and upgrades an exchange in which every server holds its own keys. */
final class SeparateHostsTest {
    private static final String[] NODE_NAMES = {
        "registry",
        "registry-1",
        "registry-2",
        "gateway-0",
        "archive-0",
        "archive-1",
        "operator-1-0",
        "operator-1-1",
        "operator-1-2"
    };

    private SeparateHosts hosts;

    @BeforeEach
    void deployExchange(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        hosts = new SeparateHosts(directory);
        hosts.runCommand(
                ADMINISTRATOR_NAME,
                0,
                "init --base-port 0 --epoch-s 2 --election-timeout-ms 300 --registry 127.0.0.2,127.0.0.3,127.0.0.5"
                        + " --gateways 127.0.0.4 --operators 127.0.1.1,127.0.1.2,127.0.1.3"
                        + hosts.generateKeys(NODE_NAMES));
        hosts.installAndStart(NODE_NAMES);
    }

    @AfterEach
    void stopServers() {
        hosts.close();
    }

    @Test
    void onlyAMajorityOfTheOperatorsRegistersACheckpointOrACluster() throws Exception {
        hosts.runCommand(ADMINISTRATOR_NAME, 0, "admin create-account");
        hosts.runCommand(ADMINISTRATOR_NAME, 0, "wallet --account 2 --fund 100");
        for (String nodeName : NODE_NAMES) {
            assertThat(hosts.runCommand(nodeName, 0, "doctor"))
                    .contains(hosts.readFingerprint(ADMINISTRATOR_NAME, 1))
                    // The kernel settings of the test machine are no part of the deployment.
                    .doesNotContainPattern("WARN(?! huge pages)");
        }
        assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 0, "doctor")).contains("signing keys of operators=[]");
        checkRegistryRecoversFromTheOtherReplicas();
        checkForgedCertificatesAreRejected();

        hosts.startSecondGeneration();
        hosts.runCommand("gateway-0", 0, "host install " + hosts.getBundle("gateway-0"));
        assertThat(hosts.runCommand("gateway-0", 0, "doctor"))
                .contains("OK   link to operator-2-2 host=127.0.2.3 feed_port");
        hosts.waitForStage(UpgradeStatus.Stage.READY);

        Deployment administrator = hosts.loadDeployment(ADMINISTRATOR_NAME);
        Files.copy(
                hosts.loadDeployment("operator-1-2").getSigningKeyFile("operator-1-2"),
                administrator.getSigningKeyFile("operator-1-2"));
        assertThat(hosts.postForgedCheckpoint(1)).isEqualTo(RefusalCode.NO_MAJORITY);
        assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 1, "upgrade announce --epoch 1000"))
                .contains("NOT_APPROVED", "operatorIds=[2]");

        approveUpgrade();
        checkAbortWithoutTwoReplicas();
        approveUpgrade();
        hosts.completeUpgrade();
        hosts.runCommand(ADMINISTRATOR_NAME, 0, "admin create-account");
    }

    private void approveUpgrade() {
        hosts.runCommand(
                "operator-1-0",
                0,
                "upgrade approve " + hosts.getBundle("operator-2-0") + " --fingerprint "
                        + hosts.readFingerprint("operator-2-1", 2));
    }

    private void checkAbortWithoutTwoReplicas() {
        hosts.runCommand(ADMINISTRATOR_NAME, 0, "upgrade announce --epoch 1000");
        hosts.waitForStage(UpgradeStatus.Stage.ANNOUNCED);
        hosts.getCluster("registry-1").close();
        hosts.getCluster("registry-2").close();

        hosts.runCommand(ADMINISTRATOR_NAME, 0, "upgrade abort");

        hosts.startServers("registry-1", "registry-2");
        var upgrade = new Upgrade(hosts.getCluster(ADMINISTRATOR_NAME));
        Waits.waitUntil(
                "the registry has the abort",
                TestExchange.TIMEOUT,
                () -> upgrade.findPendingAnnouncement().isEmpty());
        hosts.waitForStage(UpgradeStatus.Stage.ABORTED);
    }

    private void checkRegistryRecoversFromTheOtherReplicas() {
        hosts.getCluster("registry").close();
        assertThat(hosts.runCommand("operator-1-0", 1, "doctor")).contains("FAIL link to registry", "failed_count=1");
        assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 0, "wallet --account 3 --fund 7"))
                .contains("wallet_balance=7.000000");
        IoUtil.delete(hosts.getDirectory("registry").resolve("data").toFile(), false);
        hosts.startServers("registry");
        assertThat(hosts.runCommand(ADMINISTRATOR_NAME, 0, "wallet --account 2"))
                .contains("wallet_balance=100.000000");
    }

    private void checkForgedCertificatesAreRejected() throws Exception {
        Deployment administrator = hosts.loadDeployment(ADMINISTRATOR_NAME);
        CertificateAuthority authority = CertificateAuthority.load(administrator);
        OperatorConfig operator = administrator.loadCluster(1).getOperator(1);
        ClusterFaultTest.checkRejected(
                authority.issueCredentials(Node.ofOperator(1, 0).getIdentity()),
                LinkKind.INTERNAL,
                operator.host(),
                operator.peerPort());
        Path logFile = hosts.loadDeployment("operator-1-1").getLogFile("operator-1-1");
        Waits.waitUntil(
                "the operator logs the rejection",
                TestExchange.TIMEOUT,
                () -> PemCertificate.readText(logFile).contains("the key of subject=CN=operator-1-0 differs"));

        authority
                .issueCertificate(Node.REGISTRY.getIdentity(), List.of())
                .save(administrator.getCertificateFile("forged"), administrator.getTlsKeyFile("forged"));
        assertThatThrownBy(() -> readReplicaEntryCount(administrator, "forged"))
                .isInstanceOf(RegistryUnavailableException.class);
        assertThat(readReplicaEntryCount(hosts.loadDeployment("registry"), "registry"))
                .isPositive();
    }

    private static long readReplicaEntryCount(Deployment deployment, String nodeName) {
        try (var replica = new JsonHttpClient(
                RegistryReplicas.listReplicas(deployment).get(1).createUri(),
                RegistryTls.createClientContext(deployment, nodeName))) {
            return replica.getResource("head", JournalHead.class).entryCount();
        }
    }
}
