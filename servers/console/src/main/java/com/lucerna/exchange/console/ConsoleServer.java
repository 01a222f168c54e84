package com.lucerna.exchange.console;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.ClusterReport;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** Serves the console's page and its data on loopback. It changes nothing, and the page loads nothing from elsewhere. */
public final class ConsoleServer implements AutoCloseable {
    private static final int THREAD_COUNT = 3;
    private static final int CHECKPOINT_COUNT = 6;
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("index.html", "text/html", "console.js", "text/javascript", "console.css", "text/css");
    private static final Pattern MARKET_PATH = Pattern.compile("api/markets/([1-9][0-9]{0,2})");
    /** Any other name would let a page of another site read the console by pointing that name at loopback. */
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost|\\[::1])(:[0-9]+)?");

    private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("console-", 0).daemon().factory());
    private final LoadHistory history = new LoadHistory();
    private final LocalCluster cluster;
    private final Registry registry;
    private final MarketView marketView;
    private final HttpServer server;

    /** Starts serving; {@code port} 0 picks a free one. */
    @SuppressWarnings("FutureReturnValueIgnored") // Closing the executor ends the sampling.
    public ConsoleServer(LocalCluster cluster, int port) {
        this.cluster = cluster;
        this.registry = HttpRegistry.createClient(cluster.getDeployment());
        this.marketView = new MarketView(cluster.getDeployment());
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (IOException exception) {
            throw new UserInputException(
                    "cannot serve the console on port=" + port + ": " + exception.getMessage(), exception);
        }
        server.createContext("/", this::handleRequest);
        server.setExecutor(executor);
        server.start();
        executor.scheduleAtFixedRate(this::sampleLoad, 0, 1, TimeUnit.SECONDS);
        executor.scheduleWithFixedDelay(marketView::closeIfIdle, 1, 1, TimeUnit.SECONDS);
    }

    public URI getUri() {
        return URI.create("http://localhost:" + server.getAddress().getPort() + "/");
    }

    private void sampleLoad() {
        Map<String, CompletableFuture<Optional<String>>> replies = Node.listGateways(cluster.getDeployment()).stream()
                .collect(Collectors.toMap(Node::getName, cluster.getStatusClient()::requestMetrics));
        Map<String, String> metrics = new HashMap<>();
        long timeMs = System.currentTimeMillis();
        replies.forEach((name, reply) -> reply.join().ifPresent(text -> metrics.put(name, text)));
        history.addSample(timeMs, metrics);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath().substring(1);
            String fileName = path.isEmpty() ? "index.html" : path;
            Matcher marketPath = MARKET_PATH.matcher(path);
            if (!exchange.getRequestMethod().equals("GET")
                    || !LOOPBACK_HOST
                            .matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Host")))
                            .matches()) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_FORBIDDEN, -1);
            } else if (path.equals("api/cluster")) {
                sendJson(exchange, describeCluster());
            } else if (marketPath.matches()) {
                sendJson(exchange, marketView.describeMarket(Integer.parseInt(marketPath.group(1))));
            } else if (CONTENT_TYPES.containsKey(fileName)) {
                try (InputStream file = ConsoleServer.class.getResourceAsStream(fileName)) {
                    sendBody(exchange, CONTENT_TYPES.get(fileName), file.readAllBytes());
                }
            } else {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
            }
        }
    }

    private ObjectNode describeCluster() {
        ObjectNode state = ClusterReport.collect(cluster, StatusClient.POLL_TIMEOUT)
                .toJson()
                .putPOJO("samples", history.listSamples());
        try {
            long afterEpoch =
                    Math.max(RegistryStatus.NO_EPOCH, registry.getStatus().latestEpoch() - CHECKPOINT_COUNT);
            state.putPOJO("checkpoints", registry.getCheckpoints(afterEpoch, CHECKPOINT_COUNT))
                    .putPOJO("clusters", registry.getClusters().records());
        } catch (RegistryException exception) {
            state.put("registryError", exception.getMessage());
        }
        return state;
    }

    private static void sendJson(HttpExchange exchange, ObjectNode document) throws IOException {
        sendBody(exchange, "application/json", RegistryJson.MAPPER.writeValueAsBytes(document));
    }

    private static void sendBody(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; img-src data:");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        marketView.close();
    }
}
