package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.expectation.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HoleFillingTest {
    /** An archive refuses history reads while its index trails its log. */
    @Test
    @ExpectedFailure(bug = "r6-k47-index-rebuild-refuses-reads", message = "the indexed position during the fill")
    void indexStaysCurrentWhileAnOldHoleIsFilled(@TempDir Path directory) throws IOException {
        try (var history = new ArchivedHistory(directory, 3, 400)) {
            history.archiveEntries(0, 100);
            history.archiveEntries(200, history.getEntryCount());
            assertThat(history.readPage(0, HistoryQuery.TRADES).gaps()).hasSize(1);

            history.insertEntries(100, 200);

            for (int cycle = 0; cycle < 100; cycle++) {
                history.indexer.doWork();
                assertThat(history.indexer.getIndexedState().position())
                        .as("the indexed position during the fill")
                        .isEqualTo(history.getEntryCount());
            }
            assertThat(history.readPage(0, HistoryQuery.TRADES).gaps()).isEmpty();
        }
    }

    /** A handoff to new rules needs a restart of the archive, which then replays from its last snapshot. */
    @Test
    @ExpectedFailure(bug = "r6-k47-index-rebuild-refuses-reads", message = "the indexed position after the restart")
    void completeIndexIsCurrentAfterARestart(@TempDir Path directory) throws IOException {
        try (var history = new ArchivedHistory(directory, 3, 400)) {
            history.archiveEntries(0, history.getEntryCount());
            history.indexer.onClose();

            history.indexer = history.createIndexer();
            history.indexer.requestPosition(history.getEntryCount());
            history.indexer.doWork();

            assertThat(history.indexer.getIndexedState().position())
                    .as("the indexed position after the restart")
                    .isEqualTo(history.getEntryCount());
        }
    }
}
