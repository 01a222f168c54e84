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
    private static final long TIMEOUT_NS = 1_000_000;

    private final long[] matchIndexes = new long[5];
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

    @Test
    void ignoresTheDiskOfARecoveringOperator() {
        nonVoterId = 1;
        Arrays.fill(matchIndexes, 2);
        replicationWait.limitIndex(2, 0);
        assertThat(replicationWait.isOnAllDisks(2)).isFalse();
    }
}
