package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.console.ConsoleServer;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands on an exchange whose first epoch outlasts the test. */
final class AdministratorCommandTest {
    private static final long EPOCH_LENGTH_MS = 86_400_000;

    @TempDir
    Path directory;

    private TestExchange exchange;
    private LocalCluster cluster;
    private Deployment deployment;

    @BeforeEach
    void createExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        cluster = exchange.getCluster();
        deployment = exchange.getDeployment();
    }

    @AfterEach
    void stopExchange() {
        exchange.close();
    }

    @Test
    void rollingRestartsKeepOneGatewayRunning() {
        cluster.start();

        boolean isUpgradeSafe =
                keepsOneGatewayRunning(() -> new Upgrade(cluster).restartGateways(JavaLauncher.forThisBuild()));
        boolean isCommandSafe = keepsOneGatewayRunning(
                () -> CommandRun.runCommand(deployment.directory(), "cluster", "restart-gateways")
                        .expectSuccess());

        assertThat(List.of(isUpgradeSafe, isCommandSafe))
                .as("whether the upgrade and the command keep a gateway running")
                .containsOnly(true);
    }

    @Test
    void refusesARestartThatLeavesNoConnectedMajority() {
        Node replaced = Node.ofOperator(1, 0);
        cluster.start();
        cluster.listOperators().forEach(node -> waitForRestartCheck(node, "a majority remains"));

        // Its peers refuse its key, as before their installation.
        PinnedKeys pins = PinnedKeys.fromDeployment(deployment);
        DurableFiles.replaceFile(
                pins.directory().resolve(replaced.getName()),
                pins.findKey("registry-0-0").orElseThrow(),
                DurableFiles.Access.PUBLIC);
        cluster.killNode(replaced);
        assertThat(checkRestart(replaced).expectSuccess()).contains("does not answer");
        cluster.startNode(replaced);

        waitForRestartCheck(replaced, "does not vote");
        for (Node needed : List.of(Node.ofOperator(1, 1), Node.ofOperator(1, 2))) {
            waitForRestartCheck(needed, "are no majority");
        }
    }

    private void waitForRestartCheck(Node node, String expectedText) {
        Waits.waitUntil(
                "the restart check of " + node.getName() + " prints " + expectedText,
                TestExchange.TIMEOUT,
                () -> checkRestart(node).output().contains(expectedText));
    }

    private CommandRun checkRestart(Node node) {
        return CommandRun.runCommand(deployment.directory(), "doctor", "--before-restart", node.getName());
    }

    @Test
    void restoreAsRootLeavesFilesOfTheServiceUser() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change a file's owner");
        int serviceUserId = 65_534;
        exchange.start();
        Path backup = createBackup();
        cluster.listOperators().forEach(cluster::killNode);
        Node.listGateways(deployment).forEach(cluster::killNode);
        for (Path file : listStoppedServersFiles()) {
            Files.setAttribute(file, "unix:uid", serviceUserId);
        }

        CommandRun.runCommand(deployment.directory(), "restore", backup, "--accept-loss")
                .expectSuccess();

        for (Path file : listStoppedServersFiles()) {
            assertThat(Files.getAttribute(file, "unix:uid"))
                    .as("the owner of %s", file)
                    .isEqualTo(serviceUserId);
        }
    }

    /** The registry goes on running as root. */
    private List<Path> listStoppedServersFiles() throws IOException {
        try (Stream<Path> files = Files.walk(deployment.directory())) {
            return files.filter(file ->
                            !deployment.directory().relativize(file).toString().contains("registry"))
                    .toList();
        }
    }

    /** Kills gateway 1, and returns whether {@code restart} keeps gateway 0 or starts gateway 1 before replacing it. */
    private boolean keepsOneGatewayRunning(Runnable restart) {
        cluster.killNode(Node.ofGateway(1));
        ProcessHandle survivor = cluster.findProcess(Node.ofGateway(0)).orElseThrow();
        restart.run();
        return survivor.isAlive() || getGatewayStartTime(1).isBefore(getGatewayStartTime(0));
    }

    private Instant getGatewayStartTime(int gatewayIndex) {
        return cluster.findProcess(Node.ofGateway(gatewayIndex))
                .flatMap(process -> process.info().startInstant())
                .orElseThrow();
    }

    @Test
    void revokedKeyStaysRevokedAfterARestore() {
        int keyId;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
        }
        Path backup = createBackup();
        int lostKeyId = keyId + 50_000;
        exchange.administer(new AdminCommands()
                .issueKey(lostKeyId, keyId, Set.of(Scope.READ))
                .revokeKey(keyId));
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            Waits.waitUntil(
                    "the registry has the revocation",
                    TestExchange.TIMEOUT,
                    () -> registry.readAllKeyChanges().revokedKeyIds().contains(keyId));
        }
        cluster.listOperators().forEach(cluster::killNode);
        Node.listGateways(deployment).forEach(cluster::killNode);

        CommandRun.runCommand(deployment.directory(), "restore", backup, "--accept-loss")
                .expectSuccess();
        cluster.start();

        assertThat(catchThrowable(() -> readAccount(keyId)))
                .as("the refusal of the revoked key")
                .isInstanceOf(ExchangeException.class);
        assertThat(ExchangeHistory.loadHistory(deployment).firstKeyId()).isGreaterThan(lostKeyId);
    }

    @Test
    void keyRevokedDuringARegistryOutageStaysRevokedAfterARestore() {
        checkRevocationDuringARegistryOutage(this::revokeKeyBySdk, () -> {});
    }

    @Test
    void keyRevokedByTheCommandStaysRevokedAfterTheLossOfEveryLog() {
        int lostKeyId = 50_000;
        checkRevocationDuringARegistryOutage(
                keyId -> {
                    exchange.administer(new AdminCommands().issueKey(lostKeyId, keyId, Set.of(Scope.READ)));
                    revokeKeyByCommand(keyId);
                    revokeKeyByCommand(lostKeyId);
                },
                this::wipeAllLogs);

        assertThat(ExchangeHistory.loadHistory(deployment).firstKeyId())
                .as("the next key id, which gateways must not refuse as revoked")
                .isGreaterThan(lostKeyId);
    }

    @Test
    void keyRevokedDuringARegistryOutageStaysRevokedAfterTheLossOfEveryLog() {
        checkRevocationDuringARegistryOutage(this::revokeKeyBySdk, this::wipeAllLogs);
    }

    private void revokeKeyByCommand(int keyId) {
        CommandRun.runCommand(deployment.directory(), "admin", "revoke-key", keyId)
                .expectSuccess();
    }

    private void revokeKeyBySdk(int keyId) {
        exchange.administer(new AdminCommands().revokeKey(keyId));
    }

    private void wipeAllLogs() {
        Node.listArchives(deployment).forEach(cluster::killNode);
        Stream.concat(cluster.listOperators().stream(), Node.listArchives(deployment).stream())
                .forEach(new ProcessFaults(cluster)::wipeDisk);
    }

    private void checkRevocationDuringARegistryOutage(IntConsumer revocation, Runnable diskFault) {
        int keyId;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
        }
        Path backup = createBackup();
        cluster.killNode(Node.REGISTRY);
        revocation.accept(keyId);
        cluster.listOperators().forEach(cluster::killNode);
        Node.listGateways(deployment).forEach(cluster::killNode);
        diskFault.run();
        cluster.startNode(Node.REGISTRY);
        cluster.waitUntilReady(List.of(Node.REGISTRY));

        CommandRun.runCommand(deployment.directory(), "restore", backup, "--accept-loss")
                .expectSuccess();
        cluster.start();

        // catchThrowableOfType fails with its own message for an exception of another type.
        assertThat(catchThrowableOfType(ExchangeException.class, () -> readAccount(keyId)))
                .as("the refusal of a key that was revoked during a registry outage")
                .isNotNull();
    }

    private Path createBackup() {
        Path backup = directory.resolve("backup");
        CommandRun.runCommand(
                        deployment.directory(),
                        "backup",
                        cluster.waitForLeader().getName(),
                        backup)
                .expectSuccess();
        return backup;
    }

    private void readAccount(int keyId) {
        try (ExchangeClient trader = exchange.connectClient(keyId)) {
            assertThat(trader.getAccount().accountId()).isEqualTo(keyId);
        }
    }

    @Test
    void consoleRefusesAnInvalidPortAsUserInput() {
        assertThat(catchThrowable(() -> new ConsoleServer(cluster, 70_000).close()))
                .isInstanceOf(UserInputException.class);
    }
}
