package com.lucerna.exchange.operator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.replication.state.OutputChain;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputVerifierTest {
    @AutoClose
    private final LeaderFixture leader = new LeaderFixture();

    private final ExecutionProgress progress = leader.replica.getProgress();
    private final byte[] wrongHash = new byte[OutputChain.HASH_BYTES];

    @BeforeEach
    void appendBatches() {
        while (leader.getLastIndex() < 4) {
            leader.advanceTimeMs(500);
        }
    }

    @Test
    void verifiesUpToTheLowerOfTheCommitAndTheMajoritysHash() {
        leader.executeUpTo(4);
        leader.claimHash(1, 3, leader.getHash(3));
        assertThat(progress.getVerifiedIndex()).isEqualTo(1);

        leader.commitIndex = 2;
        leader.runDutyCycle();
        assertThat(progress.getVerifiedIndex()).isEqualTo(2);

        leader.commitIndex = 4;
        leader.runDutyCycle();
        assertThat(progress.getVerifiedIndex()).isEqualTo(3);
    }

    @Test
    void takesAFollowersHashAsAReceiptForOneTermOnly() {
        leader.claimHash(1, 3, wrongHash);
        assertThat(progress.getHashedIndex()).isEqualTo(3);

        leader.term++;
        assertThat(leader.verifier.getExecutableIndex()).isEqualTo(leader.commitIndex);
    }

    @Test
    void outvotesOneDivergentFollower() {
        leader.commitIndex = 4;
        leader.claimHash(1, 4, wrongHash);
        assertThat(progress.getVerifiedIndex()).isEqualTo(1);

        leader.claimHash(2, 4, leader.getHash(4));
        assertThat(progress.getVerifiedIndex()).isEqualTo(4);
        assertThat(leader.verifier.listDisagreeingOperators()).containsExactly(1);
        assertThat(leader.replica.getHasher().getDivergence()).isNull();
    }

    @Test
    void reportsItsOwnDivergenceWhenBothFollowersDisagree() {
        leader.commitIndex = 4;
        leader.claimHash(1, 4, wrongHash);
        leader.claimHash(2, 4, wrongHash);

        assertThat(leader.replica.getHasher().getDivergence().isOutvoted()).isTrue();
        assertThat(progress.getVerifiedIndex()).isEqualTo(1);
    }
}
