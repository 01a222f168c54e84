package com.lucerna.exchange.config;

import static com.lucerna.exchange.config.ConfigChecks.checkFormatVersion;
import static com.lucerna.exchange.config.ConfigChecks.checkHost;
import static com.lucerna.exchange.config.ConfigChecks.checkPort;

import java.net.InetSocketAddress;

/** The contents of {@code archive-<id>.toml}. Gateways send history reads to {@code port}. */
public record ArchiveConfig(int formatVersion, String host, int port, int statusPort) {
    public ArchiveConfig {
        checkFormatVersion(formatVersion);
        checkHost(host);
        checkPort("port", port);
        checkPort("status_port", statusPort);
    }

    public InetSocketAddress resolveAddress() {
        return new InetSocketAddress(host, port);
    }
}
