package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Registers checkpoints that a majority's keys signed and no operator computed. */
class CheckpointAlarmTest {
    private final SnapshotCluster cluster = new SnapshotCluster();

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void everyOperatorReportsACheckpointOfAFutureEpoch() {
        cluster.completeEpoch(1);
        registerForgedCheckpoint(1001);
        cluster.runFor(12_000);
        assertAllReport("CRITICAL: a checkpoint is registered for epoch=1001, which this operator has not reached");
    }

    @Test
    void everyOperatorReportsACheckpointThatPrecedesItsOwn() {
        cluster.completeEpoch(1);
        registerForgedCheckpoint(2);
        cluster.runFor(1_000);
        cluster.completeEpoch(2);
        assertAllReport("epoch=2 differs");
    }

    @Test
    void reportsAForgedCheckpointWhileNoCertificateCanBeWritten() {
        SnapshotCluster.Node node = cluster.nodes.getFirst();
        cluster.completeEpoch(1);
        node.isFileFailing = _ -> true;
        cluster.nodes.subList(1, 3).forEach(peer -> peer.saveState(2, 2));
        cluster.runFor(1_000);

        registerForgedCheckpoint(1001);
        cluster.runFor(12_000);

        assertThat(node.agent.listCheckpointAlarms())
                .anyMatch(alarm -> alarm.contains("epoch=1001, which this operator has not reached"));
    }

    @Test
    void reportsALateCheckpointOfASkippedEpoch() {
        SnapshotCluster.Node node = cluster.nodes.getFirst();
        node.saveState(1, 1);
        cluster.runFor(1_000);
        IntStream.rangeClosed(2, 8).forEach(cluster::completeEpoch);
        assertThat(node.agent.listCheckpointAlarms()).isEmpty();
        registerForgedCheckpoint(1);
        cluster.runFor(1_000);
        assertThat(node.agent.listCheckpointAlarms()).singleElement().asString().contains("epoch=1 differs");
    }

    @Test
    void reportsNothingForAnEpochWhoseSnapshotItSkipped() {
        SnapshotCluster.Node replaying = cluster.nodes.getLast();
        cluster.nodes.subList(0, 2).forEach(node -> node.saveState(1, 1));
        cluster.runFor(12_000);
        assertThat(replaying.agent.listCheckpointAlarms())
                .singleElement()
                .asString()
                .contains("has not reached");
        replaying.agent.setEndedEpoch(1);
        cluster.runFor(1_000);
        assertThat(replaying.agent.listCheckpointAlarms()).isEmpty();
    }

    @Test
    void operatorWithAFullLogReportsNoUnreachedEpochUntilItHasHadTimeToCatchUp() {
        SnapshotCluster.Node full = cluster.nodes.getLast();
        full.agent.setLogFull(true);
        cluster.nodes.subList(0, 2).forEach(node -> node.saveState(1, 1));
        cluster.runFor(12_000);
        assertThat(full.agent.listCheckpointAlarms()).isEmpty();

        full.agent.setLogFull(false);
        cluster.runFor(5_000);
        assertThat(full.agent.listCheckpointAlarms()).isEmpty();
        cluster.runFor(7_000);
        assertThat(full.agent.listCheckpointAlarms()).singleElement().asString().contains("has not reached");
    }

    @Test
    void laggingOperatorReportsNothingOnceItHasComputedTheEpoch() {
        SnapshotCluster.Node lagging = cluster.nodes.getLast();
        cluster.nodes.subList(0, 2).forEach(node -> node.saveState(1, 1));
        cluster.runFor(5_000);
        assertThat(lagging.getStatus().registeredEpoch()).isEqualTo(1);
        assertThat(lagging.agent.listCheckpointAlarms()).isEmpty();
        lagging.saveState(1, 1);
        cluster.runFor(12_000);
        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(node.agent.listCheckpointAlarms()).isEmpty());
    }

    /** Its position and output hash are right, so only the state digest and the withdrawal root differ. */
    private void registerForgedCheckpoint(long epoch) {
        var forged = new Checkpoint(
                SnapshotCluster.EXCHANGE_ID,
                1,
                epoch,
                epoch,
                1,
                Digest.ZERO,
                Digest.ZERO,
                new WithdrawalTree(List.of()).getRoot(),
                0,
                0);
        List<MemberSignature> signatures = IntStream.of(1, 2)
                .mapToObj(id -> MemberSignature.signStatement(id, SnapshotCluster.createKey(1, id), forged))
                .toList();
        cluster.registry.postCheckpoint(
                new CheckpointSubmission(new CheckpointCertificate(forged, signatures), List.of()));
    }

    private void assertAllReport(String expectedText) {
        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(node.agent.listCheckpointAlarms())
                        .singleElement()
                        .asString()
                        .contains(expectedText));
    }
}
