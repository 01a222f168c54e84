package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.registry.StoredRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.volume.Volume;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a log, a snapshot and a registry database that an earlier build wrote. A failure means that this build cannot
 * take over from that one. docs/schema-changes.md says when and how to regenerate the archive.
 */
class RecordedDataTest {
    static final int RELEASED_RULES_VERSION = 2;
    static final int BUYER_ID = 11;
    static final long WITHDRAWN_AMOUNT = 12_500_000;

    @TempDir
    Path directory;

    private Path backup;

    @BeforeEach
    void extractReleasedArchive() throws IOException {
        backup = directory.resolve("backup");
        extractArchive(RELEASED_RULES_VERSION, directory);
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V3, RulesVersion.V4, RulesVersion.V5, RulesVersion.V6})
    void replaysToTheRegisteredDigestsAndPaysTheRecordedWithdrawal(int rulesVersion, @TempDir Path recording)
            throws IOException {
        extractArchive(rulesVersion, recording);
        String output = CommandRun.runCommand(recording, "replay", recording.resolve("backup"), "--offline")
                .expectSuccess();

        try (StoredRegistry stored = RegistryMigrationTest.openRegistry(recording)) {
            Registry registry = stored.getRegistry();
            Checkpoint latest = registry.findLatestCheckpoint().orElseThrow().checkpoint();
            assertThat(latest.rulesVersion()).isEqualTo(rulesVersion);
            assertThat(output).contains("status=loaded", "state_digest=" + latest.stateDigest() + " status=reproduced");
            assertThat(CommandRun.runCommand(recording, "replay", recording.resolve("genesis-backup"), "--offline")
                            .expectSuccess())
                    .contains("state_digest=" + latest.stateDigest() + " status=reproduced");
            assertThat(registry.claimWithdrawal(
                                    registry.findWithdrawalProof(BUYER_ID).orElseThrow())
                            .paidAmount())
                    .isEqualTo(WITHDRAWN_AMOUNT);
        }
    }

    @Test
    void replayFailsWhenTheStateDiffersFromItsCheckpoint() throws IOException {
        // The epoch length at genesis is part of the state.
        Path file = directory.resolve("lucerna.toml");
        Files.writeString(file, Files.readString(file).replace("epoch_length_ms = ", "epoch_length_ms = 1"));
        assertThat(CommandRun.runCommand(directory, "replay", directory.resolve("genesis-backup"), "--offline")
                        .expectFailure())
                .contains("differs from its signed checkpoint");
    }

    @Test
    void replayRefusesADamagedSnapshot() throws IOException {
        Path chunkFile = findSnapshotFile(backup, ".chunks");
        byte[] bytes = Files.readAllBytes(chunkFile);
        bytes[Volume.BLOCK_BYTES] ^= 1;
        Files.write(chunkFile, bytes);
        assertThat(CommandRun.runCommand(directory, "replay", backup, "--offline")
                        .expectFailure())
                .contains("is damaged at fileOffset=4096");
    }

    @Test
    void diffNamesThePositionRecordAndFieldOfAWrongFee() throws IOException {
        Path trace = directory.resolve("first.trace");
        CommandRun.runCommand(directory, "replay", backup, "--offline", "--trace", trace)
                .expectSuccess();
        CommandRun.runCommand(directory, "diff", trace, trace).expectSuccess();

        var bytes = new UnsafeBuffer(Files.readAllBytes(trace));
        int header = MessageWriter.getEarlierHeader(FillEventDecoder.TEMPLATE_ID, MessageVersions.FIRST);
        int fillOffset = IntStream.range(0, bytes.capacity() - Integer.BYTES)
                .filter(offset -> bytes.getInt(offset, ByteOrder.LITTLE_ENDIAN) == header)
                .findFirst()
                .orElseThrow();
        int feeOffset = fillOffset + Messages.HEADER_BYTES + FillEventDecoder.feeEncodingOffset();
        long fee = bytes.getLong(feeOffset, ByteOrder.LITTLE_ENDIAN);
        bytes.putLong(feeOffset, fee + 1, ByteOrder.LITTLE_ENDIAN);
        Path otherTrace = Files.write(directory.resolve("second.trace"), bytes.byteArray());
        assertThat(CommandRun.runCommand(directory, "diff", trace, otherTrace).expectFailure())
                .contains(
                        "outputs differ at position=",
                        "record=FillEvent[",
                        "field=fee left=" + fee + " right=" + (fee + 1),
                        "input: PlaceOrder[");
    }

    @Test
    void diffNamesTheRecordAndFieldOfTwoSnapshots() throws IOException {
        String output = CommandRun.runCommand(
                        directory,
                        "diff",
                        findSnapshotFile(backup, ".manifest"),
                        findSnapshotFile(directory.resolve("later-backup"), ".manifest"))
                .expectFailure();
        assertThat(output)
                .contains("chunk=0: record=cluster[0] field=position")
                .containsPattern("chunk=[1-9]\\d*: record=\\w+\\[\\d+] field=\\w+ left=");
    }

    private static Path findSnapshotFile(Path backupDirectory, String extension) throws IOException {
        try (Stream<Path> files = Files.list(backupDirectory.resolve("snapshots"))) {
            return files.filter(file -> file.toString().endsWith(extension))
                    .findFirst()
                    .orElseThrow();
        }
    }

    static Path getArchiveFile(int rulesVersion) {
        return Path.of("src/test/resources/recorded-exchange-rules-" + rulesVersion + ".zip");
    }

    static void extractArchive(int rulesVersion, Path target) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(getArchiveFile(rulesVersion))) {
            copyFiles(archive.getPath("/"), target);
        }
    }

    static void copyFiles(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = target.resolve(source.relativize(file).toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }
}
