package com.lucerna.exchange.launcher.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.ManifestReloader;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.SettingsCheck;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.certificate.CertificateCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
    private static final Node OPERATOR = Node.ofOperator(1, 2);

    private Deployment deployment;
    private Path file;

    @BeforeEach
    void createDeployment(@TempDir Path directory) {
        deployment = DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 4, 1, 1000));
        file = ManifestFile.getFile(deployment);
    }

    @Test
    void importsTheFilesOfAnEarlierRelease() throws IOException {
        DeploymentBuilder.addArchive(deployment, "127.0.0.7");
        DeploymentManifest expected = deployment.loadManifest();
        Files.delete(file);

        assertThat(deployment.loadManifest().getVersion()).isZero();
        assertThat(deployment.updateManifest(_ -> {}))
                .usingRecursiveComparison()
                .ignoringFields("versions")
                .isEqualTo(expected);
    }

    @Test
    void runningServerIgnoresAnEditedOlderForkedOrMissingFile() throws IOException {
        var reloader = new ManifestReloader(deployment);
        String olderText = Files.readString(file);
        DeploymentManifest expected = deployment.updateManifest(draft -> draft.suspendedNodes.add("gateway-1"));
        assertThat(reloader.reloadManifest()).isEqualTo(expected);

        Files.writeString(file, Files.readString(file).replace("gateway-1", "gateway-2"));
        assertThatThrownBy(() -> Deployment.load(deployment.directory()))
                .hasMessageContaining("lacks a valid signature");
        assertThat(reloader.reloadManifest()).isEqualTo(expected);
        Files.writeString(file, olderText);
        // A backup of the administrator's directory has the older copy too, so the next change forks.
        Files.writeString(
                deployment.getKeyDirectory(Deployment.ADMINISTRATOR_NAME).resolve(ManifestFile.FILE_NAME), olderText);
        assertThat(reloader.reloadManifest()).isEqualTo(expected);
        assertThat(deployment
                        .updateManifest(draft -> draft.suspendedNodes.add("gateway-3"))
                        .getVersion())
                .isGreaterThan(expected.getVersion());
        assertThat(reloader.reloadManifest()).isEqualTo(expected);
        Files.delete(file);
        assertThat(reloader.reloadManifest()).isEqualTo(expected);
    }

    @Test
    void namesCrlfLineEndingsAsTheCauseOfAnInvalidSignature() throws IOException {
        Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));

        assertThatThrownBy(() -> Deployment.load(deployment.directory())).hasMessageContaining("CRLF line endings");
    }

    @Test
    void revocationNeedsOnlyTheManifest() throws IOException {
        String oldAuthority = Files.readString(deployment.getAuthorityCertificateFile());
        X509Certificate certificate = readCertificate();

        NodeFiles.revokeCertificate(deployment, OPERATOR.getName());
        Files.writeString(deployment.getAuthorityCertificateFile(), oldAuthority);

        assertThat(AuthorityTrustManager.load(deployment).getRevocations().isRevoked(certificate))
                .isTrue();
    }

    @Test
    void forwardsEveryEarlierAddressOfAMovedServer() {
        int port = deployment.loadCluster(1).getOperator(2).peerPort();
        X509Certificate oldCertificate = readCertificate();
        moveOperator("127.0.0.8");
        moveOperator("127.0.0.9");
        X509Certificate expectedCertificate = readCertificate();
        moveOperator("127.0.0.9");

        DeploymentManifest manifest = deployment.loadManifest();
        assertThat(manifest.membershipVersion()).isEqualTo(1);
        assertThat(manifest.forwardHost("127.0.0.1", port)).isEqualTo("127.0.0.9");
        assertThat(manifest.forwardHost("127.0.0.8", port)).isEqualTo("127.0.0.9");
        assertThat(manifest.forwardHost("127.0.0.1", port - 1)).isEqualTo("127.0.0.1");
        assertThat(readCertificate())
                .as("the certificate after a repeated command")
                .isEqualTo(expectedCertificate);
        assertThat(manifest.revokedCertificates())
                .hasSize(2)
                .contains(oldCertificate.getSerialNumber().toString(16));
        assertThat(TomlFiles.read(deployment.getClusterFile(1), ClusterConfig.class)
                        .getOperator(2)
                        .host())
                .isEqualTo("127.0.0.9");
        assertThatThrownBy(() -> manifest.checkStartable(OPERATOR.getName())).hasMessageContaining("suspends");
    }

    @Test
    void exportKeepsTheIndexesOfTheRemainingGateways() {
        List<ExchangeConfig.GatewayConfig> gateways = deployment.exchange().gateways();

        deployment.updateManifest(draft -> draft.removedGatewayIds.addAll(List.of(0, 3)));

        assertThat(TomlFiles.read(deployment.directory().resolve("lucerna.toml"), ExchangeConfig.class)
                        .gateways())
                .containsExactly(gateways.get(1), gateways.get(1), gateways.get(2));
        assertThat(Node.listGateways(deployment)).containsExactly(Node.ofGateway(1), Node.ofGateway(2));
    }

    @Test
    void refusesAChangeThatTheOtherServersCannotConfirm() throws IOException {
        String expectedText = Files.readString(file);
        var changes = new ServerChanges(new LocalCluster(deployment, false), _ -> {}, Duration.ZERO, _ -> {});
        Provisioner provisioner = Provisioner.createProvisioner(null);

        assertThatThrownBy(() -> changes.moveNodes(Map.of(OPERATOR, "127.0.0.9"), provisioner))
                .hasMessageContaining("operator-1-0, operator-1-1, gateway-0, gateway-1, gateway-2, gateway-3.");
        assertThatThrownBy(() -> changes.addGateways(List.of("127.0.0.9"), 1, provisioner))
                .hasMessageContaining("operator-1-2, gateway-0");
        assertThatThrownBy(() -> changes.removeGateways(List.of(Node.ofGateway(0), Node.ofGateway(1))))
                .hasMessageContaining("at least 3 of 4");
        assertThat(file).hasContent(expectedText);
    }

    @Test
    void startsNoSuspendedServer() {
        try (var cluster = new LocalCluster(deployment, false)) {
            deployment.updateManifest(
                    draft -> cluster.listNodes().forEach(node -> draft.suspendedNodes.add(node.getName())));

            cluster.start();

            assertThat(cluster.listNodes())
                    .isNotEmpty()
                    .allMatch(node -> cluster.findProcess(node).isEmpty());
        }
    }

    @Test
    void editedShardCountIsAppliedOrRefused() throws IOException {
        Path exchangeFile = deployment.directory().resolve("lucerna.toml");
        String text = Files.readString(exchangeFile);
        assertThat(text).contains("shard_count = 1");
        Files.writeString(exchangeFile, text.replace("shard_count = 1", "shard_count = 3"));

        Throwable refusal = catchThrowable(() -> SettingsCheck.checkAllTables(Deployment.load(deployment.directory())));

        assertThat(refusal != null
                        || Deployment.load(deployment.directory())
                                        .exchange()
                                        .getGateway(0)
                                        .shardCount()
                                == 3)
                .as("the edit is applied or refused")
                .isTrue();
    }

    @Test
    void serverRefusesAnEditOfItsOwnEntry() throws IOException {
        DeploymentBuilder.addArchive(deployment, "127.0.0.7");
        for (String fileName : List.of("lucerna.toml", "archive-0.toml")) {
            Path exportedFile = deployment.directory().resolve(fileName);
            Files.writeString(
                    exportedFile,
                    Files.readString(exportedFile)
                            .replaceFirst("shard_count = 1", "shard_count = 3")
                            .replace("127.0.0.7", "127.0.0.8"));
        }
        Deployment edited = Deployment.load(deployment.directory());
        Consumer<Node> check = node -> CertificateCheck.checkCertificate(edited, node.getName(), node.getIdentity());

        assertThatThrownBy(() -> check.accept(Node.ofGateway(0))).hasMessageContaining("lucerna.toml] differ");
        assertThatThrownBy(() -> check.accept(Node.ofArchive(0))).hasMessageContaining("archive-0.toml] differ");
        check.accept(Node.ofGateway(1));
        check.accept(OPERATOR);
    }

    private void moveOperator(String host) {
        var moves = new NodeMoves(
                new LocalCluster(deployment, false), Map.of(OPERATOR, host), Provisioner.createProvisioner(null));
        moves.checkMoves();
        moves.recordMoves(_ -> {});
    }

    private X509Certificate readCertificate() {
        return PemCertificate.parseCertificate(
                PemCertificate.readText(deployment.getCertificateFile(OPERATOR.getName())));
    }
}
