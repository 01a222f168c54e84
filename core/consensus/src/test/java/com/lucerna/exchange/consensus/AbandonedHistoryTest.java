package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority is rolled back and recovers without the other nodes, which later return with the abandoned history. */
class AbandonedHistoryTest {
    private static final int SEED_COUNT = 5;
    private static final int RETURNING_WITNESS_ID = 1;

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

    private void restartAllNodes() {
        cluster.crashAllNodes();
        IntStream.range(0, cluster.nodes.length).forEach(cluster::start);
    }

    private void rollBackMajorityAndWitness() {
        abandonedWatermark = new LogPosition(cluster.releasedEntries.getLast().term(), cluster.releasedEntries.size());
        majorityIds.forEach(cluster::crash);
        cluster.run(100);
        for (int nodeId : majorityIds) {
            cluster.nodes[nodeId].log = oldDisks.get(nodeId).copyDurableState();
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
        cluster.checkRunningLogs();
    }

    /** The abandoned history has a restart and up to three declarations, so its terms are mostly higher than the new ones. */
    @ParameterizedTest
    @EnumSource
    void declaredNodeErasesNoLaterEntry(Return kind) {
        for (int seed = 0; seed < 4 * SEED_COUNT; seed++) {
            startCluster(seed % 4 < 2 ? 3 : 5, seed);
            int declarationCount = seed < 2 * SEED_COUNT ? 3 : 0;
            for (int count = 0; count < declarationCount; count++) {
                cluster.crashAllNodes();
                // With an odd seed, each history declares a node of the other's majority lost.
                int firstId = seed % 2;
                cluster.recoverWithDeclaration(
                        majorityIds.stream().map(nodeId -> nodeId + firstId).toList());
            }
            restartAllNodes();
            abandonHistory(kind);

            returnMinority(kind);

            assertForkErasesNeitherSide();
            // Without node 0, the new history has no majority of intact disks.
            if (kind != Return.BESIDE_AN_EMPTY_DISK) {
                resolveFork();
            }
        }
    }

    /** The abandoned entries continue a branch that the new history descends from. */
    @ParameterizedTest
    @EnumSource
    void declaredNodeWithoutARecoveryOfItsOwnRejoinsByItself(Return kind) {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            startCluster(seed < SEED_COUNT ? 3 : 5, seed);
            abandonHistory(kind);

            returnMinority(kind);

            assertAllNodesHaveTheReleasedEntries();
        }
    }

    private void abandonHistory(Return kind) {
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
        rollBackMajorityAndWitness();
        cluster.recoverWithDeclaration(majorityIds);
        cluster.run(100);
    }

    private void assertForkErasesNeitherSide() {
        cluster.run(5000);
        majorityIds.stream().skip(1).forEach(nodeId -> cluster.checkLog(cluster.nodes[nodeId]));
        for (int nodeId : minorityIds) {
            assertThat(cluster.nodes[nodeId].log.getTerm(abandonedWatermark.index()))
                    .isEqualTo(abandonedWatermark.term());
            Fork fork = cluster.getRaft(nodeId).findFork().orElseThrow();
            assertThat(List.of(fork.firstNodeIds(), fork.secondNodeIds()))
                    .anyMatch(side -> side.contains(nodeId) && minorityIds.containsAll(side))
                    .anyMatch(side -> majorityIds.containsAll(side));
        }
    }

    /** Follows the manual. The restart makes the nodes forget the abandoned witness's report. */
    private void resolveFork() {
        minorityIds.forEach(nodeId -> cluster.restart(nodeId, new MemoryLog(DiskCondition.EMPTY)));
        majorityIds.stream()
                .filter(nodeId -> cluster.getRaft(nodeId).isBehindWitnesses())
                .forEach(nodeId -> cluster.restart(nodeId, cluster.nodes[nodeId].log.copyDurableState()));
        assertAllNodesHaveTheReleasedEntries();
    }

