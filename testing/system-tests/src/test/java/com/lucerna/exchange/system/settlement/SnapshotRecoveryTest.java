package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.faults.DivergentOperator;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operators that lose their disks or their agreement, on real processes. */
class SnapshotRecoveryTest {
    @TempDir
    Path directory;

    private TradingExchange trading;

    @BeforeEach
    void createExchange() throws IOException {
        trading = new TradingExchange(directory.resolve("exchange"));
    }

    @AfterEach
    void closeExchange() {
        trading.close();
    }

    @Test
    void diskUseStaysBoundedAndAWipedOperatorSignsAgain() throws IOException {
        trading.startTrading();
        Node leader = trading.cluster.waitForLeader();
        List<Node> followers = trading.exchange.listFollowers(leader);
        long firstIndex = trading.getReport(leader).log().lastIndex();
        trading.tradeUntil(
                "the log is pruned for eight epochs",
                leader,
                report -> report.log().baseIndex() > firstIndex
                        && report.snapshots().registeredEpoch() >= 8);
        try (Stream<Path> files = Files.list(trading.exchange.getDeployment().getSnapshotDirectory(leader.getName()))) {
            assertThat(files.filter(file -> file.toString().endsWith(".chunks")))
                    .hasSizeLessThanOrEqualTo(5);
        }

        new ProcessFaults(trading.cluster).wipeDisk(followers.getFirst());
        trading.cluster.startNode(followers.getFirst());
        trading.tradeUntil("the wiped operator votes", followers.getFirst(), OperatorReport::hasRecovered);
        trading.cluster.killNode(followers.getLast());
        trading.tradeUntilRegistered();
        assertThat(trading.registry.findLatestCheckpoint().orElseThrow().signatures())
                .extracting(MemberSignature::memberId)
                .contains(followers.getFirst().id());
    }

    @Test
    void divergentLeaderIsOutvotedAndHealsWhileCheckpointsAreRegistered() throws IOException {
        // The builds agree until the first fill, so whichever operator leads can keep the divergent one.
        trading.cluster
                .listOperators()
                .forEach(node -> trading.cluster.setLauncher(node, DivergentOperator.createLauncher(1)));
        trading.startTrading();
        Node divergent = trading.cluster.waitForLeader();
        for (Node follower : trading.exchange.listFollowers(divergent)) {
            trading.cluster.setLauncher(follower, JavaLauncher.forThisBuild());
            trading.cluster.killNode(follower);
            trading.exchange.waitUntilRecovered();
        }

        trading.tradeOneLot();
        Waits.waitUntil("the divergent operator has healed and signs", TestExchange.TIMEOUT, () -> {
            OperatorReport report = trading.getReport(divergent);
            return report.execution().divergenceCount() > 0
                    && report.hasRecovered()
                    && report.snapshots().reproducedEpoch() == report.epoch() - 1
                    && report.snapshots().signedEpoch() == report.epoch() - 1;
        });
        assertThat(trading.exchange.listFollowers(divergent))
                .allMatch(node -> trading.getReport(node).execution().divergenceCount() == 0);
        try (Stream<Path> files =
                Files.list(trading.exchange.getDeployment().getSnapshotDirectory(divergent.getName()))) {
            assertThat(files.map(file -> file.getFileName().toString())).anyMatch(name -> name.startsWith("evidence-"));
        }
        trading.tradeUntilRegistered();
    }

