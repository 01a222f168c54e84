package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.faults.DivergentOperator;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Replaces a cluster whose operators all report wrong fees. The archive runs the correct build throughout. */
final class AdoptionRunbookTest extends RunbookFixture {
    @Test
    void correctBuildAdoptsTheStateOfAMiscomputingCluster() throws Exception {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        Node archive = Node.ofArchive(0);
        Path backup = directory.resolve("backup");
        cluster.listOperators().forEach(node -> cluster.setLauncher(node, DivergentOperator.createLauncher(1)));
        try (ExchangeClient buyer = exchange.start().connectNewTrader();
                ExchangeClient seller = exchange.connectNewTrader()) {
            runCommand("backup", cluster.waitForLeader().getName(), backup).expectSuccess();
            buyer.placeOrder(createOrder(Side.BUY));
            seller.placeOrder(createOrder(Side.SELL));
            long restingId = buyer.placeOrder(createOrder(Side.BUY)).orderId();
            Waits.waitUntil(
                    "the archive reports the wrong result",
                    TestExchange.TIMEOUT,
                    () -> readStatus(archive).path("alarms").toString().contains("differs"));

            // The test's class path is no distribution, and the default is this build.
            String output = runbooks.runBlock(
                    "A release that miscomputes", 0, block -> block.replace("--distribution \"$RELEASE\"", ""));

            assertThat(output).contains("Generation 2 is active");
            assertThat(buyer.cancelOrder(restingId).code()).isEqualTo(ResultCode.OK);
        }
        long epoch = registry.getStatus().latestEpoch() + 1;
        waitForCheckpoint(epoch + 1);
        long position =
                registry.findCheckpoint(epoch).orElseThrow().checkpoint().inputPosition();
        Waits.waitUntil(
                "the archive indexes the new cluster's entries",
                TestExchange.TIMEOUT,
                () -> readStatus(archive).path("indexedPosition").asLong() > position);
        assertThat(runCommand("replay", "archive-0", "--from-epoch", 0).expectSuccess())
                .containsSubsequence(
                        "warning: the output hash",
                        "status=adopted",
                        "status=loaded",
                        "epoch=" + epoch + " ",
                        "status=reproduced");

        // No later checkpoint may be registered while the commands read the archive.
        cluster.stopNodes(cluster.listOperators());
        assertThat(runCommand("restore", backup, "--archive", "archive-0").expectSuccess())
                .containsSubsequence(
                        "starting at the newest snapshot of archive-0", "generation=2", "Nothing was changed");
        assertThat(runCommand("replay", backup, "--trace", directory.resolve("trace"), "--to-position", 0)
                        .expectFailure())
                .contains("no position to trace");
    }

    private CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }

    private JsonNode readStatus(Node node) {
        return cluster.getStatusClient().readStatus(node).orElse(MissingNode.getInstance());
    }
}
