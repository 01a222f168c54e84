package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.system.cluster.TestExchange;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the current rules version's archive from a real exchange. It holds no private key. The class's name keeps it out of ordinary test runs. */
class RecordedDataGenerator {
    @Test
    void regenerateArchive(@TempDir Path directory) throws IOException {
        Path contents = Files.createDirectory(directory.resolve("contents"));
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            placeVariedOrders(trading.buyer, "before");
            trading.tradeUntilRegistered();
            assertThat(trading.buyer.getAccount().accountId()).isEqualTo(RecordedDataTest.BUYER_ID);
            assertThat(trading.buyer.withdraw(RecordedDataTest.WITHDRAWN_AMOUNT).isOk())
                    .isTrue();
            placeVariedOrders(trading.buyer, "after");
            trading.tradeUntilRegistered();
            Node leader = trading.cluster.waitForLeader();
            trading.closeTraders();
            trading.cluster.close();
            Deployment deployment = trading.exchange.getDeployment();
            long lastEpoch = new SnapshotFiles(
                            new DirectVolume(deployment.getSnapshotDirectory(leader.getName())), new BlockIo(4))
                    .listEpochs(SnapshotFiles.CERTIFICATE)
                    .last();
            for (var backup : Map.of("genesis-backup", 0L, "backup", lastEpoch - 1, "later-backup", lastEpoch)
                    .entrySet()) {
                trading.runCommand(
                                "backup",
                                leader.getName(),
                                contents.resolve(backup.getKey()),
                                "--from-epoch",
                                backup.getValue())
                        .expectSuccess();
            }
            trading.runCommand("registry", "--backup-to", contents.resolve(SqliteRegistry.DATABASE_FILE_NAME))
                    .expectSuccess();
            for (String name : List.of("lucerna.toml", "cluster-1.toml")) {
                Files.copy(deployment.directory().resolve(name), contents.resolve(name));
            }
        }
        Path archiveFile = RecordedDataTest.getArchiveFile(RulesVersion.CURRENT);
        Files.deleteIfExists(archiveFile);
        try (FileSystem archive = FileSystems.newFileSystem(archiveFile, Map.of("create", "true"))) {
            RecordedDataTest.copyFiles(contents, archive.getPath("/"));
        }
    }

    /** Leaves open, hidden, cancelled and mass-cancelled orders and a timer in the state. None of them trades. */
    private static void placeVariedOrders(ExchangeClient client, String idPrefix) {
        long priceTicks = TestExchange.PRICE_TICKS - 100;
        Function<String, OrderRequest> createOrder = name -> new OrderRequest()
                .setLimit(TestExchange.MARKET_ID, Side.BUY, priceTicks, 5)
                .setClientOrderId(idPrefix + name);
        assertThat(client.executeBatch(new Commands()
                        .placeOrder(createOrder.apply("-voided"))
                        .cancelAllOrders(TestExchange.MARKET_ID, SideFilter.BOTH)
                        .placeOrder(createOrder.apply("-amended").setPostOnly(true))
                        .amendOrder(0, idPrefix + "-amended", priceTicks - 1, 3)
                        .placeOrder(createOrder.apply("-cancelled"))
                        .cancelOrder(0, idPrefix + "-cancelled")
                        .placeOrder(
                                createOrder.apply("-hidden").setTrigger(TriggerKind.MARK_AT_OR_BELOW, priceTicks / 2))
                        .setDeadManSwitch(TestExchange.MARKET_ID, 600_000)))
                .allMatch(CommandResult::isOk);
    }
}
