package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.lucerna.exchange.consensus.codec.AppendRequestEncoder;
import com.lucerna.exchange.consensus.codec.MessageHeaderEncoder;
import com.lucerna.exchange.fuzzing.Mutator;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    @Test
    void commitsOnlyWhatMajorityHasSynced() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        cluster.nodes[cluster.getPeer(leaderId, 1)].syncIntervalMs = Integer.MAX_VALUE;
        cluster.nodes[cluster.getPeer(leaderId, 2)].syncIntervalMs = Integer.MAX_VALUE;

        long index = cluster.propose(leaderId);
        cluster.run(50);

        assertThat(cluster.nodes).allMatch(node -> node.raft.getCommitIndex() == index - 1);
        cluster.nodes[cluster.getPeer(leaderId, 2)].syncIntervalMs = 1;
        cluster.run(3);
        assertThat(cluster.getRaft(leaderId).getCommitIndex()).isEqualTo(index);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void followerCommitsBeforeLeaderOnlyWhereTwoDisksAreMajority(int nodeCount) {
        var cluster = TestCluster.createRunning(nodeCount, 1);
        int leaderId = cluster.findLeader();
        for (boolean[] row : cluster.isBlocked) {
            row[leaderId] = true;
        }

        long index = cluster.propose(leaderId);
        cluster.run(5);

        assertThat(cluster.getRaft(leaderId).getCommitIndex()).isEqualTo(index - 1);
        assertThat(cluster.getRaft(cluster.getPeer(leaderId, 1)).getCommitIndex())
                .isEqualTo(nodeCount == 3 ? index : index - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void followerOfFiveLearnsOfMajorityFromAnotherFollower(int receiverCount) {
        var cluster = TestCluster.createRunning(5, 1);
        int leaderId = cluster.findLeader();
        for (int distance = 1; distance < 5; distance++) {
            cluster.isBlocked[cluster.getPeer(leaderId, distance)][leaderId] = true;
            cluster.isBlocked[leaderId][cluster.getPeer(leaderId, distance)] = distance > receiverCount;
        }

        long index = cluster.propose(leaderId);
        cluster.run(10);

        RaftNode receiver = cluster.getRaft(cluster.getPeer(leaderId, 1));
        assertThat(receiver.getReplicatedIndex()).isEqualTo(receiverCount == 2 ? index : index - 1);
        assertThat(receiver.getCommitIndex()).isEqualTo(index - 1);
        assertThat(cluster.getRaft(cluster.getPeer(leaderId, 4)).getReplicatedIndex())
                .isLessThan(index);
    }

    @Test
    void keepsManyEntriesInFlightPastPausedFollower() {
        var cluster = TestCluster.createRunning(3, 1);
        cluster.minDelayMs = 10;
        cluster.maxDelayMs = 10;
        int leaderId = cluster.findLeader();
        cluster.nodes[cluster.getPeer(leaderId, 1)].isPaused = true;

        for (int step = 0; step < 3000; step++) {
            long index = cluster.propose(leaderId);
            cluster.run(1);
            assertThat(index - cluster.getRaft(leaderId).getCommitIndex()).isLessThanOrEqualTo(20);
        }

        cluster.nodes[cluster.getPeer(leaderId, 1)].isPaused = false;
        cluster.waitUntilConverged();
    }

    @Test
    void followerBehindPrunedPrefixContinuesFromSnapshot() {
        var cluster = TestCluster.createRunning(3, 1);
        int leaderId = cluster.findLeader();
        int followerId = cluster.getPeer(leaderId, 1);
        cluster.isolate(followerId);
        cluster.commitEntries(100);
        cluster.nodes[leaderId].log.prunePrefix(80);

        cluster.heal();
        cluster.waitUntilConverged();

        assertThat(cluster.nodes[followerId].log.getBaseIndex()).isEqualTo(80);
    }

    /** Five nodes; only the leader and one follower hold the tail, and that follower restarts. */
    @Test
    void restartedFollowerNeverCommitsUncommittedTail() {
        var cluster = TestCluster.createRunning(5, 1);
        cluster.commitEntries(100);
        int leaderId = cluster.findLeader();
        int followerId = cluster.getPeer(leaderId, 1);
        long commitIndex = cluster.releasedEntries.size();
        for (int distance = 2; distance < 5; distance++) {
            cluster.isBlocked[leaderId][cluster.getPeer(leaderId, distance)] = true;
        }
        for (int count = 0; count < 10; count++) {
            cluster.propose(leaderId);
        }
        cluster.run(5);
        var lostEntry = cluster.nodes[followerId].log.getEntry(commitIndex + 10);
        cluster.crash(followerId);
        cluster.isolate(leaderId);
        cluster.isolate(followerId);
        cluster.start(followerId);
        cluster.run(300);
        cluster.commitEntries(5);
        assertThat(cluster.getRaft(followerId).getCommitIndex()).isLessThanOrEqualTo(commitIndex);

        cluster.heal();
        cluster.waitUntilConverged();

        assertThat(cluster.releasedEntries).doesNotContain(lostEntry);
        cluster.checkLog(cluster.nodes[followerId]);
    }

    @Test
    void storesOrRejectsMutatedEntries() {
        var mutator = new Mutator(1);
        int rejectedCount = 0;
        for (int round = 0; round < 200; round++) {
            var cluster = TestCluster.createRunning(3, 1);
            int leaderId = cluster.findLeader();
            long term = cluster.getRaft(leaderId).getTerm();
            var entry = new UnsafeBuffer(new byte[EntryHeader.BYTES + Long.BYTES]);
            entry.putInt(0, EntryHeader.encode(EntryType.APPLICATION, Long.BYTES), ByteOrder.LITTLE_ENDIAN);
            byte[] entries = mutator.mutateBytes(entry.byteArray());
            int entriesOffset = MessageHeaderEncoder.ENCODED_LENGTH + AppendRequestEncoder.BLOCK_LENGTH;
            var request = new UnsafeBuffer(new byte[entriesOffset + entries.length]);
            new AppendRequestEncoder()
                    .wrapAndApplyHeader(request, 0, new MessageHeaderEncoder())
                    .term(term)
                    .previousIndex(cluster.releasedEntries.size())
                    .previousTerm(term)
                    .entryTerm(term);
            request.putBytes(entriesOffset, entries);
            try {
                cluster.getRaft(cluster.getPeer(leaderId, 1)).onMessage(leaderId, request, 0, request.capacity());
            } catch (MalformedMessageException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(40, 160);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0801", "08010100", "08ff0900", "3701090000", "0001090000"})
    void rejectsMalformedMessage(String hex) {
        var cluster = TestCluster.createRunning(3, 1);
        byte[] bytes = HexFormat.of().parseHex(hex);

        assertThatExceptionOfType(MalformedMessageException.class)
                .isThrownBy(() -> cluster.getRaft(0).onMessage(1, new UnsafeBuffer(bytes), 0, bytes.length));
        cluster.commitEntries(1);
    }
}
