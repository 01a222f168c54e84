package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The settings that the administrator edits by hand, as the last bundles had them. They have no version of their own, so a change gives the
 * manifest a new one, by which hosts of every release with a manifest refuse the earlier bundles.
 */
final class BundledSettings {
    private BundledSettings() {}

    /** Brings the manifest and its exports up to date, before bundles are written. */
    static void updateManifest(Deployment deployment) {
        Path file = deployment.directory().resolve(".bundled-settings");
        String bundledText = Files.exists(file) ? TomlFiles.readText(file) : "";
        // A bundle deletes no file.
        if (bundledText.lines().count() > 1 && !Files.exists(deployment.getSettingsFile())) {
            DurableFiles.replaceFile(deployment.getSettingsFile(), "", DurableFiles.Access.PUBLIC);
        }
        String text = "faucet=" + deployment.exchange().registry().faucet() + " epoch_length_ms="
                + deployment.exchange().epochLengthMs() + "\n"
                + (Files.exists(deployment.getSettingsFile()) ? TomlFiles.readText(deployment.getSettingsFile()) : "");
        boolean isChanged = !text.equals(bundledText);
        deployment.updateManifest(draft -> draft.needsNewVersion = isChanged);
        if (isChanged) {
            DurableFiles.replaceFile(file, text, DurableFiles.Access.PUBLIC);
        }
    }
}
