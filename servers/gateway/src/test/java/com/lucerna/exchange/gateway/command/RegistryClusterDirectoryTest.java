package com.lucerna.exchange.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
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
}
