package com.lucerna.exchange.config;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The contents of {@code history.toml}, which {@code lucerna restore} writes when it replaces the exchange's history.
 *
 * @param historyId 0 until the first restore, and larger after each
 * @param restoredAtMs the Unix time of the last restore, or 0
 * @param firstAccountId the lowest id for a new account; a lost history may have given lower ones to traders
 * @param firstKeyId the same for API keys, whose secrets follow from their ids
 */
public record ExchangeHistory(
        int formatVersion, long historyId, long restoredAtMs, int firstAccountId, int firstKeyId) {
    public static final ExchangeHistory ORIGINAL = new ExchangeHistory(Deployment.FORMAT_VERSION, 0, 0, 0, 0);
    public static final String FILE_NAME = "history.toml";

    private static final long MAX_TIME_MS = 1L << 48;

    public ExchangeHistory {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkRange("history_id", historyId, 0, MAX_TIME_MS);
        ConfigChecks.checkRange("restored_at_ms", restoredAtMs, 0, MAX_TIME_MS);
    }

    public static ExchangeHistory loadHistory(Deployment deployment) {
        Path file = deployment.directory().resolve(FILE_NAME);
        return Files.exists(file) ? TomlFiles.read(file, ExchangeHistory.class) : ORIGINAL;
    }

    public void saveHistory(Deployment deployment) {
        TomlFiles.write(deployment.directory().resolve(FILE_NAME), this);
    }
}
