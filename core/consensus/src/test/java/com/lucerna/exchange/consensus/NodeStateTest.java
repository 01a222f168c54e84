package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeStateTest {
    private final MemoryLog log = new MemoryLog(DiskCondition.INTACT);
    private final NodeState state =
            new NodeState(new RaftConfig(0, 3, RaftConfig.DEFAULT_ELECTION_TIMEOUT), log, (_, _) -> {}, () -> 0, 1);

    /** Leaves a follower that voted for node 1 in term 5, with three entries of which two are committed. */
    @BeforeEach
    void appendEntries() {
        state.enterTerm(5, 1, RaftRole.FOLLOWER);
        for (int count = 0; count < 3; count++) {
            log.tryAppend(5, EntryType.APPLICATION, new UnsafeBuffer(new byte[8]), 0, 8);
        }
        state.advanceCommitIndex(2);
    }

    @Test
    void stopsOnLowerTermOrSecondVote() {
        assertViolation(() -> state.enterTerm(4, 1, RaftRole.FOLLOWER), "newTerm=4");
        assertViolation(() -> state.enterTerm(5, 0, RaftRole.CANDIDATE), "newVotedFor=0");
    }

    @Test
    void stopsOnSecondLeaderOfTerm() {
        state.recordLeaderContact(1, 0b011);
        assertViolation(() -> state.recordLeaderContact(2, 0b101), "two leaders");
    }

    @Test
    void stopsOnCommitIndexOutsideItsBounds() {
        assertViolation(() -> state.advanceCommitIndex(4), "passes the log");
        assertViolation(() -> state.resetLog(1, 5), "lowers the commit index");
    }

    @Test
    void stopsOnTruncationOfCommittedEntryWithoutRecoveryTerm() {
        state.observeTerm(6);
        assertViolation(() -> state.truncateLog(2), "firstRemovedIndex=2");

        state.truncateLog(3);
        assertThat(log.getLastIndex()).isEqualTo(2);
    }

    @Test
    void stopsOnTruncationOfWitnessedEntryInAnyTerm() {
        state.observeTerm(1000);
        state.recordWitnessedPosition(new LogPosition(5, 1));
        assertViolation(() -> state.truncateLog(1), "witnessedIndex=1");

        state.truncateLog(2);
        assertThat(state.getCommitIndex()).isEqualTo(1);
    }

    private void assertViolation(Runnable change, String expectedText) {
        assertThatThrownBy(change::run)
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining(expectedText);
        assertThat(log.getLastIndex()).isEqualTo(3);
        assertThat(state.getCommitIndex()).isEqualTo(2);
    }
}
