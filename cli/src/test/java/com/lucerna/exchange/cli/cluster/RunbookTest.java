package com.lucerna.exchange.cli.cluster;

import static com.lucerna.exchange.cli.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.cli.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.cli.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.example.MarketMaker;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.fault.ProcessFaults;
import com.lucerna.exchange.launcher.upgrade.DivergentOperator;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stages each failure of docs/runbooks.md, and runs the commands of its section as they are written there. */
final class RunbookTest {
    private static final long EPOCH_LENGTH_MS = 2_000;

    @TempDir
    Path directory;

    private TestExchange exchange;
    private LocalCluster cluster;
    private DocumentedCommands runbooks;
    private Registry registry;

    @BeforeEach
    void createExchange() throws IOException {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        cluster = exchange.getCluster();
        registry = HttpRegistry.createClient(exchange.getDeployment());
        runbooks = new DocumentedCommands(
                        "runbooks.md", directory, exchange.getDeployment().directory())
                .setVariable("BACKUP", directory.resolve("backup"))
                .setVariable("MARKET", "TEST-USD");
    }

    @AfterEach
    void stopExchange() {
        exchange.close();
    }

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

            assertThat(runbooks.runBlock("Disk full", 0)).contains("epochs last 2 s");
            trader.waitForAcceptance();
            trader.checkPromises();
        }
    }

    @Test
    void tradingReopensAfterTheMajorityReturnsAndClosesOnAStaleIndex() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            MarketMaker.replaceQuotes(trader, MARKET_ID);
            List<OrderState> quotes = trader.getOpenOrders(MARKET_ID);
            assertThat(quotes).extracting(OrderState::priceTicks).containsExactly(PRICE_TICKS - 50, PRICE_TICKS + 50);
            trader.execute(new Commands().setDeadManSwitch(MARKET_ID, 0));
            exchange.listFollowers(cluster.waitForLeader()).forEach(cluster::killNode);
            runbooks.runBlock("Majority lost", 0);
            assertThat(trader.getOpenOrders(MARKET_ID)).isEqualTo(quotes);
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);

            runbooks.runBlock("Index stale", 0);
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.MARKET_MODE);
        }
    }

    @Test
    void leakedKeysAreReplacedAfterAnAbortedUpgrade() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            trader.placeOrder(createOrder(Side.BUY));
            int keyId = trader.getAccount().accountId();
            runbooks.setVariable("KEY", keyId).setVariable("ACCOUNT", keyId).setVariable("NEW_KEY", keyId + 1);
            assertThat(runbooks.runBlock("Leaked key", 0)).contains("cancelled 1 orders");
            assertThatThrownBy(() -> DeploymentClients.connectClient(exchange.getDeployment(), keyId, 1))
                    .hasMessageContaining("UNKNOWN_KEY");
        }

        var upgrade = new Upgrade(cluster);
        int absentGeneration = upgrade.startCandidate(3, JavaLauncher.forThisBuild());
        Node.listOperators(exchange.getDeployment(), absentGeneration).forEach(cluster::killNode);
        long handoffEpoch = registry.getStatus().latestEpoch() + 4;
        upgrade.announce(absentGeneration, handoffEpoch);
        waitForCheckpoint(handoffEpoch);
        assertThat(runbooks.setVariable("GENERATION", absentGeneration).runBlock("Aborted upgrade", 0))
                .contains("ABORTED");

        runbooks.runBlock("Leaked key", 1);
        assertThat(cluster.waitForLeader().generation()).isEqualTo(absentGeneration + 1);
    }

    @Test
    void rotationAcceptsBothSecretsAndThenOnlyTheNewOne() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            int keyId = trader.getAccount().accountId();
            ApiKey oldKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), keyId);

            String output = runbooks.setVariable("KEY", keyId).runBlock("Master secret rotation", 0);

            ApiKey newKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), keyId);
            assertThat(output).contains(newKey.secret()).doesNotContain(oldKey.secret());
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);
            assertThat(readOpenOrders(oldKey)).hasSize(1).isEqualTo(readOpenOrders(newKey));
            assertThat(listWebStatuses(oldKey, newKey)).containsExactly(200, 200);

            runbooks.runBlock("Master secret rotation", 1);

            assertThat(readOpenOrders(newKey)).hasSize(1);
            assertThatThrownBy(() -> readOpenOrders(oldKey)).hasMessageContaining("BAD_PROOF");
            assertThat(listWebStatuses(oldKey, newKey)).containsExactly(401, 200);
            assertThatThrownBy(trader::getAccount).isInstanceOf(ExchangeException.Refused.class);
        }
    }

    private List<Integer> listWebStatuses(ApiKey oldKey, ApiKey newKey) throws Exception {
        try (var client = new WebClient(exchange.getDeployment(), "127.0.0.1")) {
            return List.of(
                    client.getSigned("/fapi/v3/account", oldKey).statusCode(),
                    client.getSigned("/fapi/v3/account", newKey).statusCode());
        }
    }

    private List<OrderState> readOpenOrders(ApiKey key) {
        Deployment deployment = exchange.getDeployment();
        var options = SessionOptions.createDefault(DeploymentClients.listGateways(deployment, 0), key)
                .withSlot(1);
        try (var client = ExchangeClient.connect(options, deployment.getAuthorityCertificateFile())) {
            return client.getOpenOrders(MARKET_ID);
        }
    }

    @Test
    void digestSplitIsTracedToTheOutvotedOperator() throws Exception {
        Node divergent = Node.ofOperator(1, 2);
        cluster.setLauncher(divergent, DivergentOperator.createLauncher(1));
        try (ExchangeClient buyer = exchange.start().connectNewTrader();
                ExchangeClient seller = exchange.connectNewTrader()) {
            buyer.placeOrder(createOrder(Side.BUY));
            // The fill's outcome may be unknown for a moment if the divergent operator leads.
            var _ = seller.submit(new Commands().placeOrder(createOrder(Side.SELL)));
            waitForCheckpoint(registry.getStatus().latestEpoch() + 3);
        }
        runbooks.setVariable("NODE", divergent.getName()).setVariable("PEER", "operator-1-0");
        assertThat(runbooks.runBlock("Digest split", 0)).contains("evidence-divergence", "status=reproduced");
    }

    @Test
    void fixedBuildExecutesTheInputThatCrashedEveryOperator() throws Exception {
        JavaLauncher crashingBuild = JavaLauncher.forThisBuild().withMainClass(CrashingOperator.class.getName());
        cluster.listOperators().forEach(node -> cluster.setLauncher(node, crashingBuild));
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
            Node leader = cluster.waitForLeader();
            assertThatThrownBy(() -> trader.placeOrder(
                            createOrder(Side.BUY).setClientOrderId(CrashingOperator.FATAL_CLIENT_ORDER_ID)))
                    .isInstanceOf(ExchangeException.OutcomeUnknown.class);
            Waits.waitUntil(
                    "a majority has crashed",
                    TIMEOUT,
                    () -> cluster.listOperators().stream()
                                    .filter(node -> cluster.findProcess(node).isPresent())
                                    .count()
                            <= 1);
            cluster.listOperators().forEach(cluster::killNode);

            runbooks.setVariable("NODE", leader.getName()).runBlock("An input that crashes every operator", 0);
            waitForOpenOrder(trader, CrashingOperator.FATAL_CLIENT_ORDER_ID);
        }
    }

    @Test
    void backupRestoresAClusterThatLostEveryDisk() throws Exception {
        int keyId;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("kept"));
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
        }
        Node leader = cluster.waitForLeader();
        exchange.listFollowers(leader).forEach(cluster::killNode);
        runbooks.setVariable("NODE", leader.getName()).runBlock("Backup and restore", 0);
        cluster.listOperators().forEach(new ProcessFaults(cluster)::wipeDisk);
        Node.listGateways(exchange.getDeployment()).forEach(cluster::killNode);

        runbooks.runBlock("Backup and restore", 1);
        try (ExchangeClient trader = DeploymentClients.connectClient(exchange.getDeployment(), keyId, 0)) {
            waitForOpenOrder(trader, "kept");
        }
    }

    @Test
    void commandLineExampleTrades() throws Exception {
        String output = new DocumentedCommands(
                        "clients.md", directory, exchange.getDeployment().directory())
                .runBlock("Command line", 0);

        assertThat(output).contains("FILLED filled=0.500", "withdrew 100").containsPattern("ask +100.50 +1.500");
    }

    @Test
    void alertRulesNameExistingMetricsAndRunbooks() throws IOException {
        exchange.start();
        String metrics = cluster.listNodes().stream()
                .map(node ->
                        cluster.getStatusClient().requestMetrics(node).join().orElseThrow())
                .collect(Collectors.joining());
        String rules = Files.readString(Path.of("../deploy/prometheus/alerts.yml"));
        String headings = Files.readString(Path.of("../docs/runbooks.md"))
                .toLowerCase(Locale.ROOT)
                .replace(' ', '-');

        assertThat(Pattern.compile("lucerna_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
        assertThat(Pattern.compile("runbooks.md#(\\S+)").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(anchor -> assertThat(headings).contains("##-" + anchor.group(1) + "\n"));
    }

    private static OrderRequest createOrder(Side side) {
        return new OrderRequest().setLimit(MARKET_ID, side, PRICE_TICKS, 1);
    }

    private void waitForCheckpoint(long epoch) {
        Waits.waitUntil(
                "epoch " + epoch + " is registered",
                TIMEOUT,
                () -> registry.getStatus().latestEpoch() >= epoch);
    }

    private static void waitForOpenOrder(ExchangeClient trader, String clientOrderId) {
        List<OrderState> orders = Waits.waitForValue(
                "a read is answered",
                TIMEOUT,
                () -> trader.callAsync(session -> session.readOpenOrders(MARKET_ID))
                        .handle((reply, _) -> Optional.ofNullable(reply))
                        .join());
        assertThat(orders).extracting(OrderState::clientOrderId).containsExactly(clientOrderId);
    }
}
