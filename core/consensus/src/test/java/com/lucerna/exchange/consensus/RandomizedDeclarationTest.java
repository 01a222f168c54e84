package com.lucerna.exchange.consensus;

import com.lucerna.exchange.expectation.ExpectedFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random sequences of declarations, rejoins and rollbacks. After each, a majority must commit, and must have every released entry
 * that no declaration gave up. {@code -DseedCount=N} runs more seeds.
 */
class RandomizedDeclarationTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 30);
    private static final int ROUND_COUNT = 8;
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    /** The disks of all nodes, and the number of entries that were released when they were copied. */
    private record Backup(List<MemoryLog> disks, int entryCount) {}

    private final List<Backup> backups = new ArrayList<>();
    private TestCluster cluster;

    @Test
    void declarationsThatLoseNothingKeepReleasedEntriesWithWrongClocks() {
        runSeeds(DAY_MS, false);
    }

    @Test
    void abandonedHistoriesEraseNoLaterEntryWithRightClocks() {
        runSeeds(0, true);
    }

    @Test
    @ExpectedFailure(
            bug = "r6-cluster2-02-earlier-declaration-outranks-new-history",
            message = "earlier leader of term")
    void abandonedHistoriesEraseNoLaterEntryWithWrongClocks() {
        runSeeds(DAY_MS, true);
    }

    private void runSeeds(long maxClockErrorMs, boolean canAbandonHistory) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                cluster = TestCluster.createRunning(seed % 2 == 0 ? 3 : 5, seed);
                cluster.hasRolledBackDisk = true;
                backups.clear();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    runRound(maxClockErrorMs, canAbandonHistory);
                }
            } catch (AssertionError failure) {
                throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
            }
        }
    }

    private void runRound(long maxClockErrorMs, boolean canAbandonHistory) {
        cluster.crashAllNodes();
        backups.add(new Backup(
                Arrays.stream(cluster.nodes)
                        .map(node -> node.log.copyDurableState())
                        .toList(),
                cluster.releasedEntries.size()));
        for (int count = cluster.random.nextInt(1, 3); count > 0; count--) {
            cluster.crashAllNodes();
            drawClockOffsets(maxClockErrorMs);
            cluster.recoverWithDeclaration(drawMajority());
        }
        drawClockOffsets(maxClockErrorMs);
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
        listShuffledNodeIds().stream()
                .filter(nodeId -> !cluster.isRunning(nodeId))
                .forEach(cluster::start);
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
        if (cluster.random.nextBoolean()) {
            cluster.crashAllNodes();
        }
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

    private void drawClockOffsets(long maxClockErrorMs) {
        for (TestCluster.Node node : cluster.nodes) {
            node.clockOffsetMs = cluster.random.nextLong(-maxClockErrorMs, maxClockErrorMs + 1);
        }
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
