package com.lucerna.exchange.config;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The contents of {@code registry-mirror.toml}: the server that holds the second copy of the registry's journal. Without
 * that file, the registry itself writes the second copy, to the mirror's data directory.
 */
public record MirrorConfig(int formatVersion, String host, int port, int statusPort) {
    public static final String NODE_NAME = "registry-mirror";

    public MirrorConfig {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkHost(host);
        ConfigChecks.checkPort("port", port);
        ConfigChecks.checkPort("status_port", statusPort);
    }

    public static Path getFile(Deployment deployment) {
        return deployment.directory().resolve(NODE_NAME + ".toml");
    }

    public static Optional<MirrorConfig> findConfig(Deployment deployment) {
        return Optional.of(getFile(deployment))
                .filter(Files::exists)
                .map(file -> TomlFiles.read(file, MirrorConfig.class));
    }

    public URI createUri() {
        return new ExchangeConfig.RegistryConfig(host, port, statusPort, false).createUri("https");
    }
}
