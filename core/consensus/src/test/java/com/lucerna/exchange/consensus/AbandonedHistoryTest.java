package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A majority is rolled back and recovers without the other nodes, which later return with the abandoned history. */
class AbandonedHistoryTest {
    private static final int SEED_COUNT = 5;
    private static final int RETURNING_WITNESS_ID = 1;
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    enum Return {
        BESIDE_A_LEADER,
        AFTER_A_WITNESS,
        AS_A_PAUSED_LEADER,
        AT_A_RESTART_OF_ALL,
        BESIDE_AN_EMPTY_DISK,
        BESIDE_A_ROLLED_BACK_DISK
    }

    private TestCluster cluster;
    private List<Integer> majorityIds;
    private List<Integer> minorityIds;
    private List<MemoryLog> oldDisks;
    private int oldEntryCount;
    private LogPosition abandonedWatermark;

    private void startCluster(int nodeCount, long seed) {
        cluster = TestCluster.createRunning(nodeCount, seed);
        cluster.hasRolledBackDisk = true;
        cluster.commitEntries(10);
        cluster.waitUntilConverged();
        majorityIds = IntStream.rangeClosed(0, nodeCount / 2).boxed().toList();
        minorityIds = IntStream.range(majorityIds.size(), nodeCount).boxed().toList();
        oldDisks = majorityIds.stream()
                .map(nodeId -> cluster.nodes[nodeId].log.copyDurableState())
                .toList();
        oldEntryCount = cluster.releasedEntries.size();
    }

    private void crashAllNodes() {
        IntStream.range(0, cluster.nodes.length).forEach(cluster::crash);
        // A message in flight would reveal its term.
        cluster.run(100);
    }

    private void restartAllNodes() {
        crashAllNodes();
        IntStream.range(0, cluster.nodes.length).forEach(cluster::start);
    }

    /** Starts {@code nodeIds} without a witness, declares the other nodes lost, and commits entries. */
    private void recoverWithDeclaration(List<Integer> nodeIds) {
        cluster.isWitnessReachable = false;
        nodeIds.forEach(cluster::start);
        cluster.run(5000);
        Set<Integer> allIds = IntStream.range(0, cluster.nodes.length).boxed().collect(Collectors.toSet());
        nodeIds.forEach(nodeId -> cluster.getRaft(nodeId).declareLost(allIds, Set.of()));
        cluster.commitEntries(50);
        cluster.isWitnessReachable = true;
    }

    private void rollBackMajorityAndWitness(long clockOffsetMs) {
        abandonedWatermark = new LogPosition(cluster.releasedEntries.getLast().term(), cluster.releasedEntries.size());
        majorityIds.forEach(cluster::crash);
        cluster.run(100);
        for (int nodeId : majorityIds) {
            cluster.nodes[nodeId].log = oldDisks.get(nodeId).copyDurableState();
            cluster.nodes[nodeId].clockOffsetMs = clockOffsetMs;
        }
        cluster.rollBackWitness(oldEntryCount);
    }

    private void reportAbandonedWatermark(int nodeId) {
        long term = abandonedWatermark.term();
        cluster.getRaft(nodeId).onWitnessReport(RETURNING_WITNESS_ID, term, term, abandonedWatermark.index(), true);
    }

    private void assertAllNodesHaveTheReleasedEntries() {
        cluster.run(3000);
        cluster.commitEntries(1);
        cluster.waitUntilConverged();
        for (TestCluster.Node node : cluster.nodes) {
            cluster.checkLog(node);
        }
    }

