package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.telemetry.HttpServerLimits;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Registry} as JSON over HTTPS, with one virtual thread for each request. */
public final class RegistryServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryServer.class);
    private static final int BACKLOG = 1024;

    private final RegistryRoutes routes;
    private final HttpsServer server;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    public RegistryServer(Registry registry, InetSocketAddress address, SSLContext sslContext) {
        routes = new RegistryRoutes(registry);
        HttpServerLimits.applyLimits();
        try {
            server = HttpsServer.create(address, BACKLOG);
        } catch (IOException e) {
            throw new UserInputException("cannot bind the registry's address=" + address + ": " + e.getMessage(), e);
        }
        server.setHttpsConfigurator(new HttpsConfigurator(sslContext));
        server.createContext("/", this::handleExchange);
        server.setExecutor(executor);
        server.start();
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.close();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            int status = 200;
            Object response;
            try {
                response = routes.handleRequest(
                        exchange.getRequestMethod(), exchange.getRequestURI(), exchange.getRequestBody());
            } catch (RegistryRefusalException e) {
                status = e.getCode().getHttpStatus();
                response = e.toRefusal();
            } catch (RuntimeException e) {
                LOGGER.error("request failed: path={}", exchange.getRequestURI().getRawPath(), e);
                status = 503;
                response = Map.of("message", "the outcome is unknown; repeat the request");
            }
            byte[] body = RegistryJson.MAPPER.writeValueAsBytes(response);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
