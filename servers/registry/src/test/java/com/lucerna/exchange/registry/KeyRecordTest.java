package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.settlement.KeyChanges;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRecordTest {
    /** {@code declare-lost} can notice only the loss of a change that the record shows. */
    @Test
    @ExpectedFailure(bug = "r6-record3-06-declared-loss-reissues-secret", message = "the record after the issue")
    void showsTheIssueOfAKeyBelowTheHighestId() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            registry.postKeyChanges(new KeyChanges(1_011, List.of()));
            KeyChanges earlierRecord = registry.readAllKeyChanges();

            registry.postKeyChanges(new KeyChanges(500, List.of()));

            assertThat(registry.readAllKeyChanges())
                    .as("the record after the issue")
                    .isNotEqualTo(earlierRecord);
        }
    }
}
