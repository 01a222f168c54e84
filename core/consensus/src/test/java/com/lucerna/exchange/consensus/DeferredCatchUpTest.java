package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferredCatchUpTest {
    private final TestCluster cluster = TestCluster.createRunning(3, 1);
    private final int leaderId = cluster.findLeader();
    private final int followerId = cluster.getPeer(leaderId, 1);

    @Test
    void emptyFollowerGetsOnlyTheEntriesAfterItsSnapshot() {
        long snapshotIndex = wipeAndDeferFollower();

        cluster.getRaft(followerId)
                .onSnapshotInstalled(snapshotIndex, cluster.getRaft(leaderId).getTerm());

        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);
        assertThat(cluster.nodes[followerId].log.getBaseIndex()).isEqualTo(snapshotIndex);
    }

    @Test
    void emptyFollowerGetsTheWholeLogOnceTheDeferralEnds() {
        wipeAndDeferFollower();

        cluster.getRaft(leaderId).deferCatchUp(followerId, 0);

        cluster.waitUntil(cluster.getRaft(followerId)::isRecovered);
        assertThat(cluster.nodes[followerId].log.getBaseIndex()).isZero();
    }

    @Test
    void voterIsNeverDeferred() {
        cluster.getRaft(leaderId).deferCatchUp(followerId, Long.MAX_VALUE);

        long index = cluster.propose(leaderId);
        cluster.run(50);

        assertThat(cluster.nodes[followerId].log.getDurableIndex()).isEqualTo(index);
    }

    /** Returns the index before which the follower gets no entries. */
    private long wipeAndDeferFollower() {
        cluster.commitEntries(20);
        long index = cluster.getRaft(leaderId).getCommitIndex();
        cluster.getRaft(leaderId).deferCatchUp(followerId, index);
        cluster.restart(followerId, new MemoryLog(DiskCondition.EMPTY));
        cluster.run(1000);
        assertThat(cluster.nodes[followerId].log.getLastIndex()).isZero();
        assertThat(cluster.getRaft(followerId).getLeaderId()).isEqualTo(leaderId);
        return index;
    }
}
