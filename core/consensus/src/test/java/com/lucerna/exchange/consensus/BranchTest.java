package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BranchTest {
    private final TestCluster cluster = TestCluster.createRunning(3, 1);

    private void restartAndCommit(List<Integer> nodeIds) {
        cluster.crashAllNodes();
        nodeIds.forEach(cluster::start);
        cluster.commitEntries(3);
        cluster.waitUntilConverged();
        cluster.run(20);
    }

    private void pruneLog(int nodeId) {
        cluster.nodes[nodeId].log.prunePrefix(cluster.nodes[nodeId].log.getDurableIndex());
    }

    /** Elects a leader of nodes 0 and 1 that no witness hears. */
    private RaftNode electWithoutWitness() {
        cluster.crashAllNodes();
        cluster.isWitnessReachable = false;
        List.of(0, 1).forEach(cluster::start);
        cluster.run(2500);
        List.of(0, 1).forEach(nodeId -> cluster.getRaft(nodeId).declareLost(Set.of(2), Set.of()));
        cluster.waitUntil(() -> cluster.findLeader() >= 0);
        cluster.run(200);
        return cluster.getRaft(cluster.findLeader());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newBranchServesOnlyOnceAWitnessOrEveryDiskHasItsFirstEntry(boolean isWitnessBack) {
        RaftNode leader = electWithoutWitness();
        assertThat(leader.getCommitIndex()).isEqualTo(leader.getLastIndex());
        assertThat(leader.canPropose()).isFalse();

        cluster.isWitnessReachable = isWitnessBack;
        if (!isWitnessBack) {
            cluster.start(2);
        }

        cluster.commitEntries(1);
    }

    @Test
    void releaseFollowsAMajoritysSyncOfTheConfirmation() {
        for (int seed = 0; seed < 20; seed++) {
            TestCluster lossy = TestCluster.createRunning(seed % 2 == 0 ? 3 : 5, seed);
            lossy.lossProbability = 0.3;
            lossy.crashAllNodes();
            int releasedCount = lossy.releasedEntries.size();
            for (int nodeId = 0; nodeId < lossy.nodes.length; nodeId++) {
                lossy.start(nodeId);
            }
            lossy.waitUntil(() -> lossy.releasedEntries.size() > releasedCount);

            long branchId = Branches.getBranchId(lossy.releasedEntries.getLast().term());
            assertThat(Arrays.stream(lossy.nodes)
                            .filter(node -> node.log
                                    .copyDurableState()
                                    .getConfirmedBranches()
                                    .contains(branchId)))
                    .as("seed=%d", seed)
                    .hasSizeGreaterThan(lossy.nodes.length / 2);
        }
    }

    @Test
    void failoverKeepsTheBranchAndNeedsNoWitness() {
        cluster.run(20);
        int leaderId = cluster.findLeader();
        long term = cluster.getRaft(leaderId).getTerm();
        cluster.isWitnessReachable = false;
        cluster.crash(leaderId);

        cluster.commitEntries(1);

        assertThat(cluster.releasedEntries.getLast().term()).isEqualTo(term + 1);
    }

    @Test
    void nodeThatMissedSeveralPrunedBranchesIsNoFork() {
        for (int count = 0; count < RaftLog.MAX_BRANCH_COUNT - 2; count++) {
            restartAndCommit(List.of(0, 1));
        }
        List.of(0, 1).forEach(this::pruneLog);

        restartAndCommit(List.of(0, 2));

        assertThat(cluster.nodes[2].log.getConfirmedBranches()).isEqualTo(cluster.nodes[0].log.getConfirmedBranches());
    }

    @Test
    void storedListKeepsOnlyTheLatestBranches() {
        for (int count = 0; count < 3 * RaftLog.MAX_BRANCH_COUNT; count++) {
            restartAndCommit(List.of(0, 1, 2));
            pruneLog(0);
        }

        assertThat(cluster.nodes[0].log.getConfirmedBranches())
                .hasSize(RaftLog.MAX_BRANCH_COUNT)
                .endsWith(Branches.getBranchId(cluster.releasedEntries.getLast().term()));
    }

    @Test
    void confirmedBranchSurvivesManyUnconfirmedOnes() {
        restartAndCommit(List.of(0, 1, 2));
        for (int count = 0; count < Branches.MAX_ANCESTRY_COUNT + 1; count++) {
            electWithoutWitness();
        }
        cluster.isWitnessReachable = true;

        restartAndCommit(List.of(0, 1));
    }

    /** Some nodes run an earlier release, as during a restart on this build one server at a time. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void nodesWithAndWithoutBranchesFormACluster(int untrackedMask) {
        cluster.untrackedMask = untrackedMask;
        for (TestCluster.Node node : cluster.nodes) {
            node.log.saveConfirmedBranches(List.of());
            node.log.sync();
        }
        for (List<Integer> nodeIds : List.of(List.of(0, 1), List.of(1, 2), List.of(0, 2), List.of(0, 1, 2))) {
            restartAndCommit(nodeIds);
        }
        List.of(0, 1).forEach(this::pruneLog);
        cluster.untrackedMask = 0;

        restartAndCommit(List.of(0, 1, 2));

        cluster.checkRunningLogs();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8, 17, Ancestry.MAX_ENCODED_BYTES + Long.BYTES})
    void rejectsAnAncestryOfAnInvalidLength(int length) {
        assertThatThrownBy(() -> Ancestry.decode(new UnsafeBuffer(new byte[length]), 0, length))
                .isInstanceOf(MalformedMessageException.class);
    }
}
