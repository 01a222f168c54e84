package com.lucerna.exchange.launcher;

import com.lucerna.exchange.archive.ArchiveSettings;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.gateway.GatewaySettings;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.webapi.server.WebSettings;

/** Reads {@code settings.toml} and the files that the manifest exports as every kind of server does, so that a mistake shows before a restart. */
public final class SettingsCheck {
    private SettingsCheck() {}

    public static void checkAllTables(Deployment deployment) {
        if (Deployment.isInitialized(deployment.directory())) {
            ManifestFile.checkExports(deployment);
        }
        OperatorLog.loadSettings(deployment);
        deployment.loadSettings("operator", OperatorSettings.class, OperatorSettings.DEFAULT);
        deployment.loadSettings("snapshot", SnapshotSettings.class, SnapshotSettings.DEFAULTS);
        deployment.loadSettings("gateway", GatewaySettings.class, GatewaySettings.DEFAULTS);
        deployment.loadSettings("web", WebSettings.class, WebSettings.DEFAULTS);
        deployment.loadSettings("archive", ArchiveSettings.class, ArchiveSettings.DEFAULTS);
    }
}
