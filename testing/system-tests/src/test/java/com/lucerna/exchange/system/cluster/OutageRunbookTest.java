package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.example.MarketMaker;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The runbooks for lost servers and disks, the alert rules, and the command-line example. */
final class OutageRunbookTest extends RunbookFixture {
    @Test
    void lostServersAndDisksLoseNoOrder() throws Exception {
        try (var trader = new RecordingTrader(exchange.start().connectNewTrader())) {
            trader.waitForAcceptance();
            cluster.killNode(cluster.waitForLeader());
            assertThat(runbooks.runBlock("Leader lost", 0)).contains("LEADER").doesNotContain("UNREACHABLE");

            Node follower = exchange.listFollowers(cluster.waitForLeader()).getFirst();
            cluster.killNode(follower);
            runbooks.setVariable("NODE", follower.getName()).runBlock("Disk lost", 0);

            long epoch = registry.getStatus().latestEpoch();
            cluster.killNode(Node.REGISTRY);
            trader.waitForAcceptance();
            runbooks.runBlock("Registry down", 0);
            waitForCheckpoint(epoch + 2);

            assertThat(runbooks.setVariable("EPOCH_S", 2).runBlock("Disk full", 0))
                    .contains("epochs last 2 s");
            trader.waitForAcceptance();
            trader.checkPromises();
        }
    }

    @Test
    void tradingReopensAfterTheMajorityReturnsAndClosesOnAStaleIndex() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            MarketMaker.protectQuotes(trader);
            MarketMaker.replaceQuotes(trader, MARKET_ID);
            List<OrderState> quotes = trader.getOpenOrders(MARKET_ID);
            assertThat(quotes)
                    .extracting(OrderState::priceTicks)
                    .map(ticks -> ticks - PRICE_TICKS)
                    .containsExactly(-50L, -100L, -150L, 50L, 100L, 150L);
            trader.execute(new Commands().setDeadManSwitch(MARKET_ID, 0));
            exchange.listFollowers(cluster.waitForLeader()).forEach(cluster::killNode);
            runbooks.runBlock("Majority lost", 0);
            assertThat(trader.getOpenOrders(MARKET_ID)).isEqualTo(quotes);
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);

            runbooks.runBlock("Index stale", 0);
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.MARKET_MODE);
            runbooks.runBlock("Majority lost", 0);
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.MARKET_MODE);
        }
    }

    @Test
    void tradingResumesWithoutAnOperatorAndAGatewayOnceOneIsDeclaredLost() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            Node leader = cluster.waitForLeader();
            List<Node> followers = exchange.listFollowers(leader);
            List.of(Node.ofGateway(1), leader, followers.getFirst()).forEach(cluster::killNode);
            cluster.startNode(followers.getFirst());
            Waits.waitUntil(
                    "the alarm names both missing servers",
                    TestExchange.TIMEOUT,
                    () -> cluster.getStatusClient()
                            .readStatus(followers.getFirst())
                            .filter(status ->
                                    status.path("alarms").toString().contains(leader.getName() + " or gateway-1"))
                            .isPresent());
            assertThat(cluster.findLeader()).isEmpty();

            new DocumentedCommands(
                            "recovery.md", directory, exchange.getDeployment().directory())
                    .setVariable("NODE", "gateway-1")
                    .runBlock("Missing evidence", 0);
            cluster.waitForLeader();
            assertThat(trader.getOpenOrders(MARKET_ID)).isEmpty();
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);
        }
    }

    @Test
    void commandLineExampleTrades() throws Exception {
        Path deploymentDirectory = exchange.getDeployment().directory();
        var operatorPage = new DocumentedCommands("start-operator.md", directory, deploymentDirectory);
        var makerPage = new DocumentedCommands("start-market-maker.md", directory, deploymentDirectory);
        operatorPage.runBlock("Run a local exchange", 0);

        assertThat(operatorPage.runBlock("Run a local exchange", 1))
                .contains("FILLED filled=0.500", "withdrew 100")
                .containsPattern("ask +100.50 +1.500");
        assertThat(makerPage.runBlock("Quote a market", 0)).contains("changed 3 quotes", "cancelled 3 orders");
        operatorPage.runBlock("Run a local exchange", 2);
    }

    @Test
    void alertRulesNameExistingMetricsAndRunbooks() throws IOException {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        exchange.start();
        Waits.waitUntil(
                "a gateway has read the markets",
                TestExchange.TIMEOUT,
                () -> cluster.getStatusClient()
                        .requestMetrics(Node.ofGateway(0))
                        .join()
                        .orElse("")
                        .contains("lucerna_market_is_index_stale"));
        String metrics = cluster.listNodes().stream()
                .map(node -> Waits.waitForValue(
                        "the metrics of " + node.getName(),
                        TestExchange.TIMEOUT,
                        () -> cluster.getStatusClient().requestMetrics(node).join()))
                .collect(Collectors.joining());
        String rules = Files.readString(Path.of("../../deploy/prometheus/alerts.yml"));
        String headings = Files.readString(Path.of("../../docs/runbooks.md"))
                .toLowerCase(Locale.ROOT)
                .replace(' ', '-');

        assertThat(Pattern.compile("lucerna_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
        assertThat(Pattern.compile("runbooks.md#(\\S+)").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(anchor -> assertThat(headings).contains("##-" + anchor.group(1) + "\n"));
    }
}
