package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.status.Alarm;
import com.lucerna.exchange.launcher.status.ClusterReport;
import com.lucerna.exchange.launcher.status.ExchangeStatus;
import com.lucerna.exchange.launcher.status.TradingStatus;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The health and the alarms of servers whose engine does not finish an entry. */
final class StalledEngineTest extends RunbookFixture {
    @Test
    void operatorsAndArchivesFailTheirHealthCheckAndNameThePosition() throws IOException {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        List<Node> archives = Node.listArchives(exchange.getDeployment());
        Path operatorBuild = useBlockingBuild("operator-build", cluster.listOperators());
        Path archiveBuild = useBlockingBuild("archive-build", archives);
        exchange.start();
        long position = 30
                + readReport().statuses().values().stream()
                        .mapToLong(status -> status.path("verifiedPosition").asLong(0))
                        .max()
                        .orElseThrow();
        Path operatorBlock = Files.createFile(operatorBuild.resolve(String.valueOf(position)));
        Path archiveBlock = Files.createFile(archiveBuild.resolve(String.valueOf(position)));

        TradingStatus trading = waitForStall(cluster.listOperators(), position).trading();
        assertThat(trading.state()).isEqualTo(TradingStatus.State.STOPPED);
        assertThat(trading.reason()).contains("engine is stalled", "position=" + position);

        Files.delete(operatorBlock);
        waitForHealthStatus(cluster.listOperators(), 200);
        waitForStall(archives, position);

        Files.delete(archiveBlock);
        waitForHealthStatus(archives, 200);
        Waits.waitUntil(
                "the status command succeeds",
                TestExchange.TIMEOUT,
                () -> runStatusCommand().exitCode() == 0);
    }

    private Path useBlockingBuild(String directoryName, List<Node> nodes) throws IOException {
        Path buildDirectory = directory.resolve(directoryName);
        JavaLauncher launcher = BlockingBuild.createLauncher(buildDirectory);
        nodes.forEach(node -> cluster.setLauncher(node, launcher));
        return buildDirectory;
    }

    private ExchangeStatus waitForStall(List<Node> nodes, long position) {
        Waits.waitUntil(
                "the engines are stalled",
                TestExchange.TIMEOUT,
                () -> nodes.stream().map(readReport()::describeState).allMatch("STALLED"::equals));
        waitForHealthStatus(nodes, 503);
        runStatusCommand().expectFailure();
        ExchangeStatus status = ExchangeStatus.fromReports(readReport(), List.of(), null);
        assertThat(status.alarms())
                .extracting(Alarm::message)
                .noneMatch(message -> message.contains("declare-lost"))
                .filteredOn(message -> message.contains("has not finished position=" + position + "."))
                .hasSameSizeAs(nodes);
        return status;
    }

    private ClusterReport readReport() {
        return ClusterReport.collect(cluster, StatusClient.COMMAND_TIMEOUT);
    }

    private CommandRun runStatusCommand() {
        return CommandRun.runCommand(exchange.getDeployment().directory(), "cluster", "status");
    }

    private void waitForHealthStatus(List<Node> nodes, int expectedStatus) {
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (Node node : nodes) {
                InetSocketAddress address = node.getStatusAddress(exchange.getDeployment());
                HttpRequest request = HttpRequest.newBuilder(
                                URI.create("http://" + address.getHostString() + ":" + address.getPort() + "/health"))
                        .build();
                Waits.waitUntil(
                        node.getName() + " answers with status=" + expectedStatus,
                        TestExchange.TIMEOUT,
                        () -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                                        .join()
                                        .statusCode()
                                == expectedStatus);
            }
        }
    }
}
