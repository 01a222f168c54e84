package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.SiteLayout.HostSite;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.doctor.DoctorCommand;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.launcher.provision.ServerChanges;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.TlsCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The commands against three servers of each kind, of which only the status ports run. */
class LayoutCheckTest {
    private static final String HOSTS = "127.0.0.1,127.0.0.2,127.0.0.3";
    private static final String SITES = " --site a=127.0.0.1 --site b=127.0.0.2 --site c=127.0.0.3";

    @TempDir
    private Path directory;

    private final List<TelemetryServer> servers = new ArrayList<>();
    private final Set<String> unreadyNames = ConcurrentHashMap.newKeySet();
    private final Map<String, String> extraFieldsByName = new ConcurrentHashMap<>();
    private boolean hasManifestGauge = true;

    @AfterEach
    void stopServers() {
        servers.forEach(TelemetryServer::close);
        servers.clear();
    }

    @Test
    void suspendedGatewayDoesNotRemain() throws IOException {
        Deployment deployment = createDeployment("");
        deployment.updateManifest(draft -> draft.suspendedNodes.add("gateway-1"));
        startServers(Node.listGateways(deployment));
        startServers(Node.listOperators(deployment, 1));

        assertRefused(new RemoveGatewayCommand(), "gateway-2 --timeout-s 1", "but only [gateway-0] would");
    }

    @Test
    void unreadyGatewayDoesNotRemain() throws IOException {
        startServers(new LocalCluster(createDeployment(""), true).listNodes());
        unreadyNames.add("gateway-0");

        assertRefused(new RemoveGatewayCommand(), "gateway-2 --timeout-s 1", "but only [gateway-1] would");
        assertRefused(new MoveNodeCommand(), "gateway-1=127.0.0.5 gateway-2=127.0.0.6", "one of [gateway-0");
    }

    @Test
    void moveLeavesOneGateway() throws IOException {
        startServers(new LocalCluster(createDeployment(""), true).listNodes());

        assertRefused(
                new MoveNodeCommand(),
                "gateway-0=127.0.0.4 gateway-1=127.0.0.5 gateway-2=127.0.0.6",
                "but only [] would");
    }

    @Test
    void moveLeavesAMajorityOfConnectedOperators() throws IOException {
        startServers(new LocalCluster(createDeployment(""), true).listNodes());

        extraFieldsByName.put("operator-1-2", ", \"log\": {\"leaderId\": -1}");
        assertRefused(new MoveNodeCommand(), "operator-1-1=127.0.0.4", "but only [operator-1-0] would");

        extraFieldsByName.clear();
        extraFieldsByName.put("operator-1-1", ", \"service\": {\"hasMajorityOfPeers\": false}");
        assertRefused(new MoveNodeCommand(), "operator-1-1=127.0.0.4", "could not serve orders without it");
    }

    @Test
    void archiveRemovalNeedsAnArchiveThatHasReachedTheOperators() throws IOException {
        createDeployment(" --archives 127.0.0.1,127.0.0.2");
        extraFieldsByName.put("operator-1-0", ", \"isActiveCluster\": true, \"verifiedPosition\": 90");
        extraFieldsByName.put("archive-1", ", \"archivedPosition\": 89");
        startServers(List.of(Node.ofArchive(1), Node.ofOperator(1, 0)));
        assertRefused(new RemoveArchiveCommand(), "archive-0", "no other running archive");

        extraFieldsByName.put("archive-1", ", \"archivedPosition\": 90");
        runCommand(new RemoveArchiveCommand(), "archive-0");

        assertThat(Deployment.load(directory).listArchiveIds()).containsExactly(1);
    }

    @Test
    void archiveRemovalKeepsTheOnlyCopyOfSavedFills() throws IOException {
        Deployment deployment = createDeployment(" --archives 127.0.0.1,127.0.0.2");
        Path fillDirectory = deployment.getDataDirectory("archive-0").resolve("fill-history");
        Files.writeString(Files.createDirectories(fillDirectory).resolve("fills"), "fills of a gateway of 0.1.0");
        List<Node> archives = Node.listArchives(deployment);
        archives.forEach(archive -> extraFieldsByName.put(archive.getName(), ", \"archivedPosition\": 90"));
        startServers(archives);

        try {
            runCommand(new RemoveArchiveCommand(), "archive-0");
        } catch (UserInputException refusal) {
            assertThat(refusal).hasMessageContaining("--accept-loss");
        }

        assertThat(Node.listArchives(Deployment.load(directory)))
                .as("the archives with saved fills")
                .anyMatch(archive -> Files.exists(
                        deployment.getDataDirectory(archive.getName()).resolve("fill-history")));
    }

