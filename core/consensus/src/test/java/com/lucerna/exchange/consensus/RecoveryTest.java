package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private final TestCluster cluster = TestCluster.createRunning(3, 1);
    private final int leaderId = cluster.findLeader();
    private final int followerId = cluster.getPeer(leaderId, 1);
    private final int laggingId = cluster.getPeer(leaderId, 2);

    /** Leaves 100 released entries on the leader and one follower only, and returns that follower's older disk. */
    private MemoryLog commitWithoutLaggingNode() {
        cluster.commitEntries(400);
        cluster.waitUntilConverged();
        MemoryLog oldDisk = cluster.nodes[followerId].log.copyDurableState();
        cluster.isolate(laggingId);
        cluster.commitEntries(100);
        return oldDisk;
    }

    private void assertUnavailableUntilLeaderReturns() {
        assertUnavailableUntil(() -> cluster.start(leaderId));
    }

    private void assertUnavailableUntil(Runnable repair) {
        int termCount = cluster.leaderByTerm.size();
        cluster.heal();
        cluster.run(6000);
        assertThat(cluster.leaderByTerm).hasSize(termCount);

        repair.run();
        cluster.waitUntilConverged();
        for (TestCluster.Node node : cluster.nodes) {
            cluster.checkLog(node);
        }
    }

    @ParameterizedTest
    @EnumSource(DiskCondition.class)
    void rejoinsWithoutElection(DiskCondition condition) {
        cluster.commitEntries(50);
        long term = cluster.getRaft(leaderId).getTerm();

        cluster.restart(followerId, new MemoryLog(condition));
        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);

        MemoryLog log = cluster.nodes[followerId].log;
        assertThat(log.getEntry(log.getDurableIndex()))
                .isEqualTo(new MemoryLog.Entry(
                        term, EntryType.REJOIN, cluster.getRaft(followerId).getIncarnation()));
        assertThat(log.getCurrentTerm()).isEqualTo(term);
        assertThat(log.getVotedFor()).isNotEqualTo(RaftNode.NO_NODE);
        assertThat(log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void restartDuringElectionRaisesNoFurtherTerm(int nodeCount) {
        for (int downtimeMs = 1; downtimeMs < 130; downtimeMs += 2) {
            TestCluster failing = TestCluster.createRunning(nodeCount, downtimeMs);
            failing.commitEntries(10);
            failing.run(20);
            int oldLeaderId = failing.findLeader();
            long term = failing.getRaft(oldLeaderId).getTerm();
            failing.isolate(oldLeaderId);
            failing.run(downtimeMs);
            failing.restart(oldLeaderId, failing.nodes[oldLeaderId].log.copyDurableState());
            failing.heal();
            failing.waitUntil(failing.getRaft(oldLeaderId)::isRecovered);
            assertThat(failing.getRaft(oldLeaderId).getTerm())
                    .as("downtimeMs=%d", downtimeMs)
                    .isEqualTo(term + 1);
        }
    }

    @Test
    void recoveringNodeDoesNotCountTowardCommit() {
        cluster.crash(laggingId);
        cluster.restart(followerId, new MemoryLog(DiskCondition.EMPTY));

        long index = cluster.propose(leaderId);
        cluster.run(3000);

        assertThat(cluster.nodes[followerId].log.getDurableIndex()).isGreaterThanOrEqualTo(index);
        assertThat(cluster.getRaft(followerId).getCommitIndex()).isLessThan(index);
        assertThat(cluster.getRaft(followerId).isRecovered()).isFalse();
        assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "DAMAGED"})
    void nodeWithLostDiskElectsNobody(DiskCondition condition) {
        commitWithoutLaggingNode();
        cluster.isWitnessReachable = false;

        cluster.crash(leaderId);
        cluster.restart(followerId, new MemoryLog(condition));

        assertUnavailableUntil(() -> {
            // The lost disk cannot confirm that the leader's is current, so that takes the witness.
            cluster.start(leaderId);
            cluster.run(3000);
            assertThat(cluster.getRaft(leaderId).getMissingEvidence())
                    .isEqualTo(new MissingEvidence(Set.of(followerId), Set.of(0)));
            cluster.isWitnessReachable = true;
        });
    }

    @Test
    void witnessExposesRolledBackDisk() {
        MemoryLog oldDisk = commitWithoutLaggingNode();

        cluster.crash(leaderId);
        cluster.restart(followerId, oldDisk);

        assertUnavailableUntilLeaderReturns();
    }

    @Test
    void peerExposesRolledBackDisk() {
        MemoryLog oldDisk = commitWithoutLaggingNode();
        cluster.isWitnessReachable = false;

        cluster.crash(leaderId);
        cluster.restart(followerId, oldDisk);
        cluster.start(leaderId);
        cluster.getRaft(leaderId).setElectable(false);
        cluster.heal();
        cluster.run(5000);

        assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
        cluster.getRaft(leaderId).setElectable(true);
        cluster.waitUntilConverged();
        cluster.checkLog(cluster.nodes[followerId]);
    }

    @Test
    void recoversFromPowerLossOfAllNodes() {
        cluster.commitEntries(100);
        cluster.isWitnessReachable = false;
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.crash(nodeId);
            cluster.start(nodeId);
        }

        assertThat(cluster.waitUntil(() -> cluster.findLeader() >= 0)).isLessThan(100);
        cluster.waitUntilConverged();
        assertThat(cluster.nodes).noneMatch(node -> node.isUnconfirmed);
    }

    @Test
    void rolledBackDiskElectsNobodyWhileAPeerAndTheWitnessAreMissing() {
        MemoryLog oldDisk = commitWithoutLaggingNode();
        cluster.isWitnessReachable = false;

        cluster.crash(leaderId);
        cluster.restart(followerId, oldDisk);

        assertUnavailableUntilLeaderReturns();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void majorityWithoutWitnessRecoversWithAlarmOnceAMissingServerIsDeclaredLost(boolean isPeerLost) {
        cluster.isWitnessReachable = false;
        cluster.crash(leaderId);
        cluster.crash(followerId);
        cluster.start(followerId);
        RaftNode raft = cluster.getRaft(followerId);

        cluster.run(5000);
        raft.declareLost(Set.of(laggingId), Set.of(1));
        cluster.run(5000);
        assertThat(raft.getMissingEvidence()).isEqualTo(new MissingEvidence(Set.of(leaderId), Set.of(0)));
        raft.declareLost(isPeerLost ? Set.of(leaderId) : Set.of(), isPeerLost ? Set.of() : Set.of(0));

        assertThat(cluster.waitUntil(() -> cluster.findLeader() >= 0)).isLessThanOrEqualTo(100L);
        assertThat(cluster.nodes[followerId].isUnconfirmed).isTrue();
        assertThat(raft.getMissingEvidence()).isEqualTo(MissingEvidence.NONE);
    }

    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {1, 80, 400})
    void namesMissingServersAndAcceptsTheirLossWhenTheDelayRises(int delayMs) {
        RaftNode raft = restartWithoutEvidence();
        cluster.minDelayMs = delayMs;
        cluster.maxDelayMs = delayMs;

        for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs += 10) {
            assertThat(raft.getMissingEvidence()).isEqualTo(new MissingEvidence(Set.of(leaderId), Set.of(0)));
            cluster.run(10);
        }
        assertThat(raft.isRecovered()).isFalse();
        raft.declareLost(Set.of(leaderId), Set.of());

        cluster.waitUntil(raft::isRecovered);
        assertThat(cluster.nodes[followerId].isUnconfirmed).isTrue();
    }

    @Test
    void namesNoServerAndIgnoresADeclarationOnceTheMajorityIsGone() {
        RaftNode raft = restartWithoutEvidence();
        cluster.crash(laggingId);
        cluster.run(3000);

        assertThat(raft.getMissingEvidence()).isEqualTo(MissingEvidence.NONE);
        raft.declareLost(Set.of(leaderId), Set.of());
        cluster.start(laggingId);
        cluster.run(5000);
        assertThat(raft.isRecovered()).isFalse();
    }

    private RaftNode restartWithoutEvidence() {
        cluster.isWitnessReachable = false;
        cluster.crash(leaderId);
        cluster.crash(followerId);
        cluster.start(followerId);
        cluster.run(5000);
        return cluster.getRaft(followerId);
    }

    @Test
    void queryTermExceedsForgottenVotes() {
        cluster.hasRolledBackDisk = true;
        MemoryLog oldDisk = cluster.nodes[followerId].log.copyDurableState();
        cluster.crash(laggingId);
        cluster.restart(followerId, oldDisk.copyDurableState());
        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);
        cluster.waitUntil(() -> cluster.findLeader() >= 0);
        long forgottenTerm = cluster.getRaft(followerId).getTerm();

        cluster.crash(leaderId);
        cluster.restart(followerId, oldDisk);
        cluster.start(laggingId);
        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);

        assertThat(cluster.getRaft(followerId).getTerm()).isGreaterThan(forgottenTerm);
    }

    @Test
    void queryEndsAlthoughARoundTripOutlastsTheElectionTimeout() {
        cluster.minDelayMs = 80;
        cluster.maxDelayMs = 80;
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.crash(nodeId);
            cluster.start(nodeId);
        }

        cluster.waitUntilConverged();
    }

    @ParameterizedTest(name = "stalledRank={0} restartedRank={1}")
    @CsvSource({"1, 2", "1, 0", "0, 1"})
    void restartedNodeFormsAMajorityWithoutAStalledDisk(int stalledRank, int restartedRank) {
        int restartedId = cluster.getPeer(leaderId, restartedRank);
        cluster.crash(restartedId);
        cluster.nodes[cluster.getPeer(leaderId, stalledRank)].syncIntervalMs = Integer.MAX_VALUE;
        cluster.start(restartedId);

        assertThat(cluster.waitUntil(cluster.getRaft(restartedId)::isRecovered)).isLessThan(1500);
        cluster.commitEntries(10);
    }

    @ParameterizedTest(name = "nodeCount={0} stalledRank={1}")
    @CsvSource({"3, 0", "5, 0", "5, 3"})
    void healthyMajorityReplacesALeaderThatAStalledDiskBlocks(int nodeCount, int stalledRank) {
        TestCluster blocked = TestCluster.createRunning(nodeCount, 1);
        int oldLeaderId = blocked.findLeader();
        for (int rank = 1; rank <= nodeCount / 2; rank++) {
            blocked.isBlocked[oldLeaderId][blocked.getPeer(oldLeaderId, rank)] = true;
            blocked.isBlocked[blocked.getPeer(oldLeaderId, rank)][oldLeaderId] = true;
        }
        blocked.nodes[blocked.getPeer(oldLeaderId, stalledRank)].syncIntervalMs = Integer.MAX_VALUE;
        blocked.propose(oldLeaderId);

        assertThat(blocked.waitUntil(() -> blocked.findLeader() >= 0 && blocked.findLeader() != oldLeaderId))
                .isLessThan(1500);
        blocked.commitEntries(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void leaderStaysWhileItsOnlyMajorityHasASlowDisk(int slowRank) {
        long term = cluster.getRaft(leaderId).getTerm();
        cluster.crash(laggingId);
        cluster.nodes[cluster.getPeer(leaderId, slowRank)].syncIntervalMs = 900;

        for (int count = 0; count < 5; count++) {
            cluster.commitEntries(1);
        }

        assertThat(cluster.getRaft(leaderId).getTerm()).isEqualTo(term);
    }

    @Test
    void leadershipSettlesWithACutLinkAndASlowDiskOnTheThirdNode() {
        cluster.isBlocked[leaderId][laggingId] = true;
        cluster.isBlocked[laggingId][leaderId] = true;
        cluster.nodes[followerId].syncIntervalMs = 900;
        int leaderCount = cluster.leaderByTerm.size();

        for (int stepCount = 0; stepCount < 3000; stepCount++) {
            if (cluster.findLeader() >= 0) {
                cluster.propose(cluster.findLeader());
            }
            cluster.run(10);
        }

        assertThat(cluster.leaderByTerm.size() - leaderCount)
                .as("leaders during the faults")
                .isLessThanOrEqualTo(1);
    }

    @Test
    void leaderStaysWhileEveryDiskIsStalled() {
        long term = cluster.getRaft(leaderId).getTerm();
        Arrays.stream(cluster.nodes).forEach(node -> node.syncIntervalMs = Integer.MAX_VALUE);
        cluster.propose(leaderId);
        cluster.run(3000);

        assertThat(cluster.findLeader()).isEqualTo(leaderId);
        assertThat(cluster.getRaft(leaderId).getTerm()).isEqualTo(term);
    }

    @Test
    void leaderStepsDownIfMajorityHasSnapshotsBeyondItsLog() {
        cluster.hasRolledBackDisk = true;
        long term = cluster.getRaft(leaderId).getTerm();
        cluster.getRaft(followerId).setElectable(false);
        cluster.getRaft(laggingId).setElectable(false);

        cluster.getRaft(followerId).onSnapshotInstalled(1000, term - 1);
        cluster.getRaft(laggingId).onSnapshotInstalled(1000, term - 1);

        assertThat(cluster.waitUntil(() -> cluster.findLeader() == RaftNode.NO_NODE))
                .isLessThan(200);
    }

    @Test
    void floorOfFailedPeerDoesNotBlockMajority() {
        cluster.isolate(leaderId);
        cluster.propose(leaderId);
        cluster.run(2);
        cluster.getRaft(leaderId).setElectable(false);
        cluster.crash(followerId);
        cluster.crash(laggingId);
        cluster.waitUntil(() -> cluster.findLeader() == RaftNode.NO_NODE);
        cluster.heal();
        cluster.start(followerId);
        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);

        cluster.crash(leaderId);
        cluster.start(laggingId);

        assertThat(cluster.waitUntil(() -> cluster.findLeader() >= 0)).isBetween(1000L, 2200L);
    }

    @ParameterizedTest(name = "nodeCount={0} isWitnessReachable={1}")
    @CsvSource({"4, true", "5, true", "4, false"})
    void floorOfAHalfConnectedPeerBlocksAMajorityOnlyWithoutWitnesses(int nodeCount, boolean isWitnessReachable) {
        TestCluster split = TestCluster.createRunning(nodeCount, 1);
        int oldLeaderId = split.findLeader();
        int restartedId = split.getPeer(oldLeaderId, 1);
        split.crash(restartedId);
        split.commitEntries(10);
        split.isolate(oldLeaderId);
        split.propose(oldLeaderId);
        if (nodeCount == 5) {
            split.crash(split.getPeer(oldLeaderId, 4));
        }
        split.run(1000);
        split.isBlocked[oldLeaderId][restartedId] = false;
        split.isBlocked[restartedId][oldLeaderId] = false;
        split.isWitnessReachable = isWitnessReachable;

        split.start(restartedId);
        split.run(3000);

        assertThat(split.findLeader() >= 0).as("whether a node leads").isEqualTo(isWitnessReachable);
        split.heal();
        split.waitUntil(() -> split.findLeader() >= 0);
        split.commitEntries(10);
    }

    @Test
    void floorOfAPeerThatCannotEndItsRecoveryDoesNotBlockAMajority() {
        cluster.isolate(leaderId);
        cluster.propose(leaderId);
        cluster.run(2);
        List.of(leaderId, followerId, laggingId).forEach(cluster::crash);
        cluster.isBlocked[leaderId][followerId] = false;
        cluster.isBlocked[followerId][leaderId] = false;
        cluster.witnessCutMask = 1 << leaderId;

        List.of(leaderId, followerId, laggingId).forEach(cluster::start);
        cluster.run(1000);
        assertThat(cluster.getRaft(leaderId).isRecovered()).isFalse();
        cluster.run(2000);

        assertThat(cluster.findLeader()).isIn(followerId, laggingId);
    }

    @ParameterizedTest(name = "isLeaderPruned={0} isFollowerPruned={1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void revokesCommitThatRollbackLostBeforeRelease(boolean isLeaderPruned, boolean isFollowerPruned) {
        cluster.hasRolledBackDisk = true;
        MemoryLog oldDisk = cluster.nodes[leaderId].log.copyDurableState();
        cluster.isolate(laggingId);
        cluster.isBlocked[followerId][leaderId] = true;
        cluster.propose(leaderId);
        long index = cluster.propose(leaderId);
        cluster.run(5);
        assertThat(cluster.getRaft(followerId).getCommitIndex()).isEqualTo(index);

        cluster.heal();
        cluster.isolate(followerId);
        cluster.restart(leaderId, oldDisk);
        cluster.commitEntries(3);
        if (isFollowerPruned) {
            cluster.nodes[followerId].log.prunePrefix(index - 1);
        }
        if (isLeaderPruned) {
            cluster.nodes[cluster.findLeader()].log.prunePrefix(index);
        }
        cluster.heal();
        cluster.waitUntilConverged();

        assertThat(cluster.nodes[followerId].revocationCount).isOne();
        cluster.checkLog(cluster.nodes[followerId]);
    }
}
