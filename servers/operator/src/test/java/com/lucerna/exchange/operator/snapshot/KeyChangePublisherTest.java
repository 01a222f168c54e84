package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.snapshot.registry.KeyChangePublisher;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.KeyChanges;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyChangePublisherTest {
    @Test
    void keepsChangesUntilTheRegistryHasThemAndRecordsEachOnce() {
        var journal = new MemoryJournal(SnapshotCluster.GENESIS.exchangeId());
        try (var registry = new SqliteRegistry(journal, SnapshotCluster.GENESIS)) {
            var publisher = new KeyChangePublisher(registry);
            publisher.onKeyChanged(50_000, false);
            publisher.onKeyChanged(9, false);
            publisher.onKeyChanged(9, true);
            assertThat(publisher.publishChanges()).isFalse();

            registry.catchUp();
            publisher.onKeyChanged(4, true);
            assertThat(publisher.publishChanges()).isTrue();
            long entryCount = journal.getHead().entryCount();
            publisher.onKeyChanged(9, true);
            assertThat(publisher.publishChanges()).isTrue();

            assertThat(registry.readAllKeyChanges()).isEqualTo(new KeyChanges(50_000, List.of(4, 9)));
            assertThat(journal.getHead().entryCount()).isEqualTo(entryCount);

            publisher.onKeyChanged(Limits.FIRST_ENGINE_ID, false);
            publisher.onKeyChanged(50_001, false);
            assertThat(publisher.publishChanges()).isTrue();
            assertThat(registry.readAllKeyChanges())
                    .isEqualTo(new KeyChanges(50_001, List.of(4, 9), Limits.FIRST_ENGINE_ID));
        }
    }
}
