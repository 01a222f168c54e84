package com.lucerna.exchange.operator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.RaftNode;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullReplicationWaitTest {
    private static final long TIMEOUT_NS = 4_000_000;

    private final long[] matchIndexes = new long[5];
    private long nowNs;
    private int nonVoterId = RaftNode.NO_NODE;
    private final FullReplicationWait replicationWait = new FullReplicationWait(
            LeaderFixture.createStub(
                    RaftNode.class,
                    Map.of(
                            "isVoter", arguments -> (int) arguments[0] != nonVoterId,
                            "getMatchIndex", arguments -> matchIndexes[(int) arguments[0]])),
            matchIndexes.length);

    @BeforeEach
    void syncFirstEntryInTime() {
        replicationWait.startTerm();
        assertThat(replicationWait.limitIndex(1, 0))
                .as("the first entry of a term")
                .isEqualTo(1);
        Arrays.fill(matchIndexes, 1);
        replicationWait.limitIndex(1, 0);
    }

    @ParameterizedTest(name = "operatorId={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void waitsForTheLastOperator(int operatorId) {
        Arrays.fill(matchIndexes, 2);
        matchIndexes[operatorId] = 1;
        assertThat(replicationWait.limitIndex(2, 0)).isEqualTo(1);
        assertThat(replicationWait.isOnAllDisks(2)).isFalse();

        matchIndexes[operatorId] = 2;
        assertThat(replicationWait.limitIndex(2, 1)).isEqualTo(2);
        assertThat(replicationWait.isOnAllDisks(2)).isTrue();
    }

    @Test
    void delaysNothingFromATimeoutUntilAnEntryIsSyncedInTime() {
        assertThat(replicationWait.limitIndex(2, 0)).isEqualTo(1);
        assertThat(replicationWait.limitIndex(2, TIMEOUT_NS)).isEqualTo(1);
        assertThat(replicationWait.limitIndex(2, TIMEOUT_NS + 1)).isEqualTo(2);
        assertThat(replicationWait.isOnAllDisks(2)).isFalse();

        Arrays.fill(matchIndexes, 2);
        assertThat(replicationWait.limitIndex(3, 2 * TIMEOUT_NS)).isEqualTo(3);
        Arrays.fill(matchIndexes, 3);
        assertThat(replicationWait.limitIndex(4, 3 * TIMEOUT_NS)).isEqualTo(3);
    }

    /** Lets the last operator sync each of the next entries {@code lagUs} late, and returns how many of them waited for it. */
    private int countDelayedEntries(int entryCount, long lagUs) {
        int delayedCount = 0;
        for (int count = 0; count < entryCount; count++) {
            long index = matchIndexes[0] + 1;
            delayedCount += replicationWait.limitIndex(index, nowNs) < index ? 1 : 0;
            nowNs += lagUs * 1_000;
            Arrays.fill(matchIndexes, index);
            replicationWait.limitIndex(index, nowNs);
        }
        return delayedCount;
    }

    @Test
    void waitsDespiteSingleSlowSyncs() {
        for (int round = 0; round < 50; round++) {
            assertThat(countDelayedEntries(2, 3_000) + countDelayedEntries(18, 300))
                    .isEqualTo(20);
        }
    }

    @Test
    void delaysNothingWhileTheLastOperatorUsuallyLagsByOverOneMillisecond() {
        assertThat(countDelayedEntries(500, 1_100)).isLessThan(100);
        assertThat(countDelayedEntries(500, 1_100)).isZero();
        assertThat(countDelayedEntries(500, 900)).isGreaterThan(450);
    }

    @Test
    void ignoresTheDiskOfARecoveringOperator() {
        nonVoterId = 1;
        Arrays.fill(matchIndexes, 2);
        replicationWait.limitIndex(2, 0);
        assertThat(replicationWait.isOnAllDisks(2)).isFalse();
    }
}
