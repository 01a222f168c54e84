package com.lucerna.exchange.launcher.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DoctorTest {
    private Deployment deployment;

    @BeforeEach
    void createDeployment(@TempDir Path directory) {
        deployment = DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
    }

    @Test
    void warnsOfEachDisabledHugePageSetting(@TempDir Path settingsDirectory) throws IOException {
        var check = new Check("huge pages", new HugePageCheck(settingsDirectory)::checkSettings);
        assertThat(check.runCheck().level()).isEqualTo(Check.Level.WARN);
        Files.writeString(settingsDirectory.resolve("enabled"), "always madvise [never]");
        Files.writeString(settingsDirectory.resolve("shmem_enabled"), "always advise [never]");
        assertThat(check.runCheck().detail()).contains("/enabled to madvise", "/shmem_enabled to advise");
        Files.writeString(settingsDirectory.resolve("enabled"), "always [madvise] never");
        Files.writeString(settingsDirectory.resolve("shmem_enabled"), "always [advise] never");
        assertThat(check.runCheck().level()).isEqualTo(Check.Level.OK);
    }

    @Test
    void namesEachWrongFileKeyAndDisk() throws IOException {
        assertThat(listLocalFailures()).isEmpty();
        Files.writeString(deployment.getSettingsFile(), "[log]\nsegment_byte = 1\n");
        Files.setPosixFilePermissions(
                deployment.getMasterSecretFile("gateway-0"), PosixFilePermissions.fromString("rw-r--r--"));
        Files.copy(
                deployment.getSigningKeyFile("operator-1-1"),
                deployment.getSigningKeyFile("operator-1-0"),
                StandardCopyOption.REPLACE_EXISTING);
        Files.copy(
                deployment.getTlsKeyFile("gateway-0"),
                deployment.getTlsKeyFile("registry"),
                StandardCopyOption.REPLACE_EXISTING);
        Files.createSymbolicLink(
                deployment.getDataDirectory("registry"), deployment.directory().resolve("unmounted"));
        Path clusterFile = deployment.getClusterFile(1);
        Files.writeString(clusterFile, Files.readString(clusterFile).replaceFirst("127\\.0\\.0\\.1", "other.invalid"));

        assertThat(listLocalFailures())
                .containsExactlyInAnyOrder(
                        "files",
                        "key custody",
                        "keys of gateway-0",
                        "keys of operator-1-0",
                        "keys of registry",
                        "data disk of registry");
    }

    @ParameterizedTest
    @ValueSource(strings = {"operator", "log", "snapshot", "gateway", "web", "archive", "registry"})
    void refusesAnUnknownKeyInEveryTable(String tableName) throws IOException {
        Files.writeString(deployment.getSettingsFile(), "[" + tableName + "]\nunknown_key = 1\n");

        assertThat(listLocalFailures()).containsExactly("files");
    }

    @ParameterizedTest
    @CsvSource({"0, OK", "3600000, FAIL", "-3600000, FAIL"})
    void comparesAServersClock(long offsetMs, Check.Level expectedLevel) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.getResponseHeaders()
                            .set(TelemetryServer.TIME_HEADER, String.valueOf(System.currentTimeMillis() + offsetMs));
                    exchange.sendResponseHeaders(503, -1);
                    exchange.close();
                });
        server.start();
        try {
            int port = server.getAddress().getPort();
            Check clockCheck = new NetworkChecks(deployment)
                    .listChecks(List.of(
                            new RequiredLinks.Endpoint(Node.REGISTRY, "port", DeploymentPlan.LOOPBACK, port, port)))
                    .getLast();
            assertThat(clockCheck.runCheck().level()).isEqualTo(expectedLevel);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void refusesTheRestartOfASilentOperatorThatMayVote() throws IOException {
        var check = new RestartCheck(deployment);
        Node operator = Node.listOperators(deployment, 1).getFirst();
        assertThat(check.checkMajorityRemains(operator)).isEqualTo("it does not answer");

        int statusPort = deployment.loadCluster(1).getOperator(0).statusPort();
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), statusPort), 0, "/", HttpExchange::close);
        server.start();
        try {
            assertThatThrownBy(() -> check.checkMajorityRemains(operator)).hasMessageContaining("may be running");
        } finally {
            server.stop(0);
        }
    }

    /** The installer has already written the manifest with three replicas, of which the new ones wait for this restart. */
    @Test
    void allowsTheRestartOfARegistryWhoseReleaseHasNoReplicas(@TempDir Path directory) throws IOException {
        Deployment replicated = DeploymentBuilder.createDeployment(
                directory,
                DeploymentPlan.createLocal(3, 1, 1, 60_000),
                List.of(DeploymentPlan.LOOPBACK, DeploymentPlan.LOOPBACK),
                List.of(),
                Provisioner.createProvisioner(null));
        var status = new AtomicReference<>("{\"latestEpoch\": 1, \"isLeader\": true}");
        HttpServer server = HttpServer.create(
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        Node.REGISTRY.getStatusAddress(replicated).getPort()),
                0,
                "/",
                exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody()
                                .write(String.valueOf(status.get()).getBytes(StandardCharsets.UTF_8));
                    }
                });
        server.start();
        try {
            var check = new RestartCheck(replicated);
            assertThatThrownBy(() -> check.checkMajorityRemains(Node.REGISTRY)).hasMessageContaining("a majority of");

            status.set("{\"latestEpoch\": 1}");

            assertThat(check.checkMajorityRemains(Node.REGISTRY)).contains("a release without replicas");
        } finally {
            server.stop(0);
        }
    }

    private List<String> listLocalFailures() {
        return new LocalChecks(deployment)
                .listChecks(new LocalCluster(deployment, false).listLocalNodes()).stream()
                        .map(Check::runCheck)
                        .filter(result -> result.level() != Check.Level.OK)
                        .map(Check.Result::name)
                        .toList();
    }
}
