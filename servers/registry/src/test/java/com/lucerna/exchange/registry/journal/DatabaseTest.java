package com.lucerna.exchange.registry.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
    @Test
    void syncsEveryCommit(@TempDir Path directory) {
        try (var database = Database.openFile(directory.resolve("registry.db"))) {
            assertThat(database.queryLong("PRAGMA synchronous")).as("2 is FULL").isEqualTo(2);
        }
    }
}