    @Test
    void archiveRemovalComparesSavedFillsByContent() throws IOException {
        Deployment deployment = createCurrentArchives("", "");
        Files.writeString(
                Files.createDirectories(deployment.getDataDirectory("archive-0"))
                        .resolve("fill-history-0"),
                "fills");
        Path copy = Files.createDirectories(deployment.getDataDirectory("archive-1"))
                .resolve("fill-history-1f");
        Files.writeString(copy, "other");
        assertRefused(new RemoveArchiveCommand(), "archive-0", "fill-history-0");

        Files.writeString(copy, "fills");
        runCommand(new RemoveArchiveCommand(), "archive-0");

        assertThat(deployment.listArchiveIds()).containsExactly(1);
    }

    @Test
    void archiveOnAnotherHostMayHaveSavedFillsIfTheFirstReleaseCreatedTheExchange() throws IOException {
        String fields = ", \"firstPosition\": 50, \"snapshotEpochs\": [5]";
        Deployment deployment = createCurrentArchives(fields, fields);
        KeyDirectory keys = deployment.getKeys("archive-0");
        Files.delete(keys.getTlsKeyFile());
        Files.createFile(keys.getPublicKeysFile());
        ClusterConfig first = deployment.loadCluster(1);
        deployment.saveCluster(
                new ClusterConfig(1, 1, 0, RulesVersion.V2, first.electionTimeoutMs(), first.operators()));
        assertRefused(new RemoveArchiveCommand(), "archive-0", "fill-history*");

        deployment.saveCluster(first);
        runCommand(new RemoveArchiveCommand(), "archive-0");

        assertThat(deployment.listArchiveIds()).containsExactly(1);
    }

    @Test
    void archiveRemovalKeepsTheFirstSnapshotOfALogThatStartsLate() throws IOException {
        String fields = ", \"firstPosition\": 50, \"snapshotEpochs\": ";
        Deployment deployment = createCurrentArchives(fields + "[5, 8, 9]", fields + "[7, 9]");
        assertRefused(new RemoveArchiveCommand(), "archive-0", "no other running archive");

        runCommand(new RemoveArchiveCommand(), "archive-1");

        assertThat(deployment.listArchiveIds()).containsExactly(0);
    }

    @Test
    void archiveRemovalKeepsASnapshotThatMayFollowAHole() throws IOException {
        String fields = ", \"holes\": [{\"firstPosition\": 40, \"lastPosition\": 50}], \"snapshotEpochs\": ";
        Deployment deployment = createCurrentArchives(fields + "[2, 5, 9]", fields + "[2, 9]");
        assertRefused(new RemoveArchiveCommand(), "archive-0", "registry");

        runCommand(new RemoveArchiveCommand(), "archive-1");

        assertThat(deployment.listArchiveIds()).containsExactly(0);
    }

    /** A restore needs a majority of the registry's replicas, so the move must come first. */
    @Test
    @ExpectedFailure(bug = "r6-restore-lead-two-lost-sites", message = "the host of a lost replica")
    void serversOfTwoLostSitesCanGetNewAddresses() throws IOException {
        Deployment deployment = createDeployment(SITES);
        Map<String, List<Node>> nodesByHost = new LocalCluster(deployment, true)
                .listNodes().stream()
                        .collect(Collectors.groupingBy(
                                node -> node.getStatusAddress(deployment).getHostString()));
        deployment.updateManifest(draft -> draft.sites =
                draft.sites.assignHosts(List.of(new HostSite("127.0.0.4", "b"), new HostSite("127.0.0.5", "c"))));
        startServers(nodesByHost.getOrDefault("127.0.0.1", List.of()));
        Map<Node, String> newHostsByNode = new HashMap<>();
        Map.of("127.0.0.2", "127.0.0.4", "127.0.0.3", "127.0.0.5")
                .forEach((lostHost, newHost) -> nodesByHost
                        .getOrDefault(lostHost, List.of())
                        .forEach(node -> newHostsByNode.put(node, newHost)));

        Throwable outcome =
                runUntilFirstStart(changes -> changes.moveNodes(newHostsByNode, Provisioner.createProvisioner(null)));

        assertThat(Node.ofRegistry(1)
                        .getStatusAddress(Deployment.load(directory))
                        .getHostString())
                .as("the host of a lost replica after %s", outcome)
                .isEqualTo("127.0.0.4");
    }

