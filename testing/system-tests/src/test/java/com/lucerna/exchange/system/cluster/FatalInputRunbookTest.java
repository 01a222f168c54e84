package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rejects a request on which every engine fails, with the faulty build still running afterwards. */
final class FatalInputRunbookTest extends RunbookFixture {
    private static final String HEADING = "An input that stops every engine";

    @Test
    void tradingResumesAfterALoopAndAfterAnException() throws Exception {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        Path buildDirectory = directory.resolve("build");
        JavaLauncher build = BlockingBuild.createFatalLauncher(buildDirectory);
        cluster.listOperators().forEach(node -> cluster.setLauncher(node, build));
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            long orderId = trader.placeOrder(createOrder(Side.BUY)).orderId();
            assertThat(runCommand(build, 1)).contains("nothing is rejected");

            String sender = " keyId=" + trader.getAccount().accountId() + "\n";
            CompletableFuture<CommandResult> looping = submitFatalRequest(trader);
            Path hiddenLog = hideLog(1);
            Path otherHiddenLog = hideLog(2);
            assertThat(runCommand(build, 1))
                    .contains("stalled", "SetDeadManSwitch", sender, "A majority has not signed")
                    .doesNotContain("has rejected");
            Files.createFile(buildDirectory.resolve("throw"));
            restoreLog(1, hiddenLog);
            restoreLog(2, otherHiddenLog);
            assertThat(runCommand(build, 0)).contains("planted bug", sender, "Start the operators");
            cluster.listOperators().forEach(cluster::killNode);
            cluster.start();
            assertThat(looping.get(1, TimeUnit.MINUTES).code()).isEqualTo(ResultCode.EXPIRED);

            CompletableFuture<CommandResult> throwing = submitFatalRequest(trader);
            new DocumentedCommands(
                            "runbooks.md", directory, exchange.getDeployment().directory(), build)
                    .runBlock(HEADING, 0);
            cluster.start();
            assertThat(throwing.get(1, TimeUnit.MINUTES).code()).isEqualTo(ResultCode.EXPIRED);
            assertThat(trader.cancelOrder(orderId).code()).isEqualTo(ResultCode.OK);
        }
        long epoch = registry.getStatus().latestEpoch() + 2;
        waitForCheckpoint(epoch + 1);
        assertThat(CommandRun.runCommand(exchange.getDeployment().directory(), "replay", "archive-0", "--from-epoch", 0)
                        .expectSuccess())
                .contains("epoch=" + epoch + " ");
    }

    @Test
    void releasedBatchIsNotRejected() throws Exception {
        exchange.close();
        exchange = new TestExchange(directory.resolve("long-epochs"), TimeUnit.DAYS.toMillis(1));
        cluster = exchange.getCluster();
        Path buildDirectory = directory.resolve("build");
        JavaLauncher build = BlockingBuild.createFatalLauncher(buildDirectory);
        Files.createFile(buildDirectory.resolve("throw"));
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            trader.call(session -> session.submit(createFatalRequest()).getFirst());
            assertThat(runCommand(build, 1)).contains("gateway-", "has released results");
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);
        }
        Node.listGateways(exchange.getDeployment()).forEach(cluster::killNode);
        assertThat(runCommand(build, 1)).contains("does not report which results");
        assertThat(runCommand(build, 1, "--accept-loss")).contains("operator-1-0 has released results");
    }

    @Test
    void certificateOfABatchThatWasExecutedChangesNothing() throws Exception {
        exchange.close();
        exchange = new TestExchange(directory.resolve("long-epochs"), TimeUnit.DAYS.toMillis(1));
        cluster = exchange.getCluster();
        JavaLauncher build = BlockingBuild.createFatalLauncher(directory.resolve("build"));
        JavaLauncher correctedBuild = JavaLauncher.forThisBuild();
        cluster.listOperators().forEach(node -> cluster.setLauncher(node, build));
        Path signatureDirectory = exchange.getDeployment().directory().resolve("rejected-inputs");
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            CompletableFuture<CommandResult> result = submitFatalRequest(trader);
            Files.createFile(directory.resolve("build/throw"));
            List<Path> hiddenLogs = new ArrayList<>(List.of(hideLog(0), hideLog(1), hideLog(2)));
            Path collectedDirectory = Files.createDirectory(directory.resolve("collected"));
            for (int operatorId = 0; operatorId < 2; operatorId++) {
                restoreLog(operatorId, hiddenLogs.get(operatorId));
                assertThat(runCommand(build, 1)).contains("A majority has not signed");
                hideLog(operatorId);
                try (Stream<Path> files = Files.list(signatureDirectory)) {
                    for (Path file : files.toList()) {
                        Files.move(file, collectedDirectory.resolve(file.getFileName()));
                    }
                }
            }
            Files.move(collectedDirectory, signatureDirectory, StandardCopyOption.REPLACE_EXISTING);
            for (int operatorId = 0; operatorId < 3; operatorId++) {
                restoreLog(operatorId, hiddenLogs.get(operatorId));
            }
            cluster.listOperators().forEach(node -> cluster.setLauncher(node, correctedBuild));
            cluster.start();
            assertThat(result.get(1, TimeUnit.MINUTES).code()).isEqualTo(ResultCode.OK);
        }
        cluster.stopNodes(cluster.listOperators());
        Files.move(exchange.getDeployment().getSnapshotDirectory("operator-1-0"), directory.resolve("lost-volume"));

        assertThat(runCommand(correctedBuild, 1))
                .contains("nothing is rejected")
                .doesNotContain("has rejected");
        assertThat(runCommand(build, 1)).contains("has released results").doesNotContain("has rejected");
    }

    private static Commands createFatalRequest() {
        return new Commands().setDeadManSwitch(TestExchange.MARKET_ID, 60_000);
    }

    /** Returns the final result, once the request is known to get none in time. */
    private static CompletableFuture<CommandResult> submitFatalRequest(ExchangeClient trader) {
        var failure = catchThrowableOfType(
                ExchangeException.OutcomeUnknown.class,
                () -> trader.call(
                        session -> session.submit(createFatalRequest()).getFirst()));
        return failure.getFinalOutcome();
    }

    /** Makes an operator look like one on another host. */
    private Path hideLog(int operatorId) throws IOException {
        Node operator = Node.ofOperator(1, operatorId);
        cluster.killNode(operator);
        return Files.move(
                exchange.getDeployment().getDataDirectory(operator.getName()), directory.resolve(operator.getName()));
    }

    private void restoreLog(int operatorId, Path hiddenLog) throws IOException {
        Files.move(
                hiddenLog,
                exchange.getDeployment()
                        .getDataDirectory(Node.ofOperator(1, operatorId).getName()),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private String runCommand(JavaLauncher build, int expectedExitCode, String... options) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "reject-input", "--dir", exchange.getDeployment().directory().toString()));
        arguments.addAll(List.of(options));
        Process process = new ProcessBuilder(build.createCommandLine(arguments))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
