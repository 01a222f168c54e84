package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.settlement.KeyChanges;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the key changes that the registry has and a history lacks. Only a restore makes such a history safe: it would otherwise accept
 * the revoked keys, and give the lost keys' ids and secrets to other traders.
 */
public final class KeyRollback {
    /** Starts the line with which {@code restore} reports them. */
    public static final String REPORT_PREFIX = "lost key changes: ";

    private static final int MAX_LISTED_COUNT = 10;

    private KeyRollback() {}

    /** Replays the log of an operator on this host, which may be running, and describes some of the changes that it lacks. */
    public static List<String> listLostChanges(Deployment deployment, String operatorName, KeyChanges registered) {
        DataLocation source = DataLocation.resolveSource(deployment, operatorName);
        return PrunableFiles.readWithRetries(source, _ -> {
            List<String> changes = new ArrayList<>();
            try (var history = new RecordedHistory(deployment, source, ReplaySource.Provider.NEWEST_EPOCH)) {
                new Replayer(history, _ -> Optional.empty(), new PrintWriter(Writer.nullWriter()))
                        .setFinalStateReader(engine -> {
                            changes.clear();
                            changes.addAll(
                                    listLostChanges(engine, ExchangeHistory.loadHistory(deployment), registered));
                        })
                        .replayHistory(Long.MAX_VALUE, (_, _, _, _) -> {});
            }
            return changes;
        });
    }

    /** Omits what an earlier restore, which wrote {@code history}, has dealt with. */
    static List<String> listLostChanges(Engine engine, ExchangeHistory history, KeyChanges registered) {
        Set<Integer> refusedKeyIds = history.parseRevokedKeyIds();
        Stream<String> issues = Stream.concat(
                        Stream.of(registered.maxIssuedKeyId()).filter(keyId -> keyId >= history.firstKeyId()),
                        Stream.of(registered.maxEngineKeyId()).filter(keyId -> keyId >= history.firstEngineKeyId()))
                .filter(keyId -> keyId > 0 && engine.findKeyId(keyId) != keyId)
                .map(keyId -> "the issue of key=" + keyId);
        Stream<String> revocations = registered.revokedKeyIds().stream()
                .filter(keyId -> !engine.isKeyRevoked(keyId) && !refusedKeyIds.contains(keyId))
                .map(keyId -> "the revocation of key=" + keyId);
        return Stream.concat(issues, revocations).limit(MAX_LISTED_COUNT).toList();
    }
}
