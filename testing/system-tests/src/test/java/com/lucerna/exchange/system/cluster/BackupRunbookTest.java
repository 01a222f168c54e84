package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.archive.ArchiveDirectory;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.faults.DivergentOperator;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** The runbooks for procedures that start from a backup. */
final class BackupRunbookTest extends RunbookFixture {
    @Test
    void digestSplitIsTracedToTheOutvotedOperator() throws Exception {
        Node divergent = Node.ofOperator(1, 2);
        cluster.setLauncher(divergent, DivergentOperator.createLauncher(1));
        try (ExchangeClient buyer = exchange.start().connectNewTrader();
                ExchangeClient seller = exchange.connectNewTrader()) {
            buyer.placeOrder(createOrder(Side.BUY));
            seller.placeOrder(createOrder(Side.SELL));
            waitForCheckpoint(registry.getStatus().latestEpoch() + 3);
        }
        runbooks.setVariable("NODE", divergent.getName()).setVariable("PEER", "operator-1-0");
        assertThat(runbooks.runBlock("Digest split", 0)).contains("evidence-divergence", "status=reproduced");
    }

    @Test
    void fixedBuildExecutesTheInputThatCrashedEveryOperator() throws Exception {
        JavaLauncher crashingBuild = JavaLauncher.forThisBuild().withMainClass(CrashingOperator.class.getName());
        cluster.listOperators().forEach(node -> cluster.setLauncher(node, crashingBuild));
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
            Node leader = cluster.waitForLeader();
            Commands fatalOrder = new Commands()
                    .placeOrder(createOrder(Side.BUY).setClientOrderId(CrashingOperator.FATAL_CLIENT_ORDER_ID));
            assertThatThrownBy(() ->
                            trader.call(session -> session.submit(fatalOrder).getFirst()))
                    .isInstanceOf(ExchangeException.OutcomeUnknown.class);
            Waits.waitUntil(
                    "a majority has crashed",
                    TIMEOUT,
                    () -> cluster.listOperators().stream()
                                    .filter(node -> cluster.findProcess(node).isPresent())
                                    .count()
                            <= 1);
            cluster.listOperators().forEach(cluster::killNode);

            runbooks.setVariable("NODE", leader.getName()).runBlock("An input that stops every engine", 1);
            waitForOpenOrder(trader, CrashingOperator.FATAL_CLIENT_ORDER_ID);
        }
    }

    @Test
    void backupRestoresAClusterThatLostEveryDisk() throws Exception {
        int keyId;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("kept"));
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
        }
        Node leader = cluster.waitForLeader();
        exchange.listFollowers(leader).forEach(cluster::killNode);
        runbooks.setVariable("NODE", leader.getName()).runBlock("Backup and restore", 0);
        cluster.listOperators().forEach(new ProcessFaults(cluster)::wipeDisk);
        Node.listGateways(exchange.getDeployment()).forEach(cluster::killNode);

        runbooks.runBlock("Backup and restore", 2);
        try (ExchangeClient trader = exchange.connectClient(keyId)) {
            waitForOpenOrder(trader, "kept");
        }
    }

    @Test
    void oldBackupAndAnArchivesLaterLogRestoreAClusterThatLostEveryDisk() throws Exception {
        Deployment deployment = exchange.getDeployment();
        DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK);
        int keyId;
        long expectedCash;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
            runbooks.setVariable("NODE", cluster.waitForLeader().getName()).runBlock("Backup and restore", 0);
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("after-backup"));
            CommandRun.runCommand(deployment.directory(), "withdraw", 100, "--key", keyId)
                    .expectSuccess();
            expectedCash = trader.getAccount().cash();
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
        }
        Node leader = cluster.waitForLeader();
        exchange.listFollowers(leader).forEach(cluster::killNode);
        Waits.waitUntil(
                "the archive has every verified entry",
                TIMEOUT,
                () -> readPosition(Node.ofArchive(0), "archivedPosition") >= readPosition(leader, "verifiedPosition"));
        cluster.listOperators().forEach(new ProcessFaults(cluster)::wipeDisk);
        Node.listGateways(deployment).forEach(cluster::killNode);
        cluster.killNode(Node.ofArchive(0));
        IoUtil.delete(
                ArchiveDirectory.locateArchive(deployment, 0)
                        .getSnapshotDirectory()
                        .toFile(),
                false);

        Path backup = directory.resolve("backup");
        assertThat(CommandRun.runCommand(deployment.directory(), "restore", backup)
                        .expectFailure())
                .contains("before the registered checkpoint", "--archive");
        assertThat(CommandRun.runCommand(deployment.directory(), "replay", backup, "--archive", "archive-0")
                        .expectSuccess())
                .containsPattern("epoch=" + registry.getStatus().latestEpoch() + " .* status=reproduced");
        runbooks.setVariable("ARCHIVE", "archive-0").runBlock("Backup and restore", 1);

        try (ExchangeClient trader = exchange.connectClient(keyId)) {
            waitForOpenOrder(trader, "after-backup");
            assertThat(trader.getAccount().cash()).isEqualTo(expectedCash);
        }
        waitForCheckpoint(registry.getStatus().latestEpoch() + 1);
    }

    private long readPosition(Node node, String fieldName) {
        return Waits.waitForValue(
                        node.getName() + " answers",
                        TIMEOUT,
                        () -> cluster.getStatusClient().readStatus(node))
                .path(fieldName)
                .asLong();
    }

    private static void waitForOpenOrder(ExchangeClient trader, String clientOrderId) {
        assertThat(trader.getOpenOrders(MARKET_ID))
                .extracting(OrderState::clientOrderId)
                .containsExactly(clientOrderId);
    }
}
