package com.lucerna.exchange.console;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.status.ClusterReport;
import com.lucerna.exchange.launcher.status.ExchangeStatus;
import com.lucerna.exchange.launcher.status.MarketReport;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Polls a deployment in the background. Its documents hold the last values with their ages, and need no I/O. */
final class ExchangeMonitor implements AutoCloseable {
    private static final int CHECKPOINT_COUNT = 6;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private record RegistryData(
            long unchangedMs, List<CheckpointCertificate> checkpoints, List<ClusterRecord> records) {}

    private final Map<Node, Reading<JsonNode>> lastStatuses = new ConcurrentHashMap<>();
    private final LoadHistory history = new LoadHistory();
    private final LocalCluster cluster;
    private volatile @Nullable Reading<Integer> answeredGatewayCount;
    /** The registry's latest epoch, as of the first poll that returned it. */
    private volatile @Nullable Reading<Long> latestEpoch;

    private final MarketWatcher marketWatcher;
    private final Poller<ClusterReport> servers;
    private final Poller<RegistryData> registry;
    private final Poller<MarketReport> markets;
    private final Poller<List<LoadHistory.Sample>> load;

    ExchangeMonitor(LocalCluster cluster) {
        this.cluster = cluster;
        HttpRegistry client = HttpRegistry.createClient(cluster.getDeployment());
        marketWatcher = new MarketWatcher(cluster.getDeployment());
        servers = new Poller<>("servers", POLL_INTERVAL, this::readServers);
        registry = new Poller<>("registry", SAMPLE_INTERVAL, () -> readRegistry(client), client::close);
        markets = new Poller<>("markets", POLL_INTERVAL, marketWatcher::readMarkets, marketWatcher::closeClient);
        load = new Poller<>("load", SAMPLE_INTERVAL, this::sampleLoad);
    }

    private ClusterReport readServers() {
        ClusterReport report = ClusterReport.collect(cluster, StatusClient.POLL_TIMEOUT);
        report.statuses().forEach((node, status) -> lastStatuses.put(node, new Reading<>(status)));
        return report;
    }

    private RegistryData readRegistry(Registry client) {
        long epoch = client.getStatus().latestEpoch();
        Reading<Long> epochReading = latestEpoch;
        if (epochReading == null || epochReading.value() != epoch) {
            epochReading = new Reading<>(epoch);
            latestEpoch = epochReading;
        }
        long afterEpoch = Math.max(RegistryStatus.NO_EPOCH, epoch - CHECKPOINT_COUNT);
        return new RegistryData(
                epochReading.getAgeMs(),
                client.getCheckpoints(afterEpoch, CHECKPOINT_COUNT),
                client.getClusters().records());
    }

    private List<LoadHistory.Sample> sampleLoad() {
        Map<String, CompletableFuture<Optional<String>>> replies = Node.listGateways(cluster.getDeployment()).stream()
                .collect(Collectors.toMap(Node::getName, cluster.getStatusClient()::requestMetrics));
        Map<String, String> metrics = new HashMap<>();
        long timeMs = System.currentTimeMillis();
        replies.forEach((name, reply) -> reply.join().ifPresent(text -> metrics.put(name, text)));
        if (!metrics.isEmpty()) {
            answeredGatewayCount = new Reading<>(metrics.size());
        }
        history.addSample(timeMs, metrics);
        return history.listSamples();
    }

    String getExchangeId() {
        return cluster.getDeployment().exchange().exchangeId();
    }

    /** Returns the page's data. A source that has never answered has no property. */
    ObjectNode describeExchange() {
        ObjectNode document = RegistryJson.MAPPER
                .createObjectNode()
                .put("exchangeId", getExchangeId())
                .put("maxAgeMs", Reading.MAX_AGE_MS);
        servers.findReading().ifPresent(reading -> addStatus(addSection(document, "status", reading), reading.value()));
        registry.findReading()
                .ifPresent(reading -> addSection(document, "registry", reading)
                        .put("unchangedMs", reading.value().unchangedMs())
                        .putPOJO("checkpoints", reading.value().checkpoints().reversed()));
        Reading<Integer> lastAnswer = answeredGatewayCount;
        if (lastAnswer != null) {
            load.findReading()
                    .ifPresent(
                            reading -> addSection(document, "load", lastAnswer).putPOJO("samples", reading.value()));
        }
        markets.findReading()
                .ifPresent(reading -> document.putPOJO(
                        "markets",
                        reading.value().markets().stream()
                                .map(market -> Map.of(
                                        "id",
                                        market.parameters().marketId(),
                                        "symbol",
                                        market.parameters().symbol()))
                                .toList()));
        return document;
    }

    private static ObjectNode addSection(ObjectNode document, String name, Reading<?> reading) {
        return document.putObject(name).put("ageMs", reading.getAgeMs());
    }

    private void addStatus(ObjectNode section, ClusterReport report) {
        section.putPOJO(
                "exchange",
                ExchangeStatus.fromReports(
                        report,
                        registry.findReading()
                                .map(reading -> reading.value().records())
                                .orElse(List.of()),
                        markets.findReading()
                                .filter(Reading::isFresh)
                                .map(Reading::value)
                                .orElse(null)));
        for (Node node : report.nodes()) {
            ObjectNode server = section.withArrayProperty("servers")
                    .addObject()
                    .put("name", node.getName())
                    .put("site", report.sites().get(node))
                    .put("generation", node.generation())
                    .put("state", report.describeState(node))
                    .put("lagMs", report.findLagMs(node).orElse(null));
            Reading<JsonNode> lastStatus = lastStatuses.get(node);
            if (lastStatus != null) {
                server.put("ageMs", lastStatus.getAgeMs()).set("status", lastStatus.value());
            }
        }
    }

    ObjectNode describeMarket(int marketId) {
        return marketWatcher.describeMarket(marketId);
    }

    @Override
    public void close() {
        List.of(servers, registry, markets, load).forEach(Poller::close);
    }
}