    @ParameterizedTest
    @EnumSource(names = {"BESIDE_A_LEADER", "AFTER_A_WITNESS", "AS_A_PAUSED_LEADER"})
    void majorityKeepsServingBesideAForkedNode(Return kind) {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            startCluster(seed < SEED_COUNT ? 3 : 5, seed);
            restartAllNodes();
            cluster.waitUntilConverged();
            restartAllNodes();
            abandonHistory(kind);

            returnMinority(kind);
            cluster.run(1000);

            long term = cluster.getRaft(cluster.findLeader()).getTerm();
            assertForkErasesNeitherSide();
            cluster.commitEntries(1);
            assertThat(cluster.releasedEntries.getLast().term()).isEqualTo(term);
        }
    }

    /** Neither log has an entry of the other's branches any more, so only the stored lists can tell them apart. */
    @Test
    void forkIsDetectedAfterBothSidesHavePrunedTheirLogs() {
        startCluster(3, 1);
        restartAllNodes();
        cluster.waitUntilConverged();
        restartAllNodes();
        abandonHistory(Return.AT_A_RESTART_OF_ALL);
        cluster.crashAllNodes();
        Arrays.stream(cluster.nodes).forEach(node -> node.log.prunePrefix(node.log.getDurableIndex()));

        restartAllNodes();

        assertForkErasesNeitherSide();
        resolveFork();
    }

    /** Its terms came from a clock, and it has stored no branch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedLogOfAnEarlierReleaseErasesNoLaterEntry(boolean isPruned) {
        startCluster(3, 1);
        cluster.crashAllNodes();
        MemoryLog abandonedLog = cluster.nodes[2].log;
        for (int count = 0; count < 300; count++) {
            abandonedLog.tryAppend(
                    1_800_000_000_000L << 20, EntryType.APPLICATION, new UnsafeBuffer(new byte[8]), 0, 8);
        }
        abandonedLog.saveConfirmedBranches(List.of());
        abandonedLog.sync();
        abandonedLog.prunePrefix(isPruned ? 200 : 0);
        cluster.recoverWithDeclaration(majorityIds);

        restartAllNodes();

        cluster.run(5000);
        majorityIds.forEach(nodeId -> cluster.checkLog(cluster.nodes[nodeId]));
        if (isPruned) {
            assertThat(cluster.getRaft(2).findFork()).contains(new Fork(Set.of(2), Set.of(0, 1)));
            resolveFork();
        } else {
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
            cluster.crashAllNodes();
            cluster.recoverWithDeclaration(majorityIds);
            if (hasRejoined) {
                cluster.start(2);
            }
            cluster.waitUntilConverged();
            cluster.crashAllNodes();

            cluster.recoverWithDeclaration(List.of(1, 2));
            cluster.start(0);

            assertAllNodesHaveTheReleasedEntries();
        }
    }

    /** Both declarations lose nothing, and each names a node of the last majority. */
    @Test
    void twoDeclaredNodesFormAMajorityWithoutTheThird() {
        startCluster(3, 1);
        declareAndRejoin(List.of(0, 1), 2);
        cluster.recoverWithDeclaration(List.of(1, 2));

        cluster.crash(1);
        // A message in flight would reveal the term of node 1.
        cluster.run(100);
        cluster.start(0);

        assertAllNodesHaveTheReleasedEntries();
    }

    /** Only node 1 has the last entries. It was missing at the last declaration that the other disks know. */
    @Test
    void rollbackToBetweenTwoDeclarationsLosesNoEntryOfAnAnsweringNode() {
        startCluster(3, 1);
        declareAndRejoin(List.of(0, 2), 1);
        MemoryLog oldDisk = cluster.nodes[0].log.copyDurableState();
        int entryCount = cluster.releasedEntries.size();
        cluster.recoverWithDeclaration(List.of(0, 1));
        cluster.crashAllNodes();
        cluster.nodes[0].log = oldDisk;
        cluster.limitWitness(entryCount);

        restartAllNodes();

        assertAllNodesHaveTheReleasedEntries();
    }

    /** The witness was missing at the second declaration, so its watermark has a term of the first. */
    @Test
    void witnessThatMissedADeclarationIsEvidence() {
        startCluster(3, 1);
        declareAndRejoin(List.of(0, 1), 2);
        int entryCount = cluster.releasedEntries.size();
        cluster.recoverWithDeclaration(List.of(1, 2));
        cluster.crashAllNodes();
        cluster.limitWitness(entryCount);

        List.of(1, 2).forEach(cluster::start);

        assertAllNodesHaveTheReleasedEntries();
    }

    private void declareAndRejoin(List<Integer> nodeIds, int missingId) {
        cluster.crashAllNodes();
        cluster.recoverWithDeclaration(nodeIds);
        cluster.start(missingId);
        cluster.waitUntilConverged();
        cluster.crashAllNodes();
    }

    @Test
    void missingNodeErasesNoLaterEntryAfterAnUnnoticedRollback() {
        startCluster(3, 1);
        for (int count = 0; count < 3; count++) {
            cluster.crashAllNodes();
            majorityIds.forEach(cluster::start);
            cluster.commitEntries(100);
        }
        restartAllNodes();
        cluster.waitUntilConverged();
        cluster.run(100);
        minorityIds.forEach(cluster::crash);
        rollBackMajorityAndWitness();
        cluster.run(1000);
        majorityIds.forEach(cluster::start);
        cluster.commitEntries(50);

        restartAllNodes();

        assertForkErasesNeitherSide();
        cluster.checkLog(cluster.nodes[0]);
        resolveFork();
    }
}