    @Test
    void restoreNeedsAHistoryThatReachesTheLatestCheckpoint() {
        trading.startTrading();
        Node survivor = trading.cluster.waitForLeader();
        trading.tradeUntilRegistered();
        Path oldBackup = directory.resolve("old-backup");
        trading.runCommand("backup", survivor.getName(), oldBackup).expectSuccess();
        trading.tradeUntilRegistered();
        // The operator encodes each snapshot while later entries execute, so this also shows that none leaks into it.
        assertThat(trading.runCommand("replay", oldBackup).expectSuccess()).contains("status=reproduced");
        assertThat(trading.runCommand("restore", survivor.getName(), "--accept-loss")
                        .expectFailure())
                .containsAnyOf("a server is running", "so a later source is needed");

        int buyerId = trading.buyer.getAccount().accountId();
        int sellerId = trading.seller.getAccount().accountId();
        trading.closeTraders();
        trading.cluster.close();
        trading.cluster.startNode(Node.REGISTRY);
        trading.cluster.waitUntilReady(List.of(Node.REGISTRY));
        assertThat(trading.runCommand(
                                "diff",
                                survivor.getName(),
                                trading.exchange
                                        .listFollowers(survivor)
                                        .getFirst()
                                        .getName())
                        .expectSuccess())
                .contains("no difference");
        trading.exchange.listFollowers(survivor).forEach(new ProcessFaults(trading.cluster)::wipeDisk);

        assertThat(trading.runCommand("restore", oldBackup, "--accept-loss").expectFailure())
                .contains("before the registered checkpoint");
        assertThat(trading.runCommand("restore", survivor.getName()).expectSuccess())
                .contains("LOST", "Nothing was changed");
        trading.runCommand("restore", survivor.getName(), "--accept-loss").expectSuccess();
        trading.exchange.waitUntilRecovered();
        trading.buyer = trading.exchange.connectClient(buyerId);
        trading.seller = trading.exchange.connectClient(sellerId);
        trading.tradeUntilRegistered();
    }

    @Test
    void restoreRefusesAnOldRegistryWithAndWithoutReceipts() throws IOException {
        trading.startTrading();
        int accountId = trading.buyer.getAccount().accountId();
        Path registryBackup = directory.resolve("registry-backup.db");
        trading.runCommand("wallet", "--account", accountId, "--fund", "10").expectSuccess();
        trading.runCommand("registry", "--backup-to", registryBackup).expectSuccess();
        depositAndWait(accountId);
        trading.tradeUntilRegistered();
        Node survivor = trading.cluster.waitForLeader();
        Path dataDirectory = trading.exchange.getDeployment().getDataDirectory(survivor.getName());
        trading.closeTraders();
        trading.cluster.close();
        trading.exchange.listFollowers(survivor).forEach(new ProcessFaults(trading.cluster)::wipeDisk);

        Path file = trading.exchange
                .getDeployment()
                .getDataDirectory(Deployment.REGISTRY_NAME)
                .resolve(SqliteRegistry.DATABASE_FILE_NAME);
        Files.copy(registryBackup, file, StandardCopyOption.REPLACE_EXISTING);
        Files.deleteIfExists(file.resolveSibling(file.getFileName() + "-journal"));
        trading.cluster.startNode(Node.REGISTRY);
        trading.cluster.waitUntilReady(List.of(Node.REGISTRY));

        Path receiptFile = dataDirectory.resolve("registry-receipt.json");
        Path movedReceiptFile = Files.move(receiptFile, directory.resolve("receipt.json"));
        assertThat(trading.runCommand("restore", survivor.getName(), "--accept-loss")
                        .expectFailure())
                .contains("--accept-loss --deposit-cursor");
        Files.move(movedReceiptFile, receiptFile);
        Path journalFile = dataDirectory.resolve("registry-journal");
        Path movedJournalFile = Files.move(journalFile, directory.resolve("journal"));
        assertThat(trading.runCommand("restore", survivor.getName(), "--accept-loss")
                        .expectFailure())
                .contains("lacks confirmed entries");

        Path lostReceiptFile = trading.exchange
                .getDeployment()
                .getDataDirectory(Deployment.REGISTRY_NAME)
                .resolve("lost-receipt.json");
        Waits.waitUntil(
                "the registry has saved the receipt", TestExchange.TIMEOUT, () -> Files.exists(lostReceiptFile));
        Files.move(movedJournalFile, journalFile);
        trading.runCommand("restore", survivor.getName(), "--accept-loss").expectSuccess();
        assertThat(receiptFile).exists();
        trading.exchange.waitUntilRecovered();
        trading.buyer = trading.exchange.connectClient(accountId);
        depositAndWait(accountId);
    }

    private void depositAndWait(int accountId) {
        long expectedCash = trading.buyer.getAccount().cash() + 1_000_000;
        trading.runCommand("deposit", "--account", accountId, "--amount", "1").expectSuccess();
        Waits.waitUntil(
                "the deposit is credited",
                TestExchange.TIMEOUT,
                () -> trading.buyer.getAccount().cash() == expectedCash);
    }
}
