package com.lucerna.exchange.archive.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexStoreTest {
    private static final RowKey KEY = new RowKey(Table.TRADES, RowKey.PUBLIC, 1, 1, 0);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesAnAlarmFromAFailedReadUntilTheRebuild(boolean isScan) throws IOException {
        try (IndexStore store = openStore()) {
            store.writeRows(new RowBatch(List.of(new Row(KEY, 1))));
            store.flushRows();
        }
        damageTable(directory.resolve("index/rows"));

        try (IndexStore store = openStore()) {
            assertThat(store.findAlarm()).isEmpty();
            try (IndexView view = store.openView()) {
                assertThatThrownBy(() -> (isScan ? view.findNearestRow(KEY, false) : view.findRow(KEY)).orElseThrow())
                        .hasMessageContaining("the history index failed");
            }
            assertThat(store.findAlarm().orElseThrow()).contains("checksum", "directory=" + directory.resolve("index"));

            store.resetRows();

            assertThat(store.findAlarm()).isEmpty();
        }
    }

    /** An empty index is rebuilt from the oldest snapshot. */
    @ParameterizedTest
    @CsvSource({"intact, 0", "damaged table, 0", "no manifest, 0", "intact, 1", "damaged table, 1"})
    void startsARebuildOnlyFromAnIntactCheckpoint(String condition, int interruptedStartCount) throws IOException {
        try (IndexStore store = openStore()) {
            store.writeRows(new RowBatch(List.of(new Row(KEY, 1))));
            store.saveCheckpoint(7);
        }
        Path checkpoint = directory.resolve("checkpoints/rules-2-7");
        switch (condition) {
            case "damaged table" -> damageTable(checkpoint);
            case "no manifest" -> Files.delete(checkpoint.resolve("CURRENT"));
            default -> {}
        }
        IoUtil.delete(directory.resolve("index").toFile(), false);

        for (int count = 0; count < interruptedStartCount; count++) {
            openStore(3).close();
        }
        try (IndexStore store = openStore(3)) {
            store.verifyBase();

            try (IndexView view = store.openView()) {
                assertThat(view.findRow(KEY).isPresent()).isEqualTo(condition.equals("intact"));
            }
            assertThat(store.findAlarm()).isEmpty();
        }
        assertThat(checkpoint).isNotEmptyDirectory();
    }

    private static void damageTable(Path databaseDirectory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(databaseDirectory, "*.sst");
                FileChannel file = FileChannel.open(files.iterator().next(), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {-1, -1, -1, -1}), 8);
        }
    }

    private IndexStore openStore() throws IOException {
        return openStore(2);
    }

    private IndexStore openStore(int rulesVersion) throws IOException {
        return new IndexStore(
                directory.resolve("index"), new IndexCheckpoints(directory.resolve("checkpoints"), rulesVersion), 0);
    }
}
