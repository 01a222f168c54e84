package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.Registry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RevokedKeyGrowthTest {
    @Test
    void oneResponseHasAtMostOnePageOfRevokedKeys() {
        int keyCount = Registry.MAX_PAGE_LENGTH + 1;
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            registry.postKeyChanges(new KeyChanges(
                    keyCount, IntStream.rangeClosed(1, keyCount).boxed().toList()));

            assertThat(registry.getKeyChanges(0).revokedKeyIds().size())
                    .as("the revoked keys in one response")
                    .isLessThanOrEqualTo(Registry.MAX_PAGE_LENGTH);
            assertThat(registry.readAllKeyChanges().revokedKeyIds())
                    .hasSize(keyCount)
                    .doesNotHaveDuplicates();
        }
    }
}
