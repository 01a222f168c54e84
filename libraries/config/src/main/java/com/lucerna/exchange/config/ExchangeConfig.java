package com.lucerna.exchange.config;

import static com.lucerna.exchange.config.ConfigChecks.checkFormatVersion;
import static com.lucerna.exchange.config.ConfigChecks.checkHost;
import static com.lucerna.exchange.config.ConfigChecks.checkPattern;
import static com.lucerna.exchange.config.ConfigChecks.checkPort;
import static com.lucerna.exchange.config.ConfigChecks.checkPublicKey;
import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/**
 * The contents of {@code lucerna.toml}: what outlasts every cluster generation. The addresses are copies from the {@link DeploymentManifest}.
 *
 * @param adminPublicKey the administrator's raw Ed25519 key in hexadecimal
 * @param epochLengthMs the epoch length at genesis; an administration command changes it later
 */
public record ExchangeConfig(
        int formatVersion,
        String exchangeId,
        String adminPublicKey,
        long epochLengthMs,
        RegistryConfig registry,
        List<GatewayConfig> gateways) {
    public static final int MAX_GATEWAY_COUNT = 256;

    public ExchangeConfig {
        checkFormatVersion(formatVersion);
        checkPattern("exchange_id", exchangeId, "[A-Za-z0-9_.-]{1,64}");
        checkPublicKey("admin_public_key", adminPublicKey);
        checkRange("epoch_length_ms", epochLengthMs, 100, 86_400_000);
        checkRange("number of gateways", gateways.size(), 1, MAX_GATEWAY_COUNT);
        gateways = List.copyOf(gateways);
    }

    public GatewayConfig getGateway(int gatewayIndex) {
        if (gatewayIndex < 0 || gatewayIndex >= gateways.size()) {
            throw new UserInputException(
                    "gateway id=" + gatewayIndex + " is outside [0, " + (gateways.size() - 1) + "]");
        }
        return gateways.get(gatewayIndex);
    }

    /** The first replica of the settlement registry. {@code faucet} lets anyone create test money. */
    public record RegistryConfig(String host, int port, int statusPort, boolean faucet) {
        public RegistryConfig {
            checkHost(host);
            checkPort("port", port);
            checkPort("status_port", statusPort);
        }

        public InetSocketAddress resolveAddress() {
            return new InetSocketAddress(host, port);
        }

        public URI createUri(String scheme) {
            try {
                return new URI(scheme, null, host, port, null, null, null);
            } catch (URISyntaxException exception) {
                throw new UserInputException("registry host=" + host + " is not valid in a URL", exception);
            }
        }
    }

    /** One gateway: {@code port} serves the binary protocol, and {@code webPort} REST and WebSocket. */
    public record GatewayConfig(String host, int port, int webPort, int statusPort, int shardCount) {
        public GatewayConfig {
            checkHost(host);
            checkPort("port", port);
            checkPort("web_port", webPort);
            checkPort("status_port", statusPort);
            checkRange("shard_count", shardCount, 1, 16);
        }

        public String formatWebUrl() {
            return "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + webPort;
        }

        public InetSocketAddress resolveAddress() {
            return new InetSocketAddress(host, port);
        }
    }
}
