package com.lucerna.exchange.archive.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.archive.ArchiveDirectory;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged state file has the value that makes the archive check the most. */
@ParameterizedClass
@ValueSource(strings = {"", "12x4", "\u00ff\u00fe"})
record DamagedStateFileTest(String content) {
    @Test
    void owesTheWholeHistory(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("expired-before"), content, ISO_8859_1);

        assertThat(new ExpiredPrefix(directory, () -> 0).getOwedStart(new LogRange(2, 5_000, 200, 6_000)))
                .isEqualTo(2);
    }

    @Test
    void comparesTheLogWithTheRegistry(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("history-id"), content, ISO_8859_1);

        assertThat(new CheckpointHistoryCheck(new ArchivedLog(directory), null, () -> 0).isReplaced())
                .isTrue();
    }

    @Test
    void repairsItsMarkerAndThenRefusesAnotherExchange(@TempDir Path root) throws IOException {
        Files.writeString(root.resolve("archive.toml"), content, ISO_8859_1);
        var directory = new ArchiveDirectory(root);

        directory.checkExchange("first");
        directory.initializeDirectory("first");

        assertThatThrownBy(() -> directory.initializeDirectory("second")).hasMessageContaining("first");
    }

    @Test
    void indexesFromTheFirstPosition(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("truncated-from"), content, ISO_8859_1);

        assertThat(new ArchivedLog(directory).findTruncatedPosition()).hasValue(1);
    }
}
