package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiffDamageTest {
    private final DifferenceFinder finder = new DifferenceFinder(new PrintWriter(Writer.nullWriter()));

    @Test
    void failsIfTheSidesShareNoPosition(@TempDir Path directory) throws IOException {
        RecordedExchange exchange = new RecordedExchange(directory.resolve("earlier"));
        DataLocation earlier = exchange.writeOperator(0, 3);
        DataLocation later = new RecordedExchange(directory.resolve("later")).writeOperator(5, 8);

        assertThat(DiffCommand.compareLocations(finder, earlier, later)).isFalse();
        assertThatThrownBy(finder::checkOverlap).hasMessageContaining("nothing was compared");
        assertThat(DiffCommand.compareLocations(finder, earlier, earlier)).isFalse();
        finder.checkOverlap();
    }

    @ParameterizedTest(name = "fileNamePattern={0}")
    @CsvSource({"segment-.*, 1030", ".*manifest, 20", ".*chunks, 20"})
    void failsIfEitherSideIsDamaged(String fileNamePattern, int fileOffset, @TempDir Path directory)
            throws IOException {
        DataLocation intact = new RecordedExchange(directory.resolve("intact")).writeOperator(0, 400, 380);
        DataLocation damaged = new RecordedExchange(directory.resolve("damaged")).writeOperator(0, 400, 380);
        assertThat(DiffCommand.compareLocations(finder, intact, damaged)).isFalse();
        Path file = Directories.listChildren(
                        fileNamePattern.startsWith("segment") ? damaged.logDirectory() : damaged.snapshotDirectory())
                .stream()
                .filter(child -> child.getFileName().toString().matches(fileNamePattern))
                .sorted()
                .findFirst()
                .orElseThrow();
        byte[] content = Files.readAllBytes(file);
        content[fileOffset] ^= 1;
        Files.write(file, content);

        assertThatThrownBy(() -> DiffCommand.compareLocations(finder, intact, damaged))
                .isInstanceOf(UserInputException.class);
        assertThatThrownBy(() -> DiffCommand.compareLocations(finder, damaged, intact))
                .isInstanceOf(UserInputException.class);
    }
}
