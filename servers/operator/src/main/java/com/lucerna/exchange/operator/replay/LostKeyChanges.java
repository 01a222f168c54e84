package com.lucerna.exchange.operator.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.operator.state.StateMachine;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the key changes that a restore loses: those in the registry, and those that the logs on this host hold after its source. */
final class LostKeyChanges {
    private final long sourcePosition;
    private final PrintWriter out;
    private final Set<Integer> revokedKeyIds;
    private int maxIssuedKeyId;

    LostKeyChanges(KeyChanges registered, long sourcePosition, PrintWriter out) {
        this.sourcePosition = sourcePosition;
        this.out = out;
        revokedKeyIds = new HashSet<>(registered.revokedKeyIds());
        maxIssuedKeyId = registered.maxIssuedKeyId();
    }

    /** Reads the archives, and the operators from {@code firstGeneration} on. */
    KeyChanges collectChanges(Deployment deployment, int firstGeneration) {
        for (int generation : deployment.listGenerations()) {
            for (int id = 0; id < deployment.loadCluster(generation).operators().size(); id++) {
                DataLocation operator = DataLocation.locateOperator(deployment, generation, id);
                if (generation >= firstGeneration
                        && Files.isDirectory(operator.logDirectory())
                        && OfflineLogReader.hasLog(new DirectVolume(operator.logDirectory()))) {
                    readSource(operator.name(), () -> Optional.of(new RecordedHistory(deployment, operator, null)));
                }
            }
        }
        for (int archiveId : deployment.listArchiveIds()) {
            String name = Deployment.getArchiveName(archiveId);
            if (Files.isDirectory(deployment.getDataDirectory(name))) {
                readSource(
                        name,
                        () -> ReplaySource.openProvidedSource(deployment, name, ReplaySource.Provider.NEWEST_EPOCH));
            }
        }
        return new KeyChanges(maxIssuedKeyId, List.copyOf(revokedKeyIds));
    }

    /** A restore follows the loss of disks, so no damage of another source may stop it. */
    private void readSource(String name, Supplier<Optional<ReplaySource>> opener) {
        try {
            opener.get().ifPresent(source -> {
                try (source) {
                    if (hasLaterEntry(source)) {
                        replayEntries(source);
                    }
                }
            });
        } catch (RuntimeException e) {
            out.println("warning: cannot search " + name + " for revoked keys: " + e.getMessage());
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
    private void replayEntries(ReplaySource source) {
        RestoredEpoch start = source.loadStartState();
        try (var machine = new StateMachine(start.cluster().copyState(), start.engine())) {
            var outputs = new OutputBuffer(0);
            ReplaySource.Entries entries = source.openEntries();
            for (LogEntry entry; (entry = entries.readNextEntry()) != null; outputs.clear()) {
                if (entry.getPosition() > sourcePosition) {
                    machine.getEngine().setKeyListener(this::addChange);
                }
                machine.applyEntry(entry, outputs);
            }
        }
    }

    private void addChange(int keyId, boolean isRevoked) {
        if (isRevoked) {
            revokedKeyIds.add(keyId);
        } else {
            maxIssuedKeyId = Math.max(maxIssuedKeyId, keyId);
        }
    }
}
