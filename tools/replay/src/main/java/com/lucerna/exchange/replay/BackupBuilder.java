package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Builds an operator's files from a {@link ReplaySource}: the snapshot of the latest registered checkpoint, which it
 * computes by replay, or the source's own start if that is later, and a log with the later entries and the earlier ones
 * that an archive may lack. They are the files of the cluster that is active at the end of the source.
 */
final class BackupBuilder {
    /** The entries lose their Raft terms and indexes. A restore replaces every operator's log, so any will do. */
    private static final long TERM = 1;

    /** Entries of a source, by their ordinals in its iteration. {@code endOrdinal} is exclusive. */
    private record EntryRange(long startOrdinal, long endOrdinal) {
        long getEntryCount() {
            return endOrdinal - startOrdinal;
        }
    }

    /** This build does not reproduce the registered checkpoint from the source's start. */
    static final class MismatchException extends IllegalStateException {
        private static final long serialVersionUID = 1L;

        MismatchException(String message) {
            super(message);
        }
    }

    private BackupBuilder() {}

    /** Fills {@code directory}. {@code registered} is null if the registry has no checkpoint. */
    static DataLocation buildBackup(
            ReplaySource source, @Nullable CheckpointCertificate registered, Path directory, LogSettings settings) {
        CheckpointCertificate certificate = source.findStartCheckpoint()
                .filter(checkpoint -> registered == null
                        || checkpoint.epoch() > registered.checkpoint().epoch())
                .flatMap(checkpoint -> source.findCertificate(checkpoint.epoch()))
                .orElse(registered);
        RestoredEpoch start = loadStartState(source, certificate);
        ClusterState state = start.cluster().copyState();
        DataLocation target = DataLocation.locateBackup(directory, state.getGeneration());
        writeSnapshot(start, state, source.openEntries(), certificate, target, () -> getAddress(state));
        int generation = findLastGeneration(source, start.cluster().copyState());
        // An archive's entries since its snapshot may exceed the log's max_bytes.
        EntryRange retained = certificate != null && source instanceof RecordedHistory
                ? findRetainedRange(source.openRetainedEntries(), certificate.checkpoint())
                : new EntryRange(0, 0);
        long baseIndex = generation == state.getGeneration() ? state.getPosition() - retained.getEntryCount() : 0;
        HistoryCopier.writeLog(
                target, "backup", settings, new LogAddress(generation, baseIndex, getTerm(baseIndex)), appender -> {
                    ReplaySource.Entries entries = source.openRetainedEntries();
                    LogEntry entry;
                    for (long ordinal = 0; (entry = entries.readNextEntry()) != null; ordinal++) {
                        if (ordinal >= retained.endOrdinal()
                                ? state.applyEntry(entry)
                                : ordinal >= retained.startOrdinal()) {
                            appender.appendEntry(
                                    TERM,
                                    EntryType.APPLICATION,
                                    entry.getBuffer(),
                                    entry.getOffset(),
                                    entry.getLength());
                        }
                    }
                });

        HistoryCopier.copyArchiveWatermark(source, target);
        return DataLocation.locateBackup(directory, generation);
    }

    /** Computes the snapshot of {@code registered}, which is later than the start of {@code history}, by replay. */
    static void writeRegisteredSnapshot(
            RecordedHistory history, CheckpointCertificate registered, DataLocation target) {
        RestoredEpoch start = loadStartState(history, registered);
        EntryCursor entries = history.openEntries();
        writeSnapshot(
                start, start.cluster().copyState(), entries, registered, target, () -> history.getAddress(entries));
    }

    private static RestoredEpoch loadStartState(ReplaySource source, @Nullable CheckpointCertificate target) {
        MarginWaivers waivers = target == null ? MarginWaivers.NONE : Replayer.findWaivers(source, target.checkpoint());
        RestoredEpoch start = source.loadStartState();
        start.engine().setMarginWaivers(waivers);
        return start;
    }

    /** Advances {@code state} to the checkpoint of {@code certificate}, unless that is null, and closes the engine. */
    private static void writeSnapshot(
            RestoredEpoch start,
            ClusterState state,
            ReplaySource.Entries entries,
            @Nullable CheckpointCertificate certificate,
            DataLocation target,
            Supplier<LogAddress> addressSupplier) {
        try (var machine = new StateMachine(state, start.engine())) {
            if (certificate != null) {
                var chain = new OutputChain(start.cluster().getOutputHash());
                executeEntries(machine, chain, entries, certificate.checkpoint());
                encodeSnapshot(machine, chain, certificate, target, addressSupplier.get());
            }
        }
    }

    /** Returns the longest run of consecutive positions that ends with the entry of {@code checkpoint}. It may be empty. */
    private static EntryRange findRetainedRange(ReplaySource.Entries entries, Checkpoint checkpoint) {
        long hashPrefix = LogEntry.getHashPrefix(checkpoint.outputHash());
        long startOrdinal = 0;
        long previousPosition = 0;
        LogEntry entry;
        for (long ordinal = 0; (entry = entries.readNextEntry()) != null; ordinal++) {
            startOrdinal = entry.getPosition() == previousPosition + 1 ? startOrdinal : ordinal;
            previousPosition = entry.getPosition();
            // A standby may have imported entries that the active cluster then lost.
            if (previousPosition == checkpoint.inputPosition()
                    && (entry.getExpectedHashPrefix() == LogEntry.NO_EXPECTED_HASH
                            || entry.getExpectedHashPrefix() == hashPrefix)) {
                return new EntryRange(startOrdinal, ordinal + 1);
            }
        }
        return new EntryRange(0, 0);
    }

    private static int findLastGeneration(ReplaySource source, ClusterState state) {
        ReplaySource.Entries entries = source.openEntries();
        for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
            state.applyEntry(entry);
        }
        return state.getGeneration();
    }

    private static LogAddress getAddress(ClusterState state) {
        return new LogAddress(state.getGeneration(), state.getPosition(), getTerm(state.getPosition()));
    }

    private static long getTerm(long index) {
        return index == 0 ? 0 : TERM;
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

    private static void encodeSnapshot(
            StateMachine machine,
            OutputChain chain,
            CheckpointCertificate certificate,
            DataLocation target,
            LogAddress address) {
        Checkpoint expected = certificate.checkpoint();
        String baseName = SnapshotFiles.getBaseName(expected.epoch());
        SnapshotFiles files = target.openSnapshotFiles();
        try (FrozenState frozen = machine.getEngine().freeze();
                VolumeFile file =
                        new DirectVolume(target.snapshotDirectory()).create(baseName + SnapshotFiles.CHUNKS)) {
            var encoder = new StateEncoder(
                    new FrozenEpoch(address, new ClusterChunk(machine.getState(), chain.copyHash()), frozen));
            encoder.startThreads();
            var buffer = new ExpandableArrayBuffer();
            for (ChunkDescriptor chunk; (chunk = encoder.encodeNextChunk(buffer)) != null; ) {
                files.writeChunk(file, chunk, buffer);
            }
            SnapshotManifest manifest =
                    encoder.finishEncoding(expected.exchangeId()).manifest();
            if (!manifest.getCheckpoint().equals(expected)) {
                throw new MismatchException(
                        "the source replays to " + manifest.getCheckpoint() + ", but the registry has " + expected);
            }
            files.writeManifest(baseName, manifest);
            files.writeCertificate(certificate);
        }
    }
}