    /** The abandoned history has three declarations, so its terms are the higher ones. The clocks are a day behind. */
    @ParameterizedTest
    @EnumSource
    void declaredNodeErasesNoLaterEntry(Return kind) {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            startCluster(seed < SEED_COUNT ? 3 : 5, seed);
            for (int count = 0; count < 3; count++) {
                crashAllNodes();
                // With an odd seed, each history fences a node of the other's majority.
                int firstId = seed % 2;
                recoverWithDeclaration(
                        majorityIds.stream().map(nodeId -> nodeId + firstId).toList());
            }
            restartAllNodes();
            cluster.commitEntries(300);
            cluster.waitUntilConverged();
            if (kind == Return.AS_A_PAUSED_LEADER) {
                cluster.getRaft(cluster.findLeader()).transferLeadership(minorityIds.getFirst(), "the test", 1);
                cluster.waitUntil(() -> cluster.findLeader() == minorityIds.getFirst());
                cluster.waitUntilConverged();
                minorityIds.forEach(nodeId -> cluster.nodes[nodeId].isPaused = true);
            } else {
                minorityIds.forEach(cluster::crash);
            }
            rollBackMajorityAndWitness(-DAY_MS);
            recoverWithDeclaration(majorityIds);

            returnMinority(kind);

            assertAllNodesHaveTheReleasedEntries();
        }
    }

    private void returnMinority(Return kind) {
        switch (kind) {
            case BESIDE_A_LEADER -> minorityIds.forEach(cluster::start);
            case AFTER_A_WITNESS -> {
                majorityIds.forEach(this::reportAbandonedWatermark);
                cluster.commitEntries(1);
                assertThat(cluster.releasedEntries.getLast().term()).isGreaterThan(abandonedWatermark.term());
                minorityIds.forEach(cluster::start);
            }
            case AS_A_PAUSED_LEADER -> minorityIds.forEach(nodeId -> cluster.nodes[nodeId].isPaused = false);
            case AT_A_RESTART_OF_ALL -> {
                restartAllNodes();
                IntStream.range(0, cluster.nodes.length).forEach(this::reportAbandonedWatermark);
            }
            case BESIDE_AN_EMPTY_DISK -> {
                restartAllNodes();
                cluster.restart(0, new MemoryLog(DiskCondition.EMPTY));
                cluster.run(3000);
                // The fenced nodes count as empty too, so no majority of intact disks is left.
                assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
                cluster.restart(0, cluster.nodes[1].log.copyDurableState());
            }
            case BESIDE_A_ROLLED_BACK_DISK -> {
                restartAllNodes();
                cluster.restart(0, oldDisks.getFirst().copyDurableState());
            }
        }
    }

    /** The first declaration lost nothing, and its node is needed for the majority of the second. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void declaredNodeFormsAMajorityAfterItsReturn(boolean hasRejoined) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            startCluster(3, seed);
            crashAllNodes();
            recoverWithDeclaration(majorityIds);
            if (hasRejoined) {
                cluster.start(2);
            }
            cluster.waitUntilConverged();
            crashAllNodes();

            recoverWithDeclaration(List.of(1, 2));
            cluster.start(0);

            assertAllNodesHaveTheReleasedEntries();
        }
    }

    @Test
    void missingNodeErasesNoLaterEntryAfterAnUnnoticedRollback() {
        assertUnnoticedRollbackLosesNoLaterEntry(0);
    }

    @Test
    @ExpectedFailure(bug = "r6-ops2-lead-01-unnoticed-rollback", message = "released entry differs")
    void missingNodeErasesNoLaterEntryAfterAnUnnoticedRollbackWithClocksThatAreBehind() {
        assertUnnoticedRollbackLosesNoLaterEntry(-DAY_MS);
    }

    private void assertUnnoticedRollbackLosesNoLaterEntry(long clockOffsetMs) {
        startCluster(3, 1);
        for (int count = 0; count < 3; count++) {
            crashAllNodes();
            majorityIds.forEach(cluster::start);
            cluster.commitEntries(100);
        }
        restartAllNodes();
        cluster.waitUntilConverged();
        minorityIds.forEach(cluster::crash);
        rollBackMajorityAndWitness(clockOffsetMs);
        cluster.run(1000);
        majorityIds.forEach(cluster::start);
        cluster.commitEntries(50);

        restartAllNodes();
        cluster.run(3000);

        cluster.checkLog(cluster.nodes[0]);
        assertAllNodesHaveTheReleasedEntries();
    }
}
