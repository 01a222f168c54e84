package com.lucerna.exchange.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistryClusterDirectoryTest {
    @TempDir
    private Path directory;

    private Deployment deployment;

    @BeforeEach
    void createDeployment() {
        deployment = new Deployment(
                directory,
                new ExchangeConfig(
                        1,
                        "test",
                        "00".repeat(32),
                        60_000,
                        new ExchangeConfig.RegistryConfig("127.0.0.1", 1, 2, false),
                        List.of(new ExchangeConfig.GatewayConfig("127.0.0.1", 3, 4, 5, 1))));
        deployment.saveCluster(createCluster(1));
    }

    private static ClusterConfig createCluster(int generation) {
        var random = new SplittableRandom(generation);
        return new ClusterConfig(
                1,
                generation,
                generation - 1,
                1,
                150,
                IntStream.range(0, 3)
                        .mapToObj(id -> new ClusterConfig.OperatorConfig(
                                "127.0.0.1",
                                1,
                                100 * generation + id,
                                2,
                                3,
                                4,
                                SigningKey.generateKey(random).getVerifyingKey().toString()))
                        .toList());
    }

    private static ClusterRecord createRecord(int generation, ClusterRecord.State state) {
        ClusterDescription cluster = DeploymentIdentities.describeCluster(createCluster(generation));
        return new ClusterRecord(new Announcement("test", generation, cluster, 1, generation), null, state);
    }

    private static List<Integer> listGenerations(ClusterDirectory clusters) {
        return clusters.getClusters().stream().map(ClusterEndpoints::generation).toList();
    }

    @Test
    void followsTheRegistryAndRemembersItsAnswerWhileItIsDown() {
        var history = new ClusterHistory(List.of(
                createRecord(1, ClusterRecord.State.CONFIRMED),
                createRecord(2, ClusterRecord.State.CONFIRMED),
                createRecord(3, ClusterRecord.State.ABORTED),
                createRecord(4, ClusterRecord.State.PENDING)));
        var clusters = new RegistryClusterDirectory(deployment, directory, () -> history);
        assertThat(listGenerations(clusters)).containsExactly(1);
        clusters.refresh();
        assertThat(listGenerations(clusters)).containsExactly(2, 4);

        var restarted = new RegistryClusterDirectory(deployment, directory, () -> {
            throw new RegistryUnavailableException("down", new IOException());
        });
        restarted.refresh();
        assertThat(restarted.getClusters()).isEqualTo(clusters.getClusters());
    }

    @Test
    void keepsAnAbortedClusterThatHasAFile() {
        deployment.saveCluster(createCluster(2));
        var history = new ClusterHistory(
                List.of(createRecord(1, ClusterRecord.State.CONFIRMED), createRecord(2, ClusterRecord.State.ABORTED)));
        var clusters = new RegistryClusterDirectory(deployment, directory, () -> history);
        clusters.refresh();
        assertThat(listGenerations(clusters)).containsExactly(1, 2);
    }

    private Watermark restartAndLoadWatermark() throws IOException {
        try (var store = new FileWatermarkStore(directory)) {
            return store.load();
        }
    }

    @Test
    void keepsTheHighestWatermarkAndSurvivesADamagedFile() throws IOException {
        var store = new FileWatermarkStore(directory);
        store.createWriter().saveWatermark(2, 1, 5, 50);
        store.createWriter().saveWatermark(1, 9, 9, 40);
        store.saveGeneration(new GenerationRecord(2, 7, 4, 9));
        store.writeFile();
        Files.delete(store.getMemoryFile());
        try (var rebooted = new FileWatermarkStore(directory)) {
            assertThat(rebooted.load()).isEqualTo(new Watermark(2, 1, 5, 50));
            assertThat(rebooted.loadGenerations()).containsExactly(new GenerationRecord(2, 7, 4, 9));
        }
        Files.writeString(directory.resolve("watermark.json"), "format_ver");
        assertThat(restartAndLoadWatermark()).isEqualTo(Watermark.NONE);
    }

    @Test
    void startsAsAWitnessOfTheRestoredClusterOnlyOnce() throws IOException {
        new RestoredGateway(1, 2).saveMarker(directory);
        assertThat(restartAndLoadWatermark()).isEqualTo(new Watermark(2, 0, 0, 0));
        assertThat(restartAndLoadWatermark()).isEqualTo(new Watermark(2, 0, 0, 0));
        Files.delete(directory.resolve("watermark.json"));
        assertThat(restartAndLoadWatermark()).isEqualTo(Watermark.NONE);
    }

    @Test
    void keepsWhatItWitnessedWhenTheProcessEndsWithoutASync() throws IOException {
        var store = new FileWatermarkStore(directory);
        WatermarkStore.Writer writer = store.createWriter();
        writer.saveWatermark(1, 3, 5, 50);
        writer.saveWatermark(1, 3, 6, 51);
        store.saveGeneration(new GenerationRecord(2, 7, 0, 0));
        store.saveGeneration(new GenerationRecord(2, 0, 4, 9));

        try (var restarted = new FileWatermarkStore(directory)) {
            assertThat(restarted.load()).isEqualTo(new Watermark(1, 3, 6, 51));
            assertThat(restarted.loadGenerations()).containsExactly(new GenerationRecord(2, 7, 4, 9));
        }
        assertThat(store.getMemoryFile()).doesNotExist();
    }

    @Test
    void keepsWhatItWitnessedWhileItsFilesCannotBeSaved() throws IOException {
        new FileWatermarkStore(directory).createWriter().saveWatermark(1, 3, 5, 50);
        // A file of another size is replaced through its temporary file.
        Files.writeString(directory.resolve("witness.json"), " ", StandardOpenOption.APPEND);
        Path obstacle = Files.createDirectories(directory.resolve("witness.json.tmp/obstacle"));
        var store = new FileWatermarkStore(directory);
        store.createWriter().saveWatermark(1, 3, 6, 51);
        Files.delete(obstacle);

        assertThat(restartAndLoadWatermark()).isEqualTo(new Watermark(1, 3, 6, 51));
        Files.delete(store.getMemoryFile());
    }

    @Test
    void givesItsMemoryFileToTheOwnerOfTheDataDirectory() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change a file's owner");
        Files.setAttribute(directory, "unix:uid", 65_534);

        try (var store = new FileWatermarkStore(directory)) {
            assertThat(Files.getAttribute(store.getMemoryFile(), "unix:uid")).isEqualTo(65_534);
        }
    }

    @Test
    void refusesAFirstStartThatCannotNameItsMemoryFile() throws IOException {
        Files.createDirectories(directory.resolve("witness.json.tmp/obstacle"));

        assertThatThrownBy(() -> new FileWatermarkStore(directory)).hasMessageContaining("cannot create witness.json");
    }

    @Test
    void keepsThePreviousWatermarkWhenTheProcessEndsInsideAWrite() throws IOException {
        var store = new FileWatermarkStore(directory);
        WatermarkStore.Writer writer = store.createWriter();
        writer.saveWatermark(1, 3, 5, 50);
        writer.saveWatermark(1, 3, 6, 51);
        byte[] bytes = Files.readAllBytes(store.getMemoryFile());
        bytes[Long.BYTES] ^= 1;
        Files.write(store.getMemoryFile(), bytes);

        assertThat(restartAndLoadWatermark()).isEqualTo(new Watermark(1, 3, 5, 50));
    }

    @Test
    void mapsNoFileOfTheDataDirectory() throws IOException {
        try (var store = new FileWatermarkStore(directory)) {
            assertThat(Files.readString(Path.of("/proc/self/maps")))
                    .contains(store.getMemoryFile().toRealPath().toString())
                    .doesNotContain(directory.toRealPath().toString());
        }
    }
}
