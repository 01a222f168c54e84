package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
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
import picocli.CommandLine;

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

    @Test
    void commandFailsIfTheSidesShareNoPosition(@TempDir Path directory) throws IOException {
        var exchange = new RecordedExchange(directory.resolve("earlier"));
        exchange.writeOperator(0, 3);
        DataLocation later = new RecordedExchange(directory.resolve("later")).writeOperator(5, 8);
        Path laterDirectory = exchange.deployment.getDataDirectory("operator-1-1");
        Files.createDirectories(laterDirectory);
        for (Path file : Directories.listChildren(later.logDirectory())) {
            if (!file.getFileName().toString().startsWith("owner")) {
                Files.copy(file, laterDirectory.resolve(file.getFileName()));
            }
        }

        assertThat(runDiff(exchange.deployment, "operator-1-1", "operator-1-1")).isZero();
        assertThatThrownBy(() -> runDiff(exchange.deployment, "operator-1-0", "operator-1-1"))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("nothing was compared");
    }

    private static int runDiff(Deployment deployment, String left, String right) {
        return CommandLine.populateCommand(new DiffCommand(), left, right)
                .runCommand(deployment, new PrintWriter(Writer.nullWriter()));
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
