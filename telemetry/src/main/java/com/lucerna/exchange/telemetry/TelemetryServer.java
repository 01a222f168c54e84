package com.lucerna.exchange.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Serves {@code /metrics}, {@code /health} and {@code /status} over unauthenticated, read-only HTTP. */
public final class TelemetryServer implements AutoCloseable {
    private final HttpServer server;

    /** A request occupies its thread while it is being received, so a fixed pool would let a few stalled ones block all. */
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    /**
     * Binds {@code address} and starts serving. Both suppliers are called on HTTP threads.
     *
     * @param isHealthy selects status 200 or 503 for {@code /health}
     * @param statusJson the body of {@code /status}
     */
    public TelemetryServer(
            InetSocketAddress address, Metrics metrics, BooleanSupplier isHealthy, Supplier<String> statusJson) {
        HttpServerLimits.applyLimits();
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot bind the telemetry address=" + address + ": " + e.getMessage(), e);
        }
        registerJvmGauges(metrics);
        var registry = new PrometheusRegistry();
        MultiCollector collector = metrics::collectSnapshots;
        registry.register(collector);
        server.createContext("/metrics", new MetricsHandler(registry));
        server.createContext("/status", exchange -> sendJson(exchange, HttpURLConnection.HTTP_OK, statusJson.get()));
        server.createContext("/health", exchange -> {
            boolean isUp = isHealthy.getAsBoolean();
            sendJson(
                    exchange,
                    isUp ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                    "{\"healthy\":" + isUp + "}");
        });
        server.setExecutor(executor);
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdown();
    }

    private static void registerJvmGauges(Metrics metrics) {
        metrics.registerGauge(
                "jvm_heap_used_bytes",
                "Heap in use",
                () -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            Metrics collectorMetrics = metrics.withLabel("collector", collector.getName());
            collectorMetrics.registerGauge("jvm_collections", "Garbage collections", collector::getCollectionCount);
            collectorMetrics.registerGauge(
                    "jvm_collection_time_ms", "Total collection time", collector::getCollectionTime);
        }
    }

    private static void sendJson(HttpExchange exchange, int statusCode, String json) throws IOException {
        try (exchange) {
            byte[] body = (json + "\n").getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(statusCode, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
