package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.operator.service.OutputMark;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupWriterTest {
    @TempDir
    Path directory;

    private RecordedExchange exchange;
    private CrashingFileSystem fileSystem;

    @BeforeEach
    void createExchange() throws IOException {
        exchange = new RecordedExchange(directory);
        fileSystem = new CrashingFileSystem(directory.resolve("trash"));
    }

    @Test
    void survivesAKillOrAPowerLossAtEveryStep() throws IOException {
        DataLocation source = exchange.writeOperator(1, 5, 3);
        boolean isComplete = false;
        for (int stepCount = 0; !isComplete; stepCount++) {
            for (boolean isPowerLost : List.of(false, true)) {
                Path backup = directory.resolve("backup-" + stepCount + "-" + isPowerLost);
                isComplete = fileSystem.runProcess(stepCount, () -> writeBackup(source, backup));
                if (isPowerLost) {
                    fileSystem.losePower();
                }
                if (!isComplete && !Files.exists(backup)) {
                    writeBackup(source, backup);
                    fileSystem.losePower();
                }
                assertThat(RecordedExchange.listPositions(loadBackup(backup, 3)))
                        .containsExactly(2L, 3L, 4L, 5L);
            }
        }
    }

    @Test
    void startsAgainIfACheckpointDeletesTheSnapshot() {
        DataLocation source = exchange.writeOperator(1, 5, 2, 3);
        Path chunks = source.snapshotDirectory().resolve("epoch-0000000002.chunks");
        fileSystem.openListener = file -> {
            if (file.equals(chunks)) {
                Directories.deleteTree(chunks.resolveSibling("epoch-0000000002.manifest"));
                Directories.deleteTree(chunks);
            }
        };
        writeBackup(source, directory.resolve("backup"));
        assertThat(RecordedExchange.listPositions(loadBackup(directory.resolve("backup"), 3)))
                .endsWith(5L);
    }

    @Test
    void startsAgainIfASegmentIsReusedDuringTheScan() {
        DataLocation source = exchange.writeOperator(1, 600, 1, 500);
        List<Path> segments = Directories.listChildren(source.logDirectory()).stream()
                .filter(file -> file.getFileName().toString().startsWith("segment-"))
                .toList();
        fileSystem.openListener = file -> {
            if (file.equals(segments.getLast()) && Files.exists(segments.getFirst())) {
                overwriteSecondBlock(segments.getFirst());
                Directories.deleteTree(segments.getFirst());
            }
        };
        writeBackup(source, directory.resolve("backup"));
        assertThat(RecordedExchange.listPositions(loadBackup(directory.resolve("backup"), 500)))
                .endsWith(600L);
    }

    @ParameterizedTest
    @CsvSource({"5, true", "6, false"})
    void keepsTheHashOfTheReleasedOutputsIfTheLogHasItsEntry(long index, boolean isKept) {
        DataLocation source = exchange.writeOperator(1, 5, 3);
        var mark = new OutputMark(
                /* term= */ 1, index, /* position= */ index, /* timeMs= */ 1000 * index, /* hashPrefix= */ 7);
        source.saveOutputMark(mark);
        writeBackup(source, directory.resolve("backup"));
        assertThat(loadBackup(directory.resolve("backup"), 3).loadOutputMark())
                .isEqualTo(isKept ? mark : OutputMark.NONE);
    }

    @Test
    void failsAndRecordsTheDamageOfItsSource() {
        DataLocation source = exchange.writeOperator(0, 600, 1);
        overwriteSecondBlock(Directories.listChildren(source.logDirectory()).stream()
                .filter(file -> file.getFileName().toString().startsWith("segment-"))
                .findFirst()
                .orElseThrow());
        Path backup = directory.resolve("backup");

        assertThatThrownBy(() -> writeBackup(source, backup)).hasMessageContaining("lacks later entries");

        DataLocation location = DataLocation.resolveSource(exchange.deployment, backup.toString());
        try (var history = new RecordedHistory(exchange.deployment, location, null)) {
            assertThat(history.findDamage().orElseThrow()).contains("the source of this backup was damaged");
        }
    }

    private static void overwriteSecondBlock(Path segment) {
        try {
            byte[] content = Files.readAllBytes(segment);
            Arrays.fill(content, 4096, content.length, (byte) 1);
            Files.write(segment, content, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeBackup(DataLocation source, Path backup) {
        var observedSource = new DataLocation(
                source.name(),
                source.generation(),
                fileSystem.wrapPath(source.logDirectory()),
                fileSystem.wrapPath(source.snapshotDirectory()));
        new BackupWriter(exchange.deployment, observedSource, null, new PrintWriter(Writer.nullWriter()))
                .writeBackup(fileSystem.wrapPath(backup));
    }

    private DataLocation loadBackup(Path backup, long expectedEpoch) {
        DataLocation location = DataLocation.resolveSource(exchange.deployment, backup.toString());
        try (var history = new RecordedHistory(exchange.deployment, location, null)) {
            StoredSnapshot snapshot = history.findStartSnapshot().orElseThrow();
            assertThat(snapshot.getEpoch()).isEqualTo(expectedEpoch);
            assertThat(location.snapshotDirectory().resolve(snapshot.baseName() + ".chunks"))
                    .isNotEmptyFile();
        }
        return location;
    }
}
