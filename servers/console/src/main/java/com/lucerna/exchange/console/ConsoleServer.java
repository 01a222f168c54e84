package com.lucerna.exchange.console;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.settlement.RegistryJson;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** Serves the console's page and its data on loopback. It changes nothing, and the page loads nothing from elsewhere. */
public final class ConsoleServer implements AutoCloseable {
    private static final int THREAD_COUNT = 3;

    /** A client that stops writing its request or reading its response holds a thread for at most this long. */
    private static final int CLIENT_TIMEOUT_S = 10;

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "index.html",
            "text/html",
            "console.js",
            "text/javascript",
            "charts.js",
            "text/javascript",
            "elements.js",
            "text/javascript",
            "console.css",
            "text/css");
    private static final Pattern MARKET_PATH = Pattern.compile("api/markets/([1-9][0-9]{0,2})");
    /** Any other name would let a page of another site read the console by pointing that name at loopback. */
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost|\\[::1])(:[0-9]+)?");

    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("console-", 0).daemon().factory());
    private final Path directory;
    private final HttpServer server;
    private ExchangeMonitor monitor;

    /** Starts serving; {@code port} 0 picks a free one. */
    public ConsoleServer(LocalCluster cluster, int port) {
        System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(CLIENT_TIMEOUT_S));
        System.setProperty("sun.net.httpserver.maxRspTime", Integer.toString(CLIENT_TIMEOUT_S));
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (IOException | IllegalArgumentException exception) {
            throw new UserInputException(
                    "cannot serve the console on port=" + port + ": " + exception.getMessage(), exception);
        }
        directory = cluster.getDeployment().directory();
        monitor = new ExchangeMonitor(cluster);
        server.createContext("/", this::handleRequest);
        server.setExecutor(executor);
        server.start();
    }

    public URI getUri() {
        return URI.create("http://localhost:" + server.getAddress().getPort() + "/");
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
                sendJson(exchange, refreshMonitor().describeExchange());
            } else if (marketPath.matches()) {
                sendJson(exchange, refreshMonitor().describeMarket(Integer.parseInt(marketPath.group(1))));
            } else if (CONTENT_TYPES.containsKey(fileName)) {
                try (InputStream file = ConsoleServer.class.getResourceAsStream(fileName)) {
                    sendBody(exchange, CONTENT_TYPES.get(fileName), file.readAllBytes());
                }
            } else {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
            }
        }
    }

    /** Returns the monitor of the exchange that the directory holds now, or held last. */
    private synchronized ExchangeMonitor refreshMonitor() {
        try {
            Deployment deployment = Deployment.load(directory);
            if (!deployment.exchange().exchangeId().equals(monitor.getExchangeId()) && !executor.isShutdown()) {
                ExchangeMonitor previous = monitor;
                monitor = new ExchangeMonitor(new LocalCluster(deployment, /* isDetached= */ true));
                previous.close();
            }
        } catch (UserInputException _) {
            // The deployment is deleted or incomplete, and the monitor's data become stale.
        }
        return monitor;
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
    public synchronized void close() {
        server.stop(0);
        executor.shutdownNow();
        monitor.close();
    }
}
