package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RegistryJson;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JournalGrowthTest {
    @Test
    @ExpectedFailure(bug = "r6-k46-journal-is-never-truncated", message = "the journal's bytes")
    void journalDoesNotGrowWithChangesThatReplaceOneRow() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            long earlierBytes = recordKeysAndCountBytes(registry, 1, 200);

            assertThat(recordKeysAndCountBytes(registry, 201, 1_000))
                    .as("the journal's bytes")
                    .isLessThan(2 * earlierBytes);
        }
    }

    private static long recordKeysAndCountBytes(SqliteRegistry registry, int firstKeyId, int lastKeyId) {
        IntStream.rangeClosed(firstKeyId, lastKeyId)
                .forEach(keyId -> registry.postKeyChanges(new KeyChanges(keyId, List.of())));
        return LongStream.range(0, registry.getEntryCount())
                .map(count -> RegistryJson.MAPPER.writeValueAsBytes(registry.getJournalPage(count, count + 1)).length)
                .sum();
    }
}
