package com.lucerna.exchange.operator.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.service.FrozenEpoch;
import com.lucerna.exchange.operator.service.LogAddress;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.snapshot.format.ChunkDescriptor;
import com.lucerna.exchange.operator.snapshot.format.SnapshotFiles;
import com.lucerna.exchange.operator.snapshot.format.SnapshotManifest;
import com.lucerna.exchange.operator.snapshot.format.StateEncoder;
import com.lucerna.exchange.operator.state.ClusterChunk;
import com.lucerna.exchange.operator.state.ClusterState;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.operator.state.OutputChain;
import com.lucerna.exchange.operator.state.StateMachine;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.file.Path;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Builds an operator's files from a {@link ReplaySource}: the snapshot of the latest registered checkpoint, which it
 * computes by replay, or the source's own start if that is later, and a log with the later entries. They are the files of
 * the cluster that is active at the end of the source.
 */
final class BackupBuilder {
    /** The entries lose their Raft terms and indexes. A restore replaces every operator's log, so any will do. */
    private static final long TERM = 1;

    private BackupBuilder() {}

    /** Fills {@code directory}. {@code registered} is null if the registry has no checkpoint. */
    static DataLocation buildBackup(
            ReplaySource source, @Nullable CheckpointCertificate registered, Path directory, LogSettings settings) {
        CheckpointCertificate certificate = source.findStartCheckpoint()
                .filter(checkpoint -> registered == null
                        || checkpoint.epoch() > registered.checkpoint().epoch())
                .flatMap(checkpoint -> source.findCertificate(checkpoint.epoch()))
                .orElse(registered);
        RestoredEpoch start = source.loadStartState();
        ReplaySource.Entries entries = source.openEntries();
        ClusterState state = start.cluster().copyState();
        DataLocation target = DataLocation.locateBackup(directory, state.getGeneration());
        try (var machine = new StateMachine(state, start.engine())) {
            if (certificate != null) {
                var chain = new OutputChain(start.cluster().getOutputHash());
                executeEntries(machine, chain, entries, certificate.checkpoint());
                writeSnapshot(machine, chain, certificate, target);
            }
        }
        LogAddress address = getAddress(state);
        int generation = findLastGeneration(source, start.cluster().copyState());
        HistoryCopier.writeLog(
                target,
                "backup",
                settings,
                generation == address.generation() ? address : new LogAddress(generation, 0, 0),
                appender -> {
                    for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
                        if (state.applyEntry(entry)) {
                            appender.appendEntry(
                                    TERM,
                                    EntryType.APPLICATION,
                                    entry.getBuffer(),
                                    entry.getOffset(),
                                    entry.getLength());
                        }
                    }
                });
        return DataLocation.locateBackup(directory, generation);
    }

    private static int findLastGeneration(ReplaySource source, ClusterState state) {
        ReplaySource.Entries entries = source.openEntries();
        for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
            state.applyEntry(entry);
        }
        return state.getGeneration();
    }

    private static LogAddress getAddress(ClusterState state) {
        return new LogAddress(state.getGeneration(), state.getPosition(), state.getPosition() == 0 ? 0 : TERM);
    }

    private static void executeEntries(
            StateMachine machine, OutputChain chain, ReplaySource.Entries entries, Checkpoint checkpoint) {
        ClusterState state = machine.getState();
        var outputs = new OutputBuffer(0);
        while (state.getPosition() < checkpoint.inputPosition()) {
            LogEntry entry = entries.readNextEntry();
            if (entry == null) {
                throw RestoreCommand.createOutdatedSourceError("the source", state, checkpoint.epoch());
            }
            outputs.clear();
            if (machine.applyEntry(entry, outputs)) {
                chain.appendOutputs(state.getPosition(), state.getTimeMs(), outputs.getArray(), 0, outputs.getLength());
            }
        }
    }

    private static void writeSnapshot(
            StateMachine machine, OutputChain chain, CheckpointCertificate certificate, DataLocation target) {
        Checkpoint expected = certificate.checkpoint();
        String baseName = SnapshotFiles.getBaseName(expected.epoch());
        SnapshotFiles files = target.openSnapshotFiles();
        try (FrozenState frozen = machine.getEngine().freeze();
                VolumeFile file =
                        new DirectVolume(target.snapshotDirectory()).create(baseName + SnapshotFiles.CHUNKS)) {
            var encoder = new StateEncoder(new FrozenEpoch(
                    getAddress(machine.getState()), new ClusterChunk(machine.getState(), chain.copyHash()), frozen));
            var buffer = new ExpandableArrayBuffer();
            for (ChunkDescriptor chunk; (chunk = encoder.encodeNextChunk(buffer)) != null; ) {
                files.writeChunk(file, chunk, buffer);
            }
            SnapshotManifest manifest =
                    encoder.finishEncoding(expected.exchangeId()).manifest();
            if (!manifest.getCheckpoint().equals(expected)) {
                throw new UserInputException(
                        "the source replays to " + manifest.getCheckpoint() + ", but the registry has " + expected);
            }
            files.writeManifest(baseName, manifest);
            files.writeCertificate(certificate);
        }
    }
}
