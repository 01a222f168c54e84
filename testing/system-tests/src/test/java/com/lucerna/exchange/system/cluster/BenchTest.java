package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.cli.LucernaCommand;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code lucerna bench} and {@code lucerna demo} with real servers and worker processes. */
final class BenchTest {
    @TempDir
    private Path directory;

    private final StringWriter output = new StringWriter();

    @Test
    void runsSmokeWorkloadOnTwoWorkersAndChecksEveryPromise() {
        Path reportFile = directory.resolve("report.json");
        runCommand(
                "bench",
                "../../bench/workloads/smoke.toml",
                "--workers=2",
                "--set=flow.web_orders_per_s=200",
                "--election-timeout-ms=500",
                "--report=" + reportFile,
                "--work-dir=" + directory.resolve("runs"));

        JsonNode report = JsonMapper.shared().readTree(reportFile);
        assertThat(report.get("violations")).as("%s", output).isEmpty();
        assertThat(report.get("unchecked")).isEmpty();
        assertThat(report.get("skipped")).isEmpty();
        assertThat(report.get("session_count").asInt()).isEqualTo(66);
        assertThat(report.get("unanswered_count").asInt()).isZero();
        assertThat(report.get("web_acked_per_s").asDouble()).isPositive();
        assertThat(report.get("fill_count").asInt()).isPositive();
        assertThat(report.get("busiest_operator_cpu_us").asDouble())
                .isStrictlyBetween(0.0, report.get("operators_cpu_us").asDouble());
        assertThat(report.get("whole_run").get("liquidated_accounts").asInt()).isPositive();
        assertThat(report.get("whole_run").get("orders_mass_cancelled").asInt()).isPositive();
    }

    @Test
    void timesEachCallThroughEachInterface() {
        runCommand("bench", "calls", "--orders=2500", "--accounts=3", "--duration-ms=0");

        assertThat(output.toString())
                .containsPattern("SDK +book snapshot +1 ")
                .containsPattern("(?s)SDK +order +1 .*REST +order +1 .*CLI +order +1 ")
                .containsPattern("REST +open orders +1 ")
                .containsPattern("CLI +claim +1 ")
                .containsPattern("(?s)SDK +mass quote +1 .*REST +orderAmendment +1 ")
                .doesNotContain("status=");
    }

    @Test
    void tradesInDemoAndRemovesItsFiles() {
        runCommand("demo", "--duration=4", "--rate=300", "--work-dir=" + directory);

        assertThat(output.toString()).contains("LUCERNA_KEY=").containsPattern("acknowledged +[1-9]");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void endsTheDemoWithAnErrorMessageAfterItsSecretIsRetired() {
        var writer = new PrintWriter(output, true);
        var demo = CompletableFuture.supplyAsync(
                () -> LucernaCommand.createCommandLine()
                        .setOut(writer)
                        .setErr(writer)
                        .execute("demo", "--duration=90", "--rate=300", "--work-dir=" + directory),
                Thread.ofPlatform()::start);
        Waits.waitUntil(
                "the demo trades", TestExchange.TIMEOUT, () -> output.toString().contains("acknowledged"));
        Path deploymentDirectory = Path.of(Pattern.compile("LUCERNA_DIR=(\\S+)")
                .matcher(output.toString())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));

        CommandRun.runCommand(deploymentDirectory, "admin", "master-secret", "rotate")
                .expectSuccess();
        CommandRun.runCommand(deploymentDirectory, "admin", "master-secret", "retire")
                .expectSuccess();

        assertThat(demo.join()).isEqualTo(1);
        assertThat(output.toString()).contains("error: ").doesNotContain("Exception");
    }

    private void runCommand(String... arguments) {
        var writer = new PrintWriter(output, true);
        assertThat(LucernaCommand.createCommandLine()
                        .setOut(writer)
                        .setErr(writer)
                        .execute(arguments))
                .as("%s", output)
                .isZero();
    }
}
