package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random sequences of declarations, rejoins and rollbacks. After each, a majority must commit, and must have every released entry
 * that no declaration gave up. Only the abandoned side of a fork is emptied. {@code -DseedCount=N} runs more seeds.
 */
class RandomizedDeclarationTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 30);
    private static final int ROUND_COUNT = 8;

    /** The disks of all nodes, and the number of entries that were released when they were copied. */
    private record Backup(List<MemoryLog> disks, int entryCount) {}

    private final List<Backup> backups = new ArrayList<>();
    private TestCluster cluster;

    @Test
    void declarationsThatLoseNothingKeepReleasedEntries() {
        runSeeds(false);
    }

    @Test
    void abandonedHistoriesEraseNoLaterEntry() {
        runSeeds(true);
    }

    private void runSeeds(boolean canAbandonHistory) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                cluster = TestCluster.createRunning(seed % 2 == 0 ? 3 : 5, seed);
                cluster.hasRolledBackDisk = true;
                backups.clear();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    runRound(canAbandonHistory);
                }
            } catch (AssertionError failure) {
                throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
            }
        }
    }

    private void runRound(boolean canAbandonHistory) {
        cluster.crashAllNodes();
        backups.add(new Backup(
                Arrays.stream(cluster.nodes)
                        .map(node -> node.log.copyDurableState())
                        .toList(),
                cluster.releasedEntries.size()));
        for (int count = cluster.random.nextInt(1, 3); count > 0; count--) {
            cluster.crashAllNodes();
            cluster.recoverWithDeclaration(drawMajority());
        }
        switch (cluster.random.nextInt(canAbandonHistory ? 4 : 3)) {
            case 0 -> {}
            case 1 -> {
                cluster.crashAllNodes();
                drawMajority().forEach(cluster::start);
                assertProgressWithoutLoss();
            }
            case 2 -> rollBackMinorityAndWitness();
            default -> abandonHistory();
        }
        startStoppedNodes();
        assertProgressWithoutLoss();
    }

    /** At least one node of the last majority keeps its disk. */
    private void rollBackMinorityAndWitness() {
        cluster.crashAllNodes();
        Backup backup = backups.get(cluster.random.nextInt(backups.size()));
        restoreDisks(backup, listShuffledNodeIds().subList(0, cluster.nodes.length / 2));
        cluster.limitWitness(backup.entryCount());
    }

    private void abandonHistory() {
        cluster.crashAllNodes();
        List<Integer> majorityIds = drawMajority();
        restoreDisks(backups.getLast(), majorityIds);
        cluster.rollBackWitness(backups.getLast().entryCount());
        cluster.recoverWithDeclaration(majorityIds);
        cluster.run(100);
        if (cluster.random.nextBoolean()) {
            cluster.crashAllNodes();
        }
        startStoppedNodes();
        cluster.run(3000);
        assertThat(majorityIds).allSatisfy(nodeId -> cluster.checkLog(cluster.nodes[nodeId]));
        listShuffledNodeIds().stream()
                .filter(nodeId -> !majorityIds.contains(nodeId)
                        && cluster.getRaft(nodeId).findFork().isPresent())
                .toList()
                .forEach(nodeId -> cluster.restart(nodeId, new MemoryLog(DiskCondition.EMPTY)));
        cluster.run(2000);
    }

    private void startStoppedNodes() {
        listShuffledNodeIds().stream()
                .filter(nodeId -> !cluster.isRunning(nodeId))
                .forEach(cluster::start);
    }

    private void restoreDisks(Backup backup, List<Integer> nodeIds) {
        nodeIds.forEach(
                nodeId -> cluster.nodes[nodeId].log = backup.disks().get(nodeId).copyDurableState());
    }

    private void assertProgressWithoutLoss() {
        cluster.run(1000);
        cluster.commitEntries(1);
        cluster.waitUntilConverged();
        cluster.checkRunningLogs();
    }

    private List<Integer> drawMajority() {
        return listShuffledNodeIds().subList(0, cluster.nodes.length / 2 + 1);
    }

    private List<Integer> listShuffledNodeIds() {
        var nodeIds =
                new ArrayList<>(IntStream.range(0, cluster.nodes.length).boxed().toList());
        Collections.shuffle(nodeIds, cluster.random);
        return nodeIds;
    }
}
