package com.lucerna.exchange.operator.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.lucerna.exchange.replication.state.EntryKind;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReplicaTest {
    @AutoClose
    private final LeaderFixture leader = new LeaderFixture();

    private final ExecutionProgress progress = leader.replica.getProgress();

    @Test
    void executesABatchBeforeItsCommitButNotAnEpochEnd() {
        leader.advanceTimeMs(500);
        long batchIndex = leader.getLastIndex();
        leader.advanceTimeMs(LeaderFixture.EPOCH_LENGTH_MS);
        assertThat(leader.getLastEntry().getKind()).isEqualTo(EntryKind.EPOCH_END);
        leader.advanceTimeMs(500);

        leader.executeUpTo(batchIndex + 2);
        assertThat(progress.getHashedIndex()).isEqualTo(batchIndex).isGreaterThan(leader.commitIndex);

        leader.commitIndex = batchIndex + 1;
        leader.executeUpTo(batchIndex + 2);
        assertThat(progress.getHashedIndex()).isEqualTo(batchIndex + 2);
    }

    @Test
    void savesASnapshotOnlyOnceItsEpochEndIsWitnessed() {
        leader.advanceTimeMs(500);
        leader.advanceTimeMs(LeaderFixture.EPOCH_LENGTH_MS);
        long endIndex = leader.getLastIndex();
        leader.verifyLog();
        leader.replica.getControlEntries().markWitnessed(endIndex - 1);
        assertThat(leader.savedIndexes).isEmpty();

        leader.replica.getControlEntries().markWitnessed(endIndex);
        assertThat(leader.savedIndexes).containsExactly(endIndex);
    }

    @Test
    void stopsWhenAnIndexOvertakesItsBoundOrMovesBack() {
        leader.advanceTimeMs(500);
        leader.executeUpTo(2);
        HashHistory history = leader.replica.getHasher().getHistory();

        assertThatIllegalStateException()
                .isThrownBy(() -> progress.markVerified(1, 2, 1, history))
                .withMessageContaining("commitIndex=1");
        assertThatIllegalStateException()
                .isThrownBy(() -> progress.markVerified(1, 3, 3, history))
                .withMessageContaining("hashedIndex=2");
        assertThatIllegalStateException().isThrownBy(() -> progress.markVerified(1, 0, 3, history));
        assertThatIllegalStateException().isThrownBy(() -> progress.markHashed(3));
        assertThatIllegalStateException().isThrownBy(() -> progress.markSubmitted(4));
    }
}
