package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.status.ClusterReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class InitCommandTest {
    private static final String SITES = "--site a=127.0.0.1 --site b=127.0.0.2 --site c=127.0.0.3";
    private static final String OPERATORS = " --operators 127.0.0.3,127.0.0.2,127.0.0.1";
    private static final String GATEWAYS = " --gateways 127.0.0.1,127.0.0.3,127.0.0.2";

    @TempDir
    private Path directory;

    private void runCommand(Runnable command, String arguments) {
        CommandLine.populateCommand(command, (arguments + " --dir " + directory).split(" ", -1))
                .run();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                SITES + GATEWAYS + " --operators 127.0.0.1,127.0.0.2,127.0.0.2|site=b would leave 1 of 3 operators",
                SITES + GATEWAYS + OPERATORS + ",127.0.0.3|site=c would leave 2 of 4 operators",
                SITES + OPERATORS + "|site=a would leave 0 of 3 gateways",
                SITES + OPERATORS + GATEWAYS + " --archives 127.0.0.2|site=b would leave 0 of 1 archives",
                SITES + OPERATORS + GATEWAYS + ",127.0.0.4|host=127.0.0.4 of the gateways has no site",
                SITES + OPERATORS + GATEWAYS + "|site=a would leave 0 of 1 registry replicas",
                SITES + ",127.0.0.1|host=127.0.0.1 is assigned to a site twice",
                "--site east|is not NAME=HOST",
                "--site east=|does not match"
            })
    void refusesLayoutWithoutWritingFiles(String arguments, String expectedMessage) {
        assertThatThrownBy(() -> runCommand(new InitCommand(), arguments))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void placesArchivesInTwoSitesAndGroupsStatusBySite() throws IOException {
        Files.writeString(directory.resolve("settings.toml"), "[log]\npreallocated_bytes = 0\n");
        runCommand(
                new InitCommand(),
                SITES + OPERATORS + GATEWAYS + " --registry 127.0.0.1,127.0.0.3,127.0.0.2 --base-port 0");
        assertThatThrownBy(() -> runCommand(new ClusterCommand.SetSites(), "--site a=127.0.0.2"))
                .hasMessageContaining("site=a would leave 1 of 3 operators");
        runCommand(new ClusterCommand.SetSites(), "--site d=127.0.0.2");

        var output = new ByteArrayOutputStream();
        ClusterReport.collect(new LocalCluster(Deployment.load(directory), true), StatusClient.POLL_TIMEOUT)
                .print(new PrintStream(output, true, StandardCharsets.UTF_8));
        assertThat(output.toString(StandardCharsets.UTF_8))
                .containsSubsequence(
                        "Site a:",
                        "operator-1-2",
                        "archive-0",
                        "Site c:",
                        "operator-1-0",
                        "archive-1",
                        "Site d:",
                        "operator-1-1");
    }

    @ParameterizedTest(name = "host={0} localCpuCount={1}")
    @CsvSource({"127.0.0.1, 15, 1", "127.0.0.1, 16, 3", "localhost, 2, 1", "gateway.example, 2, 3"})
    void choosesShardCountForTwoGateways(String host, int localCpuCount, int expectedCount) {
        assertThat(InitCommand.chooseShardCount(List.of(host, host), localCpuCount))
                .isEqualTo(expectedCount);
    }
}
