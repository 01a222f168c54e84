package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.codec.MessageHeaderEncoder;
import com.lucerna.exchange.consensus.codec.VoteRequestEncoder;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated, with a round trip of 2 to 4 ms and a sync of 1 ms. */
class ElectionTest {
    @Test
    void lateVoteRequestOfALostElectionKeepsTheLeader() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        long term = cluster.getRaft(leaderId).getTerm();
        var buffer = new UnsafeBuffer(new byte[256]);
        // The zeroed fields mean an empty log and no pre-vote.
        var request = new VoteRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .term(term);

        cluster.getRaft(cluster.getPeer(leaderId, 1))
                .onMessage(cluster.getPeer(leaderId, 2), buffer, 0, request.limit());
        cluster.run(500);

        assertThat(cluster.getRaft(leaderId).getTerm()).isEqualTo(term);
        assertThat(cluster.findLeader()).isEqualTo(leaderId);
    }

    @ParameterizedTest(name = "nodeCount={0} isLinkClosed={1}")
    @CsvSource({"3, false, 125", "5, false, 135", "3, true, 25", "5, true, 35"})
    void replacesFailedLeaderInOneTerm(int nodeCount, boolean isLinkClosed, long maxGapMs) {
        for (int seed = 0; seed < 200; seed++) {
            var cluster = TestCluster.createRunning(nodeCount, seed);
            cluster.maxDelayMs = 2;
            int leaderId = cluster.findLeader();
            long term = cluster.getRaft(leaderId).getTerm();
            for (int count = cluster.random.nextInt(20); count > 0; count--) {
                cluster.propose(leaderId);
                cluster.run(1);
            }
            cluster.crash(leaderId);
            cluster.run(2);
            if (isLinkClosed) {
                cluster.closeLinks(leaderId);
            }

            long gapMs =
                    cluster.waitUntil(() -> cluster.releasedEntries.getLast().term() > term);

            assertThat(gapMs).as("seed=%d", seed).isLessThanOrEqualTo(maxGapMs);
            assertThat(cluster.releasedEntries.getLast().term()).isEqualTo(term + 1);
            assertThat(cluster.getRaft(cluster.findLeader()).getLeaderChangeReason())
                    .startsWith("leader id=" + leaderId + (isLinkClosed ? " was disconnected" : " was silent"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void isolatedFollowerDoesNotDisturbLeader(int nodeCount) {
        var cluster = TestCluster.createRunning(nodeCount, 1);
        int leaderId = cluster.findLeader();
        long term = cluster.getRaft(leaderId).getTerm();
        int followerId = cluster.getPeer(leaderId, 1);

        cluster.isBlocked[leaderId][followerId] = true;
        cluster.getRaft(followerId).onLinkClosed(leaderId);
        cluster.run(2000);
        cluster.heal();
        cluster.commitEntries(1);
        cluster.waitUntilConverged();

        assertThat(cluster.getRaft(followerId).getTerm()).isEqualTo(term);
    }

    @Test
    void leaderThatReceivesNothingIsReplaced() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        for (boolean[] row : cluster.isBlocked) {
            row[leaderId] = true;
        }

        long gapMs = cluster.waitUntil(() -> cluster.findLeader() >= 0 && cluster.findLeader() != leaderId);

        assertThat(gapMs).isLessThan(200);
        cluster.commitEntries(5);
    }

    @Test
    void pauseOfAllNodesCausesNoElection() {
        var cluster = TestCluster.createRunning(3, 1);
        int termCount = cluster.leaderByTerm.size();

        cluster.nowMs += 5000;
        cluster.run(500);
        cluster.commitEntries(1);

        assertThat(cluster.leaderByTerm).hasSize(termCount);
    }

    @Test
    void electsLeaderWhenSyncsExceedElectionTimeout() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        cluster.nodes[cluster.getPeer(leaderId, 2)].syncIntervalMs = 700;

        cluster.crash(leaderId);

        cluster.commitEntries(1);
        assertThat(cluster.findLeader()).isNotEqualTo(leaderId);
    }

    @Test
    void transfersLeadershipWithoutLosingProposals() {
        var cluster = TestCluster.createRunning(5, 1);
        int leaderId = cluster.findLeader();
        int successorId = cluster.getPeer(leaderId, 3);
        long index = cluster.propose(leaderId);
        var entry = cluster.nodes[leaderId].log.getEntry(index);

        cluster.getRaft(leaderId).transferLeadership(successorId, "was slow");

        assertThat(cluster.propose(leaderId)).isEqualTo(RaftNode.NOT_APPENDED);
        assertThat(cluster.waitUntil(() -> cluster.findLeader() == successorId)).isLessThan(15);
        cluster.commitEntries(1);
        assertThat(cluster.releasedEntries).contains(entry);
        assertThat(cluster.getRaft(leaderId).getLeaderChangeReason()).isEqualTo("leader id=" + leaderId + " was slow");
    }

    @ParameterizedTest(name = "nodeCount={0}")
    @ValueSource(ints = {3, 5})
    void successorThatWouldLoseGetsASecondTimeoutToCatchUp(int nodeCount) {
        var cluster = TestCluster.createRunning(nodeCount, 1);
        int leaderId = cluster.findLeader();
        int successorId = cluster.getPeer(leaderId, 1);
        long term = cluster.getRaft(leaderId).getTerm();
        cluster.nodes[successorId].log.isFull = true;
        cluster.commitEntries(3);

        cluster.getRaft(leaderId).transferLeadership(successorId, "was slow");
        cluster.run(150);
        cluster.nodes[successorId].log.isFull = false;
        cluster.run(100);

        assertThat(cluster.findLeader()).isEqualTo(successorId);
        assertThat(cluster.getRaft(successorId).getTerm()).isEqualTo(term + 1);
    }

    @Test
    void resumesProposalsIfSuccessorIsDown() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        cluster.crash(cluster.getPeer(leaderId, 1));

        cluster.getRaft(leaderId).transferLeadership(cluster.getPeer(leaderId, 1), "was slow");
        cluster.commitEntries(1);

        assertThat(cluster.findLeader()).isEqualTo(leaderId);
    }

    @Test
    void resumesProposalsSoonIfSuccessorFailsWhileItCatchesUp() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        int successorId = cluster.getPeer(leaderId, 1);
        for (int count = 0; count < 20; count++) {
            cluster.propose(leaderId);
        }
        cluster.run(1);
        cluster.isBlocked[leaderId][successorId] = true;
        cluster.propose(leaderId);
        cluster.getRaft(leaderId).transferLeadership(successorId, "was slow");

        assertThat(cluster.waitUntil(() -> cluster.getRaft(leaderId).canPropose()))
                .isLessThan(250);
    }

    @ParameterizedTest(name = "unelectableOffset={0}")
    @ValueSource(ints = {1, 2})
    void resigningLeaderPrefersAnElectableSuccessor(int unelectableOffset) {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        int unelectableId = cluster.getPeer(leaderId, unelectableOffset);
        int successorId = cluster.getPeer(leaderId, 3 - unelectableOffset);
        cluster.getRaft(unelectableId).setElectable(false);
        cluster.getRaft(leaderId).setPeerElectable(unelectableId, false);

        cluster.getRaft(leaderId).setElectable(false);

        assertThat(cluster.waitUntil(() -> cluster.findLeader() == successorId)).isLessThan(15);
    }

    @Test
    void unelectableNodeResignsAndOnlyVotes() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();

        cluster.getRaft(leaderId).setElectable(false);
        cluster.run(20);
        int successorId = cluster.findLeader();
        cluster.crash(successorId);
        cluster.commitEntries(1);

        assertThat(Arrays.asList(leaderId, successorId, cluster.findLeader())).containsExactlyInAnyOrder(0, 1, 2);
    }

    @ParameterizedTest(name = "isFull={0}")
    @ValueSource(booleans = {true, false})
    void leaderWithFullOrStalledDiskHandsOver(boolean isFull) {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        cluster.nodes[leaderId].log.isFull = isFull;
        cluster.nodes[leaderId].syncIntervalMs = isFull ? 1 : Integer.MAX_VALUE;

        cluster.propose(leaderId);
        cluster.run(600);

        assertThat(cluster.findLeader()).isNotIn(leaderId, RaftNode.NO_NODE);
        cluster.commitEntries(1);
    }

    @ParameterizedTest(name = "stallMs={0} isWriteBufferFull={1}")
    @CsvSource({"200, false", "700, true", "2000, false", "2000, true"})
    void stallOfAllDisksKeepsTheLeader(int stallMs, boolean isWriteBufferFull) {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        long term = cluster.getRaft(leaderId).getTerm();
        // The leader's disk stalls first and resumes last.
        cluster.nodes[leaderId].syncIntervalMs = Integer.MAX_VALUE;
        cluster.commitEntries(1);
        Arrays.stream(cluster.nodes).forEach(node -> node.syncIntervalMs = Integer.MAX_VALUE);
        cluster.propose(leaderId);
        cluster.nodes[leaderId].log.isFull = isWriteBufferFull;
        cluster.propose(leaderId);
        cluster.run(stallMs);
        cluster.nodes[cluster.getPeer(leaderId, 1)].syncIntervalMs = 1;
        cluster.run(50);
        Arrays.stream(cluster.nodes).forEach(node -> node.syncIntervalMs = 1);
        cluster.nodes[leaderId].log.isFull = false;

        cluster.commitEntries(1);
        cluster.run(600);

        assertThat(cluster.getRaft(leaderId).getTerm()).isEqualTo(term);
    }

    @ParameterizedTest(name = "isLinkClosed={0}")
    @ValueSource(booleans = {true, false})
    void electsOneLeaderAmongFiveWithUnequalLogsAndDelays(boolean isLinkClosed) {
        int extraLeaderCount = 0;
        int extraTermCount = 0;
        long maxGapMs = 0;
        for (int seed = 0; seed < 500; seed++) {
            var cluster = TestCluster.createRunning(5, seed);
            int leaderId = cluster.findLeader();
            long term = cluster.getRaft(leaderId).getTerm();
            int leaderCount = cluster.leaderByTerm.size();
            for (int count = 0; count < 4; count++) {
                cluster.isBlocked[leaderId][cluster.random.nextInt(5)] = true;
                cluster.propose(leaderId);
                cluster.run(2);
            }
            cluster.crash(leaderId);
            cluster.maxDelayMs = 8;
            cluster.run(2);
            if (isLinkClosed) {
                cluster.closeLinks(leaderId);
            }

            maxGapMs = Math.max(
                    maxGapMs,
                    cluster.waitUntil(() -> cluster.releasedEntries.getLast().term() > term));
            cluster.run(300);
            extraLeaderCount += cluster.leaderByTerm.size() - leaderCount - 1;
            extraTermCount += cluster.getRaft(cluster.findLeader()).getTerm() > term + 1 ? 1 : 0;
        }
        assertThat(extraLeaderCount).isZero();
        assertThat(extraTermCount).as("split votes").isZero();
        assertThat(maxGapMs).isLessThan(300);
    }

    @ParameterizedTest(name = "nodeCount={0} wasHeartbeatLate={1}")
    @CsvSource({"3, false, 40, 75", "5, false, 40, 75", "3, true, 90, 125"})
    void halvesLeaderTimeoutWhileHeartbeatsArePunctual(
            int nodeCount, boolean wasHeartbeatLate, long minGapMs, long maxGapMs) {
        for (int seed = 0; seed < 20; seed++) {
            var cluster = TestCluster.createRunning(nodeCount, seed);
            int leaderId = cluster.findLeader();
            long term = cluster.getRaft(leaderId).getTerm();
            cluster.run(5100 + seed);
            cluster.nodes[leaderId].isPaused = wasHeartbeatLate;
            cluster.run(30);
            cluster.nodes[leaderId].isPaused = false;
            cluster.run(100);

            cluster.crash(leaderId);

            assertThat(cluster.waitUntil(() -> cluster.releasedEntries.getLast().term() > term))
                    .isBetween(minGapMs, maxGapMs);
        }
    }

    @Test
    void stalledDataLinksCauseNoElection() {
        var cluster = TestCluster.createRunning(5, 1);
        int leaderCount = cluster.leaderByTerm.size();

        cluster.dataDelayMs = 900;
        cluster.commitEntries(1);

        assertThat(cluster.leaderByTerm).hasSize(leaderCount);
    }

    @Test
    void newLeaderThatStallsOnceIsKept() {
        for (int seed = 0; seed < 20; seed++) {
            var cluster = TestCluster.createRunning(5, seed);
            cluster.crash(cluster.findLeader());
            cluster.commitEntries(1);
            int leaderId = cluster.findLeader();

            cluster.nodes[leaderId].isPaused = true;
            cluster.run(170);
            cluster.nodes[leaderId].isPaused = false;
            cluster.run(300);

            assertThat(cluster.findLeader()).isEqualTo(leaderId);
        }
    }

    @Test
    void handsOverWhileEntriesAreStuckOnDataLinks() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        int successorId = cluster.getPeer(leaderId, 1);
        cluster.dataDelayMs = 5000;
        cluster.propose(leaderId);

        cluster.getRaft(leaderId).transferLeadership(successorId, "was slow");

        assertThat(cluster.waitUntil(() -> cluster.findLeader() == successorId)).isLessThan(125);
    }
}
