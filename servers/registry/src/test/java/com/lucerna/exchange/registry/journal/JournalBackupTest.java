package com.lucerna.exchange.registry.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JournalBackupTest {
    @Test
    void replicaCommitsWhileTheBackupWritesAndTheBackupGetsTheNewAttachment(@TempDir Path directory) {
        Path file = directory.resolve("registry.db");
        List<JournalEntry> copy = new ArrayList<>();
        try (var replica = new FileJournal(file, "exchange")) {
            appendEntry(replica, new byte[1 << 20], JournalEntry.NO_ATTACHMENT);
            appendEntry(replica, new byte[1 << 20], new byte[] {1});

            try (var source = new SqliteJournal(DatabaseFiles.openInStoredMode(file))) {
                source.copyEntries(page -> {
                    if (copy.isEmpty()) {
                        appendEntry(replica, new byte[1], new byte[] {2});
                    }
                    copy.addAll(page);
                });
            }

            assertThat(copy.getLast().computeHead()).isEqualTo(replica.getHead());
            assertThat(copy.getLast().attachment()).containsExactly(2);
        }
    }

    private static void appendEntry(Journal journal, byte[] value, byte[] attachment) {
        journal.appendEntries(List.of(JournalEntry.createEntry(
                journal.getHead(), List.of(new TableRow("rows", List.of(value))), attachment)));
    }
}
