package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.GatewayRevocations;
import com.lucerna.exchange.config.RevocationRecords;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.execution.EngineStallDetector;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the key changes that a restore loses: those in the registry, and those that the logs on this host hold after its source. */
final class LostKeyChanges {
    private final long sourcePosition;
    private final PrintWriter out;
    private final Set<Integer> revokedKeyIds;
    private int maxIssuedKeyId;
    private int maxEngineKeyId;

    /** The last position that was replayed from the current archive, or the source's if that is later. */
    private volatile long searchedPosition;

    LostKeyChanges(KeyChanges registered, long sourcePosition, PrintWriter out) {
        this.sourcePosition = sourcePosition;
        this.out = out;
        revokedKeyIds = new HashSet<>(registered.revokedKeyIds());
        addChange(registered.maxIssuedKeyId(), /* isRevoked= */ false);
        addChange(registered.maxEngineKeyId(), /* isRevoked= */ false);
    }

    /** Returns the keys of the administrator's and the gateways' records, and all that their revocation would revoke in {@code restored}. */
    static Set<Integer> listRecordedKeyIds(Deployment deployment, Engine restored) {
        Set<Integer> keyIds = new HashSet<>();
        var pendingIds = new ArrayDeque<>(new RevocationRecords(deployment).listKeyIds());
        listGatewayRecords(deployment)
                .flatMapToInt(LostKeyChanges::listReadableKeyIds)
                .filter(keyId -> !restored.isKeyRevoked(keyId))
                .forEach(pendingIds::add);
        for (Integer keyId; (keyId = pendingIds.poll()) != null; ) {
            if (keyIds.add(keyId)) {
                IntStream.of(restored.listCreatedKeyIds(keyId)).forEach(pendingIds::add);
            }
        }
        return keyIds;
    }

    /** The gateways need no list of the keys that {@code restored} refuses itself, which grows with the exchange's age. */
    static KeyChanges omitRevokedKeys(KeyChanges registered, Engine restored) {
        return new KeyChanges(
                registered.maxIssuedKeyId(),
                registered.revokedKeyIds().stream()
                        .filter(keyId -> !restored.isKeyRevoked(keyId))
                        .toList(),
                registered.maxEngineKeyId());
    }

    /** Adds the result of {@link #listRecordedKeyIds}, and reads the archives and the operators from {@code firstGeneration} on. */
    KeyChanges collectChanges(Deployment deployment, int firstGeneration, Set<Integer> recordedKeyIds) {
        recordedKeyIds.forEach(keyId -> addChange(keyId, /* isRevoked= */ true));
        listGatewayRecords(deployment).forEach(this::reportDamage);
        for (int generation : deployment.listGenerations()) {
            for (int id = 0; id < deployment.loadCluster(generation).operators().size(); id++) {
                DataLocation operator = DataLocation.locateOperator(deployment, generation, id);
                if (generation >= firstGeneration
                        && Files.isDirectory(operator.logDirectory())
                        && OfflineLogReader.hasLog(new DirectVolume(operator.logDirectory()))) {
                    readSource(
                            operator.name(),
                            () -> Optional.of(new RecordedHistory(deployment, operator, null)),
                            this::searchEntries);
                }
            }
        }
        for (int archiveId : deployment.listArchiveIds()) {
            String name = Deployment.getArchiveName(archiveId);
            if (Files.isDirectory(deployment.getDataDirectory(name))) {
                searchArchive(name, epoch -> ReplaySource.openProvidedSource(deployment, name, epoch));
            }
        }
        return copyChanges();
    }

    /** A replay that was given up as stalled may still run. */
    private synchronized KeyChanges copyChanges() {
        return new KeyChanges(maxIssuedKeyId, List.copyOf(revokedKeyIds), maxEngineKeyId);
    }

    /** {@link #reportDamage} reports the failure. */
    private static IntStream listReadableKeyIds(GatewayRevocations records) {
        try {
            return records.listKeyIds();
        } catch (UncheckedIOException _) {
            return IntStream.empty();
        }
    }

