package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes the files of an exchange whose every entry ends an epoch, so that index, position and epoch are equal. */
final class RecordedExchange {
    private static final List<SigningKey> KEYS = IntStream.range(0, 3)
            .mapToObj(id -> SigningKey.generateKey(new SplittableRandom(id)))
            .toList();

    final Deployment deployment;

    /** The operator's entry at this position has another time than the certified history. */
    long alteredPosition;

    private final Path scratchDirectory;

    RecordedExchange(Path directory) throws IOException {
        scratchDirectory = directory.resolve("scratch");
        deployment = new Deployment(
                directory.resolve("exchange"),
                new ExchangeConfig(
                        1,
                        "test",
                        "00".repeat(32),
                        10_000,
                        new ExchangeConfig.RegistryConfig("localhost", 6, 7, false),
                        List.of(new ExchangeConfig.GatewayConfig("localhost", 8, 9, 10, 1))));
        deployment.saveCluster(new ClusterConfig(
                1,
                1,
                0,
                RulesVersion.CURRENT,
                100,
                KEYS.stream()
                        .map(key -> new ClusterConfig.OperatorConfig(
                                "localhost",
                                1,
                                2,
                                3,
                                4,
                                5,
                                key.getVerifyingKey().toString()))
                        .toList()));
        Files.writeString(
                deployment.getSettingsFile(),
                "[log]\nsegment_bytes = 8192\nmax_bytes = 1048576\ncache_bytes = 16384\nmax_payload_bytes = 4096\n");
    }

    /** Gives operator 0 the entries after {@code baseIndex} up to {@code lastIndex}, and certified snapshots. */
    DataLocation writeOperator(long baseIndex, long lastIndex, long... snapshotEpochs) {
        DataLocation operator = DataLocation.locateOperator(deployment, 1, 0);
        DirectoryOwner owner = DirectoryOwner.describeOperator(deployment, deployment.loadCluster(1), 0);
        owner.claimDirectory(operator.logDirectory());
        owner.claimDirectory(operator.snapshotDirectory());
        writeEntries(operator, baseIndex, lastIndex, alteredPosition);
        for (long epoch : snapshotEpochs) {
            try (var scratch = new ScratchDirectory(scratchDirectory)) {
                DataLocation genesis = DataLocation.locateBackup(scratch.getPath(), 1);
                writeEntries(genesis, 0, epoch, /* alteredPosition= */ 0);
                CheckpointCertificate certificate = certifyEpoch(epoch);
                try (var history = new RecordedHistory(deployment, genesis, null)) {
                    DataLocation built =
                            buildBackup(history, certificate, scratch.getPath().resolve("built"));
                    StoredSnapshot.listSnapshots(built.snapshotDirectory())
                            .getFirst()
                            .copySnapshot(operator.snapshotDirectory());
                }
                operator.openSnapshotFiles().writeCertificate(certificate);
            }
        }
        return operator;
    }

    DataLocation buildBackup(ReplaySource source, CheckpointCertificate registered, Path directory) {
        return BackupBuilder.buildBackup(source, registered, directory, OfflineCommand.loadLogSettings(deployment));
    }

    CheckpointCertificate certifyEpoch(long epoch) {
        RestoredEpoch genesis = ReplaySource.createGenesis(deployment, deployment.loadCluster(1));
        var chain = new OutputChain(genesis.cluster().getOutputHash());
        try (var machine = new StateMachine(genesis.cluster().copyState(), genesis.engine())) {
            for (long position = 1; position <= epoch; position++) {
                var outputs = new OutputBuffer(0);
                machine.applyEntry(createEntry(position), outputs);
                chain.appendOutputs(
                        position, machine.getState().getTimeMs(), outputs.getArray(), 0, outputs.getLength());
            }
            try (FrozenState frozen = machine.getEngine().freeze()) {
                var encoder = new StateEncoder(new FrozenEpoch(
                        new LogAddress(1, epoch, 1), new ClusterChunk(machine.getState(), chain.copyHash()), frozen));
                var buffer = new ExpandableArrayBuffer();
                while (encoder.encodeNextChunk(buffer) != null) {
                    // Only the digest is needed.
                }
                Checkpoint checkpoint = encoder.finishEncoding(
                                deployment.exchange().exchangeId())
                        .manifest()
                        .getCheckpoint();
                return new CheckpointCertificate(
                        checkpoint,
                        IntStream.range(0, 2)
                                .mapToObj(id -> MemberSignature.signStatement(id, KEYS.get(id), checkpoint))
                                .toList());
            }
        }
    }

    /** Returns the positions of all entries in the log of {@code location}. */
    static List<Long> listPositions(DataLocation location) {
        try (var log = new OfflineLogReader(new DirectVolume(location.logDirectory()))) {
            var cursor = new EntryCursor(log, log.getBaseIndex());
            List<Long> positions = new ArrayList<>();
            for (LogEntry entry; (entry = cursor.readNextEntry()) != null; ) {
                positions.add(entry.getPosition());
            }
            return positions;
        }
    }

    private void writeEntries(DataLocation target, long baseIndex, long lastIndex, long alteredPosition) {
        HistoryCopier.writeLog(
                target,
                "test",
                OfflineCommand.loadLogSettings(deployment),
                new LogAddress(1, baseIndex, baseIndex == 0 ? 0 : 1),
                appender -> {
                    for (long position = baseIndex + 1; position <= lastIndex; position++) {
                        LogEntry entry = createEntry(position, position * 1000 + (position == alteredPosition ? 1 : 0));
                        appender.appendEntry(1, EntryType.APPLICATION, entry.getBuffer(), 0, LogEntry.HEADER_BYTES);
                    }
                });
    }

    static LogEntry createEntry(long position) {
        return createEntry(position, position * 1000);
    }

    private static LogEntry createEntry(long position, long timeMs) {
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        LogEntry.putHeader(buffer, 0, EntryKind.EPOCH_END, 1, position, timeMs);
        return new LogEntry().wrap(buffer, 0, LogEntry.HEADER_BYTES);
    }
}
