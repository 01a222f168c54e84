package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.BundleInstaller;
import com.lucerna.exchange.launcher.provision.HostKeys;
import com.lucerna.exchange.launcher.provision.KeyChecks;
import com.lucerna.exchange.launcher.provision.PendingChanges;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.launcher.provision.PublicKeys;
import com.lucerna.exchange.launcher.provision.ServerChanges;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.TlsCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Interrupts each command before each of its file changes, repeats it, and compares with one run. Only the servers' status ports run. */
class InterruptedChangeTest {
    private static final String HOSTS = "127.0.0.1,127.0.0.2,127.0.0.3";
    private static final String INIT = "init --operators " + HOSTS + " --gateways " + HOSTS + " --registry " + HOSTS
            + " --archives 127.0.0.1,127.0.0.2";

    @TempDir
    private Path directory;

    private final List<TelemetryServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(TelemetryServer::close);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "add-gateway --host 127.0.0.4,127.0.0.5 --public-keys KEYS",
                "remove-gateway gateway-1",
                "move-node operator-1-2=127.0.0.4 gateway-1=127.0.0.2 --public-keys KEYS",
                "add-archive --host 127.0.0.4 --public-keys KEYS",
                "remove-archive archive-0",
                "bundle registry-1 --public-keys KEYS"
            })
    void repetitionOnSeparateHostsEqualsOneRun(String arguments) throws IOException {
        createSeparateHosts();

        assertRepetitionEqualsOneRun(copy -> runCommand(arguments, copy));
    }

    @ParameterizedTest
    @ValueSource(strings = {"add-archive", "remove-archive archive-0", "remove-gateway gateway-2"})
    void repetitionOnOneMachineEqualsOneRun(String arguments) throws IOException {
        createLocalDeployment();

        assertRepetitionEqualsOneRun(copy -> runCommand(arguments, copy));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionThatStartsAServerEqualsOneRun(boolean isMove) throws IOException {
        Deployment template = createLocalDeployment();
        Node node = isMove ? Node.ofRegistry(1) : Node.ofGateway(3);
        int statusPort = isMove
                ? node.getStatusAddress(template).getPort()
                : Node.ofArchive(1).getStatusAddress(template).getPort() + 3;
        servers.add(new TelemetryServer(
                new InetSocketAddress("127.0.0.4", statusPort), new Metrics(), () -> true, () -> "{}"));

        assertRepetitionEqualsOneRun(copy -> {
            try (var cluster = new LocalCluster(Deployment.load(copy), false).disableCpuPlacement()) {
                cluster.setLauncher(node, JavaLauncher.forThisBuild().withMainClass(IdleProcess.class.getName()));
                var changes = new ServerChanges(cluster, _ -> {}, Duration.ofSeconds(60), _ -> {});
                if (isMove) {
                    changes.moveNodes(Map.of(node, "127.0.0.4"), Provisioner.createProvisioner(null));
                } else {
                    changes.addGateways(List.of("127.0.0.4"), 1, Provisioner.createProvisioner(null));
                }
            }
        });
    }

    @Test
    void repetitionOfInitEqualsOneRun() throws IOException {
        writeSettings();

        assertRepetitionEqualsOneRun(
                copy -> runCommand("init --site a=127.0.0.1 --gateways 127.0.0.1 --archives --base-port 7400", copy));
    }

    @Test
    void repetitionOfInitKeepsKeysThatItDidNotGenerate() throws IOException {
        writeSettings();
        Path template = getTemplate();
        Runnable init = () -> runCommand("init --base-port 0", template);
        for (int changeCount = 0; !Files.exists(template.resolve("lucerna.toml.staged")); changeCount++) {
            assertThat(WriteInterruption.runUntilInterrupted(changeCount, init)).isTrue();
        }
        HostKeys.generateKeys(template, Node.ofGateway(7));
        Path keyFile = KeyDirectory.resolveDirectory(template, "gateway-7").getPendingTlsKeyFile();
        assertThat(keyFile).exists();

        var _ = catchThrowable(init::run);

        assertThat(keyFile).as("the key from after the interruption").exists();
    }

    @Test
    void continuedAdditionAppliesOrRefusesAnotherShardCount() throws IOException {
        createSeparateHosts();
        Path template = getTemplate();
        String addition = "add-gateway --host 127.0.0.4 --public-keys KEYS --shards ";
        for (int changeCount = 0; Node.listGateways(Deployment.load(template)).size() == 3; changeCount++) {
            assertThat(WriteInterruption.runUntilInterrupted(changeCount, () -> runCommand(addition + 1, template)))
                    .isTrue();
        }

        try {
            runCommand(addition + 2, template);
        } catch (UserInputException refusal) {
            assertThat(refusal).hasMessageContaining("shard");
            return;
        }

        assertThat(Deployment.load(template).exchange().getGateway(3).shardCount())
                .as("the shard count of the added gateway")
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --shards 2 --site a=127.0.0.4"})
    void continuedAdditionRefusesOtherSitesButAcceptsEqualOrOmittedOptions(String options) throws IOException {
        createSeparateHosts();
        Path template = getTemplate();
        String addition = "add-gateway --host 127.0.0.4 --public-keys KEYS";
        Runnable firstAttempt = () -> runCommand(addition + " --shards 2 --site a=127.0.0.4," + HOSTS, template);
        for (int changeCount = 0; Node.listGateways(Deployment.load(template)).size() == 3; changeCount++) {
            assertThat(WriteInterruption.runUntilInterrupted(changeCount, firstAttempt))
                    .isTrue();
        }

        for (String other : List.of(" --site b=127.0.0.4", " --preferred-site a")) {
            assertThatThrownBy(() -> runCommand(addition + other, template)).hasMessageContaining("set-sites");
        }
        runCommand(addition + options, template);

        Deployment deployment = Deployment.load(template);
        assertThat(deployment.exchange().getGateway(3).shardCount()).isEqualTo(2);
        assertThat(deployment.loadManifest().suspendedNodes()).isEmpty();
    }

    @Test
    void repetitionOfAnInstallationEqualsOneRun() throws IOException {
        createSeparateHosts();
        runCommand("bundle gateway-1 --public-keys KEYS", getTemplate());
        Bundle bundle = Bundle.readBundle(getTemplate().resolve("bundles/gateway-1.bundle"));

        assertRepetitionEqualsOneRun(
                directory.resolve("gateway-1"), copy -> new BundleInstaller(copy, bundle).installServer(null));
    }

    @Test
    void pendingChangeAdmitsOnlyItsCorrectionAndTheMoveOfALostServer() throws IOException {
        createSeparateHosts();
        Path template = getTemplate();
        String addition = "add-gateway --host 127.0.0.9 --public-keys KEYS";
        for (int changeCount = 0; Node.listGateways(Deployment.load(template)).size() == 3; changeCount++) {
            WriteInterruption.runUntilInterrupted(changeCount, () -> runCommand(addition, template));
        }
        long version = Deployment.load(template).loadManifest().getVersion();

        for (String other : List.of(
                "add-gateway --host 127.0.0.4 --public-keys KEYS",
                "add-archive --public-keys KEYS",
                "remove-archive archive-0",
                "move-node operator-1-2=127.0.0.4 --public-keys KEYS")) {
            assertThatThrownBy(() -> runCommand(other, template))
                    .hasMessageContaining("first repeat 'lucerna cluster add-gateway --host 127.0.0.9'");
        }
        assertThat(Deployment.load(template).loadManifest().getVersion()).isEqualTo(version);

        servers.remove(1).close();
        runCommand("move-node registry-1=127.0.0.5 --public-keys KEYS", template);
        runCommand("move-node gateway-3=127.0.0.4 --public-keys KEYS", template);
        runCommand("add-archive --public-keys KEYS", template);

        Bundle bundle = Bundle.readBundle(template.resolve("bundles/gateway-3.bundle"));
        new BundleInstaller(directory.resolve("gateway-3"), bundle).installServer(null);
        Deployment host = Deployment.load(directory.resolve("gateway-3"));
        assertThat(host.loadManifest().suspendedNodes()).isEmpty();
        assertThat(host.exchange().getGateway(3).host()).isEqualTo("127.0.0.4");
        assertThat(PemCertificate.parseCertificate(bundle.certificate()).toString())
                .contains("127.0.0.4");
    }

    @Test
    void repetitionWithoutConfirmersLeavesTheAdditionToTheEarlierRelease() throws IOException {
        Deployment deployment = createLocalDeployment();
        deployment.updateManifest(draft -> draft.suspendedNodes.add("gateway-2"));
        servers.remove(3).close();

        assertThatThrownBy(() -> runCommand("add-gateway --host 127.0.0.3 --timeout-s 1", getTemplate()))
                .hasMessageContaining("operator-1-0");
        deployment.updateManifest(draft -> draft.suspendedNodes.remove("gateway-2"));

        assertThat(new PendingChanges(new LocalCluster(deployment, true)).listCommands())
                .isEmpty();
    }

    /** Stands for a server's process. */
    static final class IdleProcess {
        public static void main(String[] arguments) throws InterruptedException {
            Thread.currentThread().join();
        }
    }

    private void assertRepetitionEqualsOneRun(Consumer<Path> command) throws IOException {
        assertRepetitionEqualsOneRun(getTemplate(), command);
    }

    private void assertRepetitionEqualsOneRun(Path template, Consumer<Path> command) throws IOException {
        Path copy = directory.resolve("copy");
        copyDirectory(template, copy);
        command.accept(copy);
        List<String> expected = describeDeployment(copy);
        int changeCount = 0;
        copyDirectory(template, copy);
        while (WriteInterruption.runUntilInterrupted(changeCount, () -> command.accept(copy))) {
            command.accept(copy);
            assertThat(describeDeployment(copy))
                    .as("the result after changeCount=%d", changeCount++)
                    .isEqualTo(expected);
            copyDirectory(template, copy);
        }
        assertThat(changeCount).isPositive();
    }

    /** Checks that the files agree with each other, and returns all that does not depend on random keys or on the time. */
    private static List<String> describeDeployment(Path root) throws IOException {
        Deployment deployment = Deployment.load(root);
        DeploymentManifest manifest = deployment.loadManifest();
        assertThat(ManifestFile.listOutdatedExports(deployment, manifest)).isEmpty();
        for (Node node : new LocalCluster(deployment, true).listLocalNodes()) {
            String certificate = PemCertificate.readText(deployment.getCertificateFile(node.getName()));
            KeyChecks.checkIdentity(deployment, node, certificate, deployment.getKeys(node.getName()));
            assertThat(new PemCertificate(
                                    certificate, PemCertificate.readText(deployment.getTlsKeyFile(node.getName())))
                            .hasMatchingKey())
                    .isTrue();
        }
        var tree = TomlFiles.toTree(manifest);
        tree.remove(List.of("versions", "exchange_id"));
        tree.put("revoked_certificates", manifest.revokedCertificates().size());
        List<String> lines = new ArrayList<>(List.of(tree.toString()));
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                lines.add(root.relativize(file).toString());
                if (file.toString().endsWith(".bundle")) {
                    Bundle bundle = Bundle.readBundle(file);
                    bundle.files()
                            .forEach((path, text) ->
                                    assertThat(root.resolve(path)).hasContent(text));
                    assertThat(deployment.getCertificateFile(bundle.node())).hasContent(bundle.certificate());
                } else if (file.endsWith("prometheus-targets.json")) {
                    lines.add(Files.readString(file));
                }
            }
        }
        return lines;
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        IoUtil.delete(target.toFile(), false);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
    }

    private Path getTemplate() {
        return directory.resolve("template");
    }

    private void writeSettings() throws IOException {
        Files.writeString(
                Files.createDirectories(getTemplate()).resolve("settings.toml"),
                "[log]\npreallocated_bytes = 0\nsegment_bytes = 2_097_152\n");
    }

    private Deployment createLocalDeployment() throws IOException {
        writeSettings();
        runCommand(INIT + " --base-port 0", getTemplate());
        Deployment deployment = Deployment.load(getTemplate());
        new LocalCluster(deployment, true).listNodes().forEach(node -> startServer(deployment, node));
        return deployment;
    }

    /** Each host then has a further key, for a move or an addition. */
    private void createSeparateHosts() throws IOException {
        writeSettings();
        List<String> names = List.of(
                "registry",
                "registry-1",
                "registry-2",
                "operator-1-0",
                "operator-1-1",
                "operator-1-2",
                "gateway-0",
                "gateway-1",
                "gateway-2",
                "archive-0",
                "archive-1");
        names.forEach(this::generateKeys);
        runCommand(INIT + " --base-port 0 --public-keys KEYS", getTemplate());
        for (String name : names) {
            Path host = directory.resolve(name);
            new BundleInstaller(host, Bundle.readBundle(getTemplate().resolve("bundles/" + name + ".bundle")))
                    .installServer(null);
            startServer(Deployment.load(host), Node.parseName(name));
        }
        Stream.of("operator-1-2", "gateway-1", "registry-1", "gateway-3", "gateway-4", "archive-2")
                .forEach(this::generateKeys);
    }

    private void generateKeys(String name) {
        Node node = Node.parseName(name);
        TomlFiles.write(PublicKeys.getFile(directory, node), HostKeys.generateKeys(directory.resolve(name), node));
    }

    private void startServer(Deployment deployment, Node node) {
        InetSocketAddress address = node.getStatusAddress(deployment);
        var metrics = new Metrics();
        metrics.registerGauge(DeploymentManifest.VERSION_GAUGE, DeploymentManifest.VERSION_HELP, () -> 1L << 60);
        List.of(1, 2)
                .forEach(id -> metrics.withLabel("gateway", id).registerGauge(GatewaySet.REMOVABLE_GAUGE, "", () -> 1));
        servers.add(new TelemetryServer(
                new InetSocketAddress(address.getHostString(), address.getPort()),
                TlsCredentials.load(deployment, node.getName()),
                metrics,
                () -> true,
                () -> "{\"role\": \"LEADER\", \"firstPosition\": 1, \"archivedPosition\": 1}"));
    }

    private void runCommand(String arguments, Path deploymentDirectory) {
        var commandLine = new CommandLine(new ClusterCommand())
                .addSubcommand(new InitCommand())
                .addSubcommand(new BundleCommand());
        String line = arguments.replace("KEYS", directory.toString()) + " --dir " + deploymentDirectory;
        ((Runnable) commandLine
                        .parseArgs(line.split(" ", -1))
                        .subcommand()
                        .commandSpec()
                        .userObject())
                .run();
    }
}
