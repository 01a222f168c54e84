package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults under load, with messages lost, duplicated and reordered. {@code -DseedCount=N} runs more seeds. */
class RandomizedRaftTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 300);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsReleasedEntriesAndConvergesAfterHealing(int nodeCount) {
        long releasedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                releasedCount += runSeed(nodeCount, seed);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed=" + seed, failure);
            }
        }
        assertThat(releasedCount).isGreaterThan(100L * SEED_COUNT);
    }

    private static int runSeed(int nodeCount, int seed) {
        var cluster = TestCluster.createRunning(nodeCount, seed);
        SplittableRandom random = cluster.random;
        cluster.maxDelayMs = random.nextInt(1, 20);
        cluster.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.1);
        cluster.duplicateProbability = random.nextDouble(0.1);
        cluster.hasRolledBackDisk = random.nextBoolean();
        // Disks are lost on a fixed minority, so every released entry keeps a copy.
        MemoryLog[] oldDisks = new MemoryLog[nodeCount / 2];
        for (int faultCount = 0; faultCount < 60; faultCount++) {
            injectFault(cluster, oldDisks);
            for (int step = random.nextInt(1, random.nextBoolean() ? 10 : 300); step > 0; step--) {
                int nodeId = random.nextInt(nodeCount);
                if (cluster.isRunning(nodeId)) {
                    cluster.propose(nodeId);
                }
                cluster.run(1);
            }
        }
        repairAll(cluster);
        cluster.lossProbability = 0;
        cluster.run(1000);
        cluster.waitUntilConverged();
        cluster.commitEntries(1);
        cluster.waitUntilConverged();
        for (TestCluster.Node node : cluster.nodes) {
            cluster.checkLog(node);
        }
        return cluster.releasedEntries.size();
    }

    private static void injectFault(TestCluster cluster, MemoryLog[] oldDisks) {
        SplittableRandom random = cluster.random;
        int leaderId = cluster.findLeader();
        int nodeId = leaderId >= 0 && random.nextInt(3) == 0 ? leaderId : random.nextInt(cluster.nodes.length);
        TestCluster.Node node = cluster.nodes[nodeId];
        int diskId = random.nextInt(oldDisks.length);
        switch (random.nextInt(16)) {
            case 0 -> cluster.crash(nodeId);
            case 1 -> {
                cluster.crash(nodeId);
                cluster.closeLinks(nodeId);
                cluster.start(nodeId);
            }
            case 2 -> node.isPaused = true;
            case 3 -> cluster.isolate(nodeId);
            case 4 -> cluster.isBlocked[nodeId][random.nextInt(cluster.nodes.length)] = true;
            case 5 -> node.syncIntervalMs = random.nextInt(1, 200);
            case 6 -> node.log.isFull = true;
            case 7 -> cluster.restart(diskId, new MemoryLog(DiskCondition.EMPTY));
            case 8 -> oldDisks[diskId] = cluster.nodes[diskId].log.copyDurableState();
            case 9 -> {
                if (cluster.hasRolledBackDisk && oldDisks[diskId] != null) {
                    cluster.restart(diskId, oldDisks[diskId].copyDurableState());
                }
            }
            case 10 -> {
                if (cluster.isRunning(nodeId)) {
                    node.raft.transferLeadership(
                            random.nextInt(RaftNode.NO_NODE, cluster.nodes.length), "was chosen at random");
                }
            }
            case 11 -> pruneReleasedEntries(cluster, node);
            default -> repairAll(cluster);
        }
    }

    private static void pruneReleasedEntries(TestCluster cluster, TestCluster.Node node) {
        long index = Math.min(node.log.getDurableIndex(), cluster.releasedEntries.size());
        if (node.raft != null
                && index > node.log.getBaseIndex()
                && index <= node.raft.getCommitIndex()
                && node.log.getEntry(index).equals(cluster.releasedEntries.get((int) index - 1))) {
            node.log.prunePrefix(index);
        }
    }

    private static void repairAll(TestCluster cluster) {
        cluster.heal();
        for (int nodeId = 0; nodeId < cluster.nodes.length; nodeId++) {
            TestCluster.Node node = cluster.nodes[nodeId];
            node.isPaused = false;
            node.log.isFull = false;
            node.syncIntervalMs = 1;
            if (node.raft == null) {
                cluster.start(nodeId);
            }
        }
    }
}
