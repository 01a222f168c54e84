package com.lucerna.exchange.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.RegistryJson;
import org.junit.jupiter.api.Test;

class AcceptedLossTest {
    @Test
    void everyEntryOfALargeAcceptanceFitsARequest() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            registry.acceptLoss(new CreditedDeposits(1_000_000, 1_000_007));

            assertThat(registry.getStatus().lastDepositNumber()).isEqualTo(1_000_000);
            assertThat(registry.getStatus().depositedTotal()).isEqualTo(1_000_007);
            for (long count = 0; count < registry.getEntryCount(); count++) {
                assertThat(RegistryJson.MAPPER.writeValueAsBytes(registry.getJournalPage(count, count + 1)).length)
                        .isLessThan(RequestHandler.MAX_BODY_BYTES / 2);
            }
        }
    }
}
