package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.archive.history.GatewayFillImport;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayFillImportTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void completesTheFillsOfALateStartAndOfHolesFromSeveralFiles(long seed) throws IOException {
        Path gatewayFile = Files.createDirectory(directory.resolve("gateway")).resolve("fill-history");
        try (var history = new ArchivedHistory(directory, seed, 400)) {
            for (int position = 200; position < 300; position += 20) {
                history.archiveEntries(position, position + 10);
            }
            history.archiveEntries(300, history.getEntryCount());
            var fillImport = new GatewayFillImport(directory, List.of(directory.resolve("gateway")), history.store);
            List<HistoryPage.Gap> gaps = history.readPage(0, HistoryQuery.FILLS).gaps();

            writeFills(history, directory.resolve("fill-history-stopped-early"), 199);
            fillImport.importFiles();
            assertThat(history.readPage(0, HistoryQuery.FILLS).gaps())
                    .hasSize(6)
                    .isEqualTo(gaps);

            Path damagedFile = Files.writeString(directory.resolve("fill-history-damaged"), "x");
            writeFills(history, gatewayFile, 350);
            assertThatThrownBy(fillImport::importFiles).hasMessageContaining(damagedFile.toString());
            checkAllFills(history);

            Files.delete(damagedFile);
            Files.delete(gatewayFile);
            history.store.resetRows();
            history.restartIndexer();
            fillImport.importFiles();
            checkAllFills(history);
        }
    }

    private static void checkAllFills(ArchivedHistory history) {
        long firstTimeMs = history.getTimeMs(history.fillsByPosition.firstKey().intValue());
        assertThat(history.readPage(0, HistoryQuery.FILLS).gaps()).containsExactly(new HistoryPage.Gap(0, firstTimeMs));
        for (int accountId : history.listAccountIds()) {
            List<AccountEvent.Fill> fills = history.readBothWays(accountId, HistoryQuery.FILLS);
            assertThat(fills)
                    .isEqualTo(history.getEvents(accountId).stream()
                            .filter(AccountEvent.Fill.class::isInstance)
                            .toList());
            for (AccountEvent.Fill fill : fills) {
                assertThat(history.readRows(accountId, HistoryQuery.FILLS.withPeriod(fill.timeMs(), fill.timeMs())))
                        .contains(fill);
            }
        }
    }

    static void writeFills(ArchivedHistory history, Path file, long lastPosition) throws IOException {
        List<byte[]> events = history.fillsByPosition.headMap(lastPosition, true).values().stream()
                .flatMap(List::stream)
                .toList();
        var checksum = new CRC32C();
        try (var output = new DataOutputStream(new CheckedOutputStream(Files.newOutputStream(file), checksum))) {
            output.writeInt(1);
            output.writeLong(lastPosition);
            output.writeInt(events.size());
            for (byte[] event : events) {
                output.write(event);
            }
            output.writeLong(checksum.getValue());
        }
    }
}