    private void reportDamage(GatewayRevocations records) {
        String name = records.getFile().toString();
        try {
            records.listDamagedRanges()
                    .forEach(range -> printWarning(name, "the block of the ids " + range + " is damaged"));
        } catch (UncheckedIOException e) {
            printWarning(name, String.valueOf(e.getCause()));
        }
    }

    private static Stream<GatewayRevocations> listGatewayRecords(Deployment deployment) {
        return deployment.loadManifest().listGatewayIds().stream()
                .map(id -> new GatewayRevocations(deployment.getDataDirectory(Deployment.getGatewayName(id))));
    }

    /**
     * Replays from the last intact state up to the source's position, and after a hole or damage from the next state.
     *
     * @param opener opens the archive at a start epoch, or at its oldest state for null
     */
    void searchArchive(String name, Function<@Nullable Long, Optional<ReplaySource>> opener) {
        NavigableMap<Long, Long> startEpochs = new TreeMap<>();
        readSource(name, () -> opener.apply(null), source -> startEpochs.putAll(source.listStartEpochs()));
        searchedPosition = sourcePosition;
        for (long epoch :
                startEpochs.headMap(sourcePosition, true).descendingMap().values()) {
            if (readSource(
                    name,
                    () -> opener.apply(epoch),
                    source -> source.loadStartState().engine().close())) {
                readSource(name, () -> opener.apply(epoch), this::searchEntries);
                break;
            }
        }
        for (Map.Entry<Long, Long> start :
                startEpochs.tailMap(sourcePosition, false).entrySet()) {
            if (start.getKey() > searchedPosition) {
                printWarning(
                        name,
                        "the entries from position=" + (searchedPosition + 1) + " to position=" + start.getKey()
                                + " cannot be replayed");
                searchedPosition = start.getKey();
                readSource(name, () -> opener.apply(start.getValue()), this::searchEntries);
            }
        }
    }

    /** Returns false after a failure. A restore follows the loss of disks, so no damage of another source may stop it. */
    private boolean readSource(String name, Supplier<Optional<ReplaySource>> opener, Consumer<ReplaySource> reader) {
        try {
            opener.get().ifPresent(source -> {
                try (source) {
                    reader.accept(source);
                }
            });
            return true;
        } catch (RuntimeException e) {
            printWarning(name, String.valueOf(e.getMessage()));
            return false;
        }
    }

    private void printWarning(String name, String reason) {
        out.println("warning: cannot search " + name + " for revoked keys: " + reason);
    }

    private void searchEntries(ReplaySource source) {
        if (hasLaterEntry(source)) {
            // The log of an operator can end with an input that stopped every engine.
            StallWatchdog.runReplay(progress -> replayEntries(source, progress)).ifPresent(failure -> {
                throw new IllegalStateException(failure.getMessage(), failure);
            });
        }
    }

    private boolean hasLaterEntry(ReplaySource source) {
        ReplaySource.Entries entries = source.openEntries();
        for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
            if (entry.getPosition() > sourcePosition) {
                return true;
            }
        }
        return false;
    }

    /** Only the engine can tell a signed command that took effect from one that a trader forged. */
    private void replayEntries(ReplaySource source, LongConsumer progress) {
        RestoredEpoch start = source.loadStartState();
        try (var machine = new StateMachine(start.cluster().copyState(), start.engine())) {
            var outputs = new OutputBuffer(0);
            ReplaySource.Entries entries = source.openEntries();
            for (LogEntry entry; (entry = entries.readNextEntry()) != null; outputs.clear()) {
                if (entry.getPosition() > sourcePosition) {
                    machine.getEngine().setKeyListener(this::addChange);
                }
                progress.accept(entry.getPosition());
                machine.applyEntry(entry, outputs);
                progress.accept(EngineStallDetector.IDLE);
                if (entry.getPosition() > searchedPosition) {
                    searchedPosition = entry.getPosition();
                }
            }
        }
    }

    private synchronized void addChange(int keyId, boolean isRevoked) {
        if (Limits.isEngineId(keyId)) {
            maxEngineKeyId = Math.max(maxEngineKeyId, keyId);
        } else {
            maxIssuedKeyId = Math.max(maxIssuedKeyId, keyId);
        }
        if (isRevoked) {
            revokedKeyIds.add(keyId);
        }
    }
}
