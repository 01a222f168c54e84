package com.lucerna.exchange.config;

import java.nio.file.Path;

/** The directory with everything secret that one server, or the administrator, needs. */
public record KeyDirectory(Path path) {
    public static KeyDirectory resolveDirectory(Path deploymentDirectory, String nodeName) {
        return new KeyDirectory(deploymentDirectory.resolve("keys").resolve(nodeName));
    }

    public Path getCertificateFile() {
        return path.resolve("tls-certificate.pem");
    }

    public Path getTlsKeyFile() {
        return path.resolve("tls-key.pem");
    }

    /** Returns the TLS key that has been generated and awaits its certificate. */
    public Path getPendingTlsKeyFile() {
        return path.resolve("tls-key-pending.pem");
    }

    public Path getSigningKeyFile() {
        return path.resolve("signing.key");
    }

    /** Returns the public keys of a server that generates its own. The administrator has a copy. */
    public Path getPublicKeysFile() {
        return path.resolve("public-keys.toml");
    }

    /** Returns the file that exists from the generation of an operator's signing key until its first log exists. */
    public Path getNewOperatorMarker() {
        return path.resolve("log-not-created");
    }

    /** Returns the file that exists while a command creates the server, until the configuration names it. */
    public Path getUnfinishedMarker() {
        return path.resolve("server-not-configured");
    }

    /** Returns the file that exists once the registry has run. */
    public Path getDatabaseMarker() {
        return path.resolve("database-created");
    }
}