    @Test
    void archiveRemovalEndsThePendingMoveOfThatArchive() throws IOException {
        Deployment deployment = createDeployment(" --archives 127.0.0.1,127.0.0.2");
        deployment.updateManifest(draft -> draft.suspendedNodes.add("archive-1"));

        runCommand(new RemoveArchiveCommand(), "archive-1 --accept-loss");

        assertThat(Deployment.load(directory).loadManifest().suspendedNodes())
                .as("the suspended servers")
                .isEmpty();
    }

    @Test
    void clusterThatHasHandedOffNeedNotConfirmAMove() throws IOException {
        Deployment deployment = createDeployment("");
        addStandby(deployment, List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"), RulesVersion.CURRENT);
        startServers(Node.listOperators(deployment, 2));
        assertRefused(new MoveNodeCommand(), "archive-0=127.0.0.4", "operator-1-0, operator-1-1, operator-1-2.");

        extraFieldsByName.put("operator-2-0", ", \"isActiveCluster\": true");

        assertThat(runUntilFirstStart(changes ->
                        changes.moveNodes(Map.of(Node.ofArchive(0), "127.0.0.4"), Provisioner.createProvisioner(null))))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void remainingArchivesCanLoseASite() throws IOException {
        Deployment deployment = createDeployment(SITES);

        assertRefused(new RemoveArchiveCommand(), "archive-1 --accept-loss", "would leave 0 of 1 archives");
        runCommand(new RemoveArchiveCommand(), "archive-0 archive-1");
        assertThat(deployment.listArchiveIds()).isEmpty();
    }

    @Test
    void activeClusterCanLoseASiteWhileAStandbyExists() throws IOException {
        Deployment deployment = createDeployment(SITES);
        addStandby(deployment, List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"), RulesVersion.CURRENT);

        assertRefused(new MoveNodeCommand(), "operator-1-2=127.0.0.1", "site=a would leave 1 of 3 operators");
    }

    @Test
    void restartLeavesAMajorityOfReplicasAndOneGateway() throws IOException {
        Deployment deployment = createDeployment("");
        startServers(Node.listRegistryServers(deployment));
        startServers(Node.listGateways(deployment).subList(0, 2));
        assertThat(List.of("registry-1", "gateway-0")).allMatch(this::isRestartAllowed);

        unreadyNames.addAll(List.of("registry-2", "gateway-1"));

        assertThat(List.of("registry-1", "gateway-0")).noneMatch(this::isRestartAllowed);
        assertThat(List.of("registry-2", "gateway-1", "gateway-2")).allMatch(this::isRestartAllowed);
    }

    /** The last bundle of a move goes only to the moved server's host, so this host's manifest still suspends that server. */
    @Test
    void restartIsAllowedAfterAnotherServerHasMoved() throws IOException {
        Deployment deployment = createDeployment("");
        startServers(Node.listRegistryServers(deployment));
        assertThat(isRestartAllowed("registry-2")).isTrue();

        deployment.updateManifest(draft -> draft.suspendedNodes.add("registry-1"));

        assertThat(isRestartAllowed("registry-2"))
                .as("the restart check after the move")
                .isTrue();
    }

    @Test
    void archiveRemovalNeedsAnAuthenticatedReport() throws IOException {
        createDeployment(" --archives 127.0.0.1,127.0.0.2");
        assertRefused(new RemoveArchiveCommand(), "archive-0", "no other running archive");
        extraFieldsByName.put("operator-1-0", ", \"isActiveCluster\": true, \"verifiedPosition\": 90");
        extraFieldsByName.put("archive-1", ", \"archivedPosition\": 90");
        startServers(List.of(Node.ofOperator(1, 0)));
        startServer(Node.ofArchive(1), null);

        var _ = catchThrowable(() -> runCommand(new RemoveArchiveCommand(), "archive-0"));

        assertThat(Deployment.load(directory).listArchiveIds())
                .as("the archives after the removal")
                .contains(0);
    }

    @Test
    void repetitionOfAnInterruptedAdditionAddsOneGateway() throws IOException {
        startServers(new LocalCluster(createDeployment(""), true).listNodes());
        Consumer<ServerChanges> addition =
                changes -> changes.addGateways(List.of("127.0.0.4"), 1, Provisioner.createProvisioner(null));
        assertThat(runUntilFirstStart(addition)).isInstanceOf(CancellationException.class);
        startServers(List.of(Node.ofGateway(3)));

        assertThat(runUntilFirstStart(addition)).isInstanceOf(CancellationException.class);

        assertThat(Node.listGateways(Deployment.load(directory)))
                .as("the gateways after the repetition")
                .hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveNeedsAuthenticatedConfirmations(boolean hasAnotherServersKey) throws IOException {
        Deployment deployment = createDeployment("");
        TlsCredentials credentials = hasAnotherServersKey ? TlsCredentials.load(deployment, "operator-1-2") : null;
        new LocalCluster(deployment, true).listNodes().forEach(node -> startServer(node, credentials));

        assertThat(runUntilFirstStart(changes -> changes.moveNodes(
                        Map.of(Node.ofOperator(1, 2), "127.0.0.4"), Provisioner.createProvisioner(null))))
                .as("the outcome of the move")
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("must confirm the change");
    }

    @Test
    void declarationNeedsAuthenticatedReports() throws IOException {
        Deployment deployment = createDeployment("");
        Node.listOperators(deployment, 1).forEach(node -> startServer(node, null));
        assertRefused(new DeclareLostCommand(), "gateway-2", "no running operator waits");

        stopServers();
        startServers(Node.listOperators(deployment, 1));
        assertRefused(new DeclareLostCommand(), "gateway-2", "repeat with --accept-loss");
    }

    /** Returns the failure of {@code change}, which is a {@link CancellationException} if it was about to start a server. */
    private Throwable runUntilFirstStart(Consumer<ServerChanges> change) {
        LocalCluster cluster = new LocalCluster(Deployment.load(directory), true).addJvmOptions(_ -> {
            throw new CancellationException();
        });
        return catchThrowable(
                () -> change.accept(new ServerChanges(cluster, _ -> {}, Duration.ofSeconds(30), _ -> {})));
    }

    private boolean isRestartAllowed(String name) {
        return new CommandLine(new DoctorCommand()).execute("--before-restart", name, "--dir", directory.toString())
                == 0;
    }

    private Deployment createDeployment(String siteArguments) throws IOException {
        Files.writeString(directory.resolve("settings.toml"), "[log]\npreallocated_bytes = 0\n");
        runCommand(
                new InitCommand(),
                "--base-port 0 --operators " + HOSTS + " --gateways " + HOSTS + " --registry " + HOSTS + siteArguments);
        return Deployment.load(directory);
    }

    private Deployment createCurrentArchives(String firstFields, String secondFields) throws IOException {
        Deployment deployment = createDeployment(" --archives 127.0.0.1,127.0.0.2");
        extraFieldsByName.put("archive-0", ", \"archivedPosition\": 90" + firstFields);
        extraFieldsByName.put("archive-1", ", \"archivedPosition\": 90" + secondFields);
        startServers(Node.listArchives(deployment));
        return deployment;
    }

    private static void addStandby(Deployment deployment, List<String> hosts, int rulesVersion) {
        DeploymentBuilder.addGeneration(deployment, hosts, 1, rulesVersion, Provisioner.createProvisioner(null));
    }

    private void assertRefused(Runnable command, String arguments, String expectedMessage) {
        long version = Deployment.load(directory).loadManifest().getVersion();
        assertThatThrownBy(() -> runCommand(command, arguments)).hasMessageContaining(expectedMessage);
        assertThat(Deployment.load(directory).loadManifest().getVersion()).isEqualTo(version);
    }

    private void runCommand(Runnable command, String arguments) {
        CommandLine.populateCommand(command, (arguments + " --dir " + directory).split(" ", -1))
                .run();
    }

    private void startServers(List<Node> nodes) {
        nodes.forEach(node -> startServer(node, TlsCredentials.load(Deployment.load(directory), node.getName())));
    }

    private void startServer(Node node, @Nullable TlsCredentials credentials) {
        InetSocketAddress address = node.getStatusAddress(Deployment.load(directory));
        var metrics = new Metrics();
        if (hasManifestGauge) {
            metrics.registerGauge(DeploymentManifest.VERSION_GAUGE, DeploymentManifest.VERSION_HELP, () -> 1L << 60);
        }
        servers.add(new TelemetryServer(
                new InetSocketAddress(address.getHostString(), address.getPort()),
                credentials,
                metrics,
                () -> true,
                () -> "{\"service\": {}, \"isLeader\": false, \"firstPosition\": 1,"
                        + " \"awaitedServers\": [\"gateway-2\"], \"ready\": "
                        + !unreadyNames.contains(node.getName()) + extraFieldsByName.getOrDefault(node.getName(), "")
                        + "}"));
    }
}
