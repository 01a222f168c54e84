package com.lucerna.exchange.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.GatewayRevocations;
import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkSyncerTest {
    private static final Watermark WATERMARK = new Watermark(2, 1, 5, 50);
    private static final ReleasedHash HASH = new ReleasedHash(2, 1, 4, -77);

    @TempDir
    private Path directory;

    private boolean isDiskFull;

    private WatermarkSyncer startSyncer() throws IOException {
        return new WatermarkSyncer(directory, FaultyVolume.createVolume(directory, () -> isDiskFull), () -> {});
    }

    private WitnessState restartAndLoadState() throws IOException {
        return startSyncer().getStore().getSyncedState();
    }

    private static void syncEntry(WatermarkSyncer syncer, Watermark entry) {
        syncer.getStore().updateState(state -> state.addEntry(entry, HASH));
        syncer.doWork();
    }

    @Test
    void keepsTheHighestOfEachRecordWithoutAnOrderlyStop() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncer.getStore().updateState(state -> state.addGeneration(new GenerationRecord(2, 7, 0, 0)));
        syncer.getStore().updateState(state -> state.addGeneration(new GenerationRecord(2, 0, 4, 9)));
        syncEntry(syncer, WATERMARK);
        syncEntry(syncer, new Watermark(1, 9, 9, 40));

        WitnessState state = restartAndLoadState();
        assertThat(state.watermark()).isEqualTo(WATERMARK);
        assertThat(state.hash()).isEqualTo(HASH);
        assertThat(state.generations()).containsExactly(new GenerationRecord(2, 7, 4, 9));
    }

    @Test
    void migratesEarlyReleaseRecordsOnlyIntoASyncedState() throws IOException {
        syncEntry(startSyncer(), WATERMARK);
        ByteBuffer record = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);
        record.asLongBuffer().put(new long[] {2, 1, 9, 90, 2, 1, 9, -5});
        var checksum = new CRC32C();
        checksum.update(record.array(), 0, 64);
        record.putInt(64, (int) checksum.getValue());
        Path earlyReleaseFile = Files.write(directory.resolve(EarlyReleaseFile.FILE_NAME), record.array());
        startSyncer();
        assertThat(earlyReleaseFile).doesNotExist();

        WitnessState state = restartAndLoadState();
        assertThat(state.watermark()).isEqualTo(new Watermark(2, 1, 9, 90));
        assertThat(state.hash()).isEqualTo(new ReleasedHash(2, 1, 9, -5));

        Files.write(earlyReleaseFile, record.array());
        Files.delete(directory.resolve("watermark.json"));
        Files.delete(directory.resolve(WitnessFile.FILE_NAME));
        assertThat(restartAndLoadState()).isEqualTo(WitnessState.EMPTY);
        assertThat(restartAndLoadState()).isEqualTo(WitnessState.EMPTY);
    }

    @Test
    void keepsTheLatestGenerations() throws IOException {
        for (int generation = 1; generation <= 40; generation++) {
            var record = new GenerationRecord(generation, 7, 4, generation);
            WatermarkSyncer syncer = startSyncer();
            syncer.getStore().updateState(state -> state.addGeneration(record));
            syncer.doWork();
        }

        assertThat(restartAndLoadState().generations())
                .isEqualTo(IntStream.rangeClosed(9, 40)
                        .mapToObj(generation -> new GenerationRecord(generation, 7, 4, generation))
                        .toList());
    }

    @Test
    void reportsNothingAsSyncedUntilAFailedWriteHasBeenRepeated() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        isDiskFull = true;
        syncEntry(syncer, WATERMARK);
        assertThat(syncer.getStore().getSyncedState().watermark()).isEqualTo(Watermark.NONE);

        isDiskFull = false;
        syncer.doWork();
        assertThat(syncer.getStore().getSyncedState().watermark()).isEqualTo(WATERMARK);
    }

    @Test
    void repeatsAFailedWriteOfARevokedKeyWithoutAnotherSyncRequest() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncRevocationWithWriteFailure(syncer, 9);
        syncer.doWork();

        assertThat(new GatewayRevocations(directory).listKeyIds()).containsExactly(9);
        assertThat(syncer.getStore().getUnsyncedKeyIds()).isEmpty();
    }

    @Test
    void releasedRevocationSurvivesAKillAfterAFailedWrite() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncRevocationWithWriteFailure(syncer, 9);
        boolean isReleased = syncer.getStore().findUnsyncedState() == null;
        startSyncer().doWork();

        assertThat(!isReleased || new GatewayRevocations(directory).listKeyIds().anyMatch(keyId -> keyId == 9))
                .as("the record of a released revocation")
                .isTrue();
    }

    /** A write that extends the file would fail on a full disk. */
    @Test
    void preallocatesTheRevocationFileAndKeepsItsKeyIds() throws IOException {
        var revocations = new GatewayRevocations(directory);
        revocations.addKeyIds(List.of(9));
        WatermarkSyncer syncer = startSyncer();
        long allocatedBytes = Files.size(revocations.getFile());
        syncer.getStore().getUnsyncedKeyIds().add(Limits.MAX_ACCOUNT_ID);
        syncEntry(syncer, WATERMARK);
        startSyncer();

        assertThat(revocations.getFile()).hasSize(allocatedBytes);
        assertThat(revocations.listKeyIds()).containsExactly(9, Limits.MAX_ACCOUNT_ID);
        assertThat(revocations.listDamagedRanges()).isEmpty();
    }

    @Test
    void refusesAStartThatCannotPreallocateTheRevocationFile() throws IOException {
        Files.createDirectory(new GatewayRevocations(directory).getFile());

        assertThatThrownBy(this::startSyncer).hasMessageContainingAll("cannot allocate", "revoked-keys");
    }

    /** A directory at the path of {@code revoked-keys} causes an {@link IOException} during one sync. */
    private void syncRevocationWithWriteFailure(WatermarkSyncer syncer, int keyId) throws IOException {
        Path path = directory.resolve("revoked-keys");
        Files.deleteIfExists(path);
        Files.createDirectory(path);
        syncer.getStore().getUnsyncedKeyIds().add(keyId);
        syncEntry(syncer, WATERMARK);
        Files.delete(path);
    }

    @Test
    void isNoWitnessAfterDamageAlthoughTheLaggingJsonFileIsIntact() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncEntry(syncer, WATERMARK);
        syncer.saveJsonFile();
        byte[] bytes = Files.readAllBytes(directory.resolve(WitnessFile.FILE_NAME));
        bytes[Long.BYTES] ^= 1;
        Files.write(directory.resolve(WitnessFile.FILE_NAME), bytes);

        assertThat(restartAndLoadState()).isEqualTo(WitnessState.EMPTY);
        assertThat(restartAndLoadState()).isEqualTo(WitnessState.EMPTY);
    }

    @Test
    void isIncompleteWithOnlyTheLaggingJsonFile() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncer.getStore().updateState(WitnessState::markComplete);
        syncEntry(syncer, WATERMARK);
        syncer.saveJsonFile();
        assertThat(restartAndLoadState().isComplete()).isTrue();

        Files.delete(directory.resolve(WitnessFile.FILE_NAME));
        assertThat(restartAndLoadState().isComplete()).isFalse();
        assertThat(restartAndLoadState().isComplete()).isFalse();
    }

    @Test
    void exchangesItsWatermarkWithEarlierReleasesAndSurvivesDamageOfTheirFile() throws IOException {
        Path jsonFile = directory.resolve("watermark.json");
        String json =
                "{\"formatVersion\":1,\"released\":{\"generation\":2,\"term\":1,\"logIndex\":%d,\"position\":50}}";
        Files.writeString(jsonFile, json.formatted(5));
        WatermarkSyncer syncer = startSyncer();
        assertThat(syncer.getStore().getSyncedState().watermark()).isEqualTo(WATERMARK);
        syncEntry(syncer, new Watermark(2, 1, 6, 50));
        syncer.onClose();
        assertThat(Files.readString(jsonFile).strip()).isEqualTo(json.formatted(6));

        Files.writeString(jsonFile, "format_ver");
        assertThat(restartAndLoadState().watermark()).isEqualTo(new Watermark(2, 1, 6, 50));
    }

    @Test
    void adoptsNoWatermarkFromAJsonFileWithAChangedBit() throws IOException {
        WatermarkSyncer syncer = startSyncer();
        syncEntry(syncer, WATERMARK);
        syncer.onClose();
        Path jsonFile = directory.resolve("watermark.json");
        byte[] content = Files.readAllBytes(jsonFile);

        for (int index = 0; index < content.length; index += content[index] == ' ' ? 16 : 1) {
            byte[] damagedContent = content.clone();
            damagedContent[index] ^= 2;
            Files.write(jsonFile, damagedContent);
            assertThat(restartAndLoadState().watermark()).as("index=%d", index).isEqualTo(WATERMARK);
        }
    }

    @Test
    void startsAsAWitnessOfTheRestoredClusterOnlyOnce() throws IOException {
        new RestoredGateway(1, 2).saveMarker(directory);
        assertThat(restartAndLoadState().isComplete()).isTrue();
        assertThat(restartAndLoadState().watermark()).isEqualTo(new Watermark(2, 0, 0, 0));
        assertThat(restartAndLoadState().watermark()).isEqualTo(new Watermark(2, 0, 0, 0));
        Files.delete(directory.resolve("watermark.json"));
        Files.delete(directory.resolve(WitnessFile.FILE_NAME));
        assertThat(restartAndLoadState().watermark()).isEqualTo(Watermark.NONE);
    }

    @Test
    void startsAsNoWitnessWithADamagedRestoreMarker() throws IOException {
        Files.write(directory.resolve("restored.toml"), new byte[] {(byte) 0xff, (byte) 0xfe});

        assertThat(restartAndLoadState().isComplete()).isFalse();
    }

    @Test
    void refusesAStartThatCannotSaveAndKeepsTheRestoreMarker() throws IOException {
        new RestoredGateway(1, 2).saveMarker(directory);
        isDiskFull = true;

        assertThatThrownBy(this::startSyncer).hasMessageContaining("cannot save witness-v1");
        assertThat(RestoredGateway.findMarker(directory)).isPresent();
        assertThat(Files.exists(directory.resolve(WitnessFile.FILE_NAME), LinkOption.NOFOLLOW_LINKS))
                .as("a remnant that the next start would take for damage")
                .isFalse();
    }
}
