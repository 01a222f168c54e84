package com.lucerna.exchange.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of {@code history.toml}, which {@code lucerna restore} writes when it replaces the exchange's history.
 *
 * @param historyId 0 until the first restore, and larger after each
 * @param restoredAtMs the Unix time of the last restore, or 0
 * @param firstAccountId the lowest id for a new account; a lost history may have given lower ones to traders
 * @param firstKeyId the same for API keys, whose secrets follow from their ids
 * @param revokedKeyIds the keys that were revoked before the last restore, separated by commas. Gateways refuse them, because
 *     the restored state may not. The file has this key only if there are any, so that an earlier release can read it otherwise.
 * @param firstEngineAccountId the lowest id for a sub-account, or 0 if no lost history had rules version 6. The file omits a 0.
 * @param firstEngineKeyId the same for the keys that owners create
 * @param keyRanges the key ids whose secrets depend on a history id. A later range overrides an earlier one. The file omits an empty list.
 */
public record ExchangeHistory(
        int formatVersion,
        long historyId,
        long restoredAtMs,
        int firstAccountId,
        int firstKeyId,
        String revokedKeyIds,
        int firstEngineAccountId,
        int firstEngineKeyId,
        List<KeyRange> keyRanges) {
    /** The key ids that were unused in the source of the restore that started {@code historyId}. Both ends are included. */
    public record KeyRange(long historyId, int firstKeyId, int lastKeyId) {}

    public static final ExchangeHistory ORIGINAL = new ExchangeHistory(Deployment.FORMAT_VERSION, 0, 0, 0, 0);
    public static final String FILE_NAME = "history.toml";

    private static final String REVOKED_KEY_IDS = "revoked_key_ids";
    private static final String KEY_RANGES = "key_ranges";
    private static final List<String> OPTIONAL_ID_KEYS = List.of("first_engine_account_id", "first_engine_key_id");
    private static final long MAX_TIME_MS = 1L << 48;

    public ExchangeHistory {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkRange("history_id", historyId, 0, MAX_TIME_MS);
        ConfigChecks.checkRange("restored_at_ms", restoredAtMs, 0, MAX_TIME_MS);
        var _ = parseKeyIds(revokedKeyIds);
        keyRanges = List.copyOf(keyRanges);
    }

    public ExchangeHistory(int formatVersion, long historyId, long restoredAtMs, int firstAccountId, int firstKeyId) {
        this(formatVersion, historyId, restoredAtMs, firstAccountId, firstKeyId, "", 0, 0, List.of());
    }

    /** Returns the history id from which the secret of {@code keyId} derives, so that no secret of a lost history fits it. */
    public long getKeyHistoryId(int keyId) {
        return keyRanges.reversed().stream()
                .filter(range -> keyId >= range.firstKeyId() && keyId <= range.lastKeyId())
                .mapToLong(KeyRange::historyId)
                .findFirst()
                .orElse(0);
    }

    public Set<Integer> parseRevokedKeyIds() {
        return parseKeyIds(revokedKeyIds);
    }

    public ExchangeHistory addRevokedKeyIds(Collection<Integer> keyIds) {
        String text = Stream.concat(parseRevokedKeyIds().stream(), keyIds.stream())
                .distinct()
                .sorted()
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        return new ExchangeHistory(
                formatVersion,
                historyId,
                restoredAtMs,
                firstAccountId,
                firstKeyId,
                text,
                firstEngineAccountId,
                firstEngineKeyId,
                keyRanges);
    }

    private static Set<Integer> parseKeyIds(String text) {
        try {
            return Stream.of(text.split(",", -1))
                    .filter(id -> !id.isBlank())
                    .map(id -> Integer.valueOf(id.strip()))
                    .collect(Collectors.toUnmodifiableSet());
        } catch (NumberFormatException e) {
            throw new UserInputException(REVOKED_KEY_IDS + " must be integers between commas: " + e.getMessage(), e);
        }
    }

    public static ExchangeHistory loadHistory(Deployment deployment) {
        Path file = deployment.directory().resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return ORIGINAL;
        }
        ObjectNode tree = TomlFiles.readTree(file);
        addOmittedKeys(tree);
        return TomlFiles.convertTree(tree, ExchangeHistory.class, file.toString());
    }

    /** Adds the keys that {@link #saveHistory} or an earlier release omits. */
    static void addOmittedKeys(ObjectNode tree) {
        tree.putIfAbsent(REVOKED_KEY_IDS, tree.stringNode(""));
        tree.putIfAbsent(KEY_RANGES, tree.arrayNode());
        OPTIONAL_ID_KEYS.forEach(key -> tree.putIfAbsent(key, tree.numberNode(0)));
    }

    public void saveHistory(Deployment deployment) {
        ObjectNode tree = TomlFiles.toTree(this);
        if (revokedKeyIds.isEmpty()) {
            tree.remove(REVOKED_KEY_IDS);
        }
        if (keyRanges.isEmpty()) {
            tree.remove(KEY_RANGES);
        }
        OPTIONAL_ID_KEYS.stream().filter(key -> tree.get(key).asInt() == 0).forEach(tree::remove);
        TomlFiles.write(deployment.directory().resolve(FILE_NAME), tree);
    }
}
