package com.lucerna.exchange.config;

import java.io.UncheckedIOException;

/** Follows the manifest file of a running server. A missing, damaged or older file changes nothing. Thread-safe. */
public final class ManifestReloader {
    private static final System.Logger LOGGER = System.getLogger(ManifestReloader.class.getName());

    private final Deployment deployment;
    private volatile DeploymentManifest manifest;
    private String lastFailure = "";

    public ManifestReloader(Deployment deployment) {
        this.deployment = deployment;
        manifest = deployment.loadManifest();
    }

    /** Returns the result of the last reload, without blocking. */
    public DeploymentManifest getManifest() {
        return manifest;
    }

    /** Reads the file, and returns the latest valid manifest. */
    public synchronized DeploymentManifest reloadManifest() {
        try {
            DeploymentManifest latest = deployment.loadManifest();
            if (!latest.isDerivedFrom(manifest)) {
                throw new UserInputException(
                        "the file has version=" + latest.getVersion() + ", which is not derived from it");
            }
            manifest = latest;
            lastFailure = "";
        } catch (UserInputException | UncheckedIOException exception) {
            if (!lastFailure.equals(exception.toString())) {
                lastFailure = exception.toString();
                LOGGER.log(
                        System.Logger.Level.WARNING,
                        "keeping manifest version=" + manifest.getVersion() + ": " + exception.getMessage());
            }
        }
        return manifest;
    }
}
