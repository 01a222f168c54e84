package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputReleaserTest {
    @AutoClose
    private final LeaderFixture leader = new LeaderFixture();

    @BeforeEach
    void executeBatches() {
        while (leader.getLastIndex() < 3) {
            leader.advanceTimeMs(500);
        }
        leader.commitIndex = 3;
        leader.runDutyCycle();
    }

    @Test
    void releasesOnlyVerifiedEntries() {
        assertThat(publishVerifiedIndexes()).containsExactly(1L);

        leader.claimHash(1, 2, leader.getHash(2));
        assertThat(publishVerifiedIndexes()).containsExactly(2L);
    }

    @Test
    void discardsTheEntriesOfAnAbandonedState() {
        leader.abandonState();
        leader.runDutyCycle();

        assertThat(publishVerifiedIndexes()).containsExactly(1L);
        assertThat(leader.pipeline.getPublishedCount()).isEqualTo(leader.pipeline.getSubmittedCount());
    }

    private List<Long> publishVerifiedIndexes() {
        List<Long> indexes = new ArrayList<>();
        for (Slot slot; (slot = leader.pipeline.peekUnpublished()) != null; leader.pipeline.markPublished()) {
            if (slot.isVerified) {
                indexes.add(slot.index);
            }
        }
        return indexes;
    }
}
