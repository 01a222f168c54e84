package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.operator.snapshot.format.BlockIo;
import com.lucerna.exchange.operator.snapshot.format.SnapshotFiles;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the archive from a real exchange. It holds no private key. The class's name keeps it out of ordinary test runs. */
class RecordedDataGenerator {
    @Test
    void regenerateArchive(@TempDir Path directory) throws IOException {
        Path contents = Files.createDirectory(directory.resolve("contents"));
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            trading.tradeUntilRegistered();
            assertThat(trading.buyer.getAccount().accountId()).isEqualTo(RecordedDataTest.BUYER_ID);
            assertThat(trading.buyer.withdraw(RecordedDataTest.WITHDRAWN_AMOUNT).isOk())
                    .isTrue();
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
        Files.createDirectories(RecordedDataTest.ARCHIVE.getParent());
        Files.deleteIfExists(RecordedDataTest.ARCHIVE);
        try (FileSystem archive = FileSystems.newFileSystem(RecordedDataTest.ARCHIVE, Map.of("create", "true"))) {
            RecordedDataTest.copyFiles(contents, archive.getPath("/"));
        }
    }
}
