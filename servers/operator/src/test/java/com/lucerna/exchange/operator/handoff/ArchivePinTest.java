package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivePinTest {
    private static final long SECOND_NS = 1_000_000_000;

    @TempDir
    Path directory;

    private final ArchivePin pin = new ArchivePin();

    private static ArchiveSlot createReport(long position, long firstPosition, long continuousPosition) {
        return new ArchiveSlot(0, firstPosition, continuousPosition, position, 0);
    }

    /** Returns the state in the snapshot after an epoch end that logs the progress of {@code leader}. */
    static ClusterState logProgress(ArchivePin leader) {
        byte[] payload = leader.getProgress().encode();
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + payload.length]);
        LogEntry.putHeader(buffer, 0, EntryKind.EPOCH_END, 1, 1, 0);
        buffer.putBytes(LogEntry.HEADER_BYTES, payload);
        ClusterState state = ClusterState.createGenesis(1, RulesVersion.V5);
        state.applyEntry(new LogEntry().wrap(buffer, 0, buffer.capacity()));
        byte[] chunk = new ClusterChunk(state, new byte[OutputChain.HASH_BYTES]).encode();
        return ClusterChunk.decode(new UnsafeBuffer(chunk), 0, chunk.length).copyState();
    }

    /** Returns {@link #pin}, and the pins of operators that know only its snapshot, its file or its status. */
    private List<ArchivePin> listInformedPins() {
        var restoredPin = new ArchivePin();
        restoredPin.observeState(logProgress(pin));
        new WatermarkFile(directory).saveWatermark(pin.getWatermark());
        var restartedPin = new ArchivePin();
        restartedPin.restoreWatermark(new WatermarkFile(directory).loadWatermark());
        var peerPin = new ArchivePin();
        peerPin.mergeWatermark(pin.getWatermark());
        return List.of(pin, restoredPin, restartedPin, peerPin);
    }

    @Test
    void pinsNothingWithoutAnArchive() {
        pin.sampleState(2, 8, 0, 8, 0);

        assertThat(pin.isPinning(1)).isFalse();
        assertThat(pin.findAlarm(Long.MAX_VALUE, 100 * SECOND_NS)).isEmpty();
        pin.enablePin();
        assertThat(pin.isPinning(1)).isTrue();
    }

    @Test
    void pinsAfterARestartForAnArchiveThatOnlyReported() {
        pin.recordReport(createReport(8, 1, 1));

        assertThat(listInformedPins()).allMatch(each -> each.isPinning(1));
    }

    @Test
    void snapshotTellsHowFarEachArchiveIs() {
        List<ArchiveSlot> slots = List.of(new ArchiveSlot(0, 1, 1, 90, 900), new ArchiveSlot(70, 2, 30, 40, 400));
        slots.forEach(pin::recordReport);
        var restoredPin = new ArchivePin();

        restoredPin.observeState(logProgress(pin));

        assertThat(restoredPin.getProgress().slots()).isEqualTo(slots);
        assertThat(restoredPin.getWatermark()).isEqualTo(pin.getWatermark());
    }

    @Test
    void newArchiveAndDeclarationAreLoggedWithoutDelay() {
        List<Runnable> changes = List.of(
                () -> pin.recordReport(createReport(8, 1, 1)),
                pin::declareArchivesLost,
                () -> pin.recordReport(createReport(20, 15, 15)));
        for (Runnable change : changes) {
            ClusterState state = logProgress(pin);
            assertThat(pin.isLoggingDue(state)).isFalse();
            change.run();
            assertThat(pin.isLoggingDue(state)).isTrue();
        }
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @ValueSource(ints = {RulesVersion.V4, RulesVersion.V5})
    void storesEachChangeThatTheLogLacks(int rulesVersion) {
        pin.enablePin();
        ClusterState state =
                rulesVersion == RulesVersion.V5 ? logProgress(pin) : ClusterState.createGenesis(1, rulesVersion);
        pin.sampleState(5, 50, 0, 50, 0);
        List<Runnable> changes = List.of(
                () -> pin.recordReport(createReport(8, 1, 1)),
                () -> pin.recordReport(createReport(60, 1, 1)),
                pin::declareArchivesLost);
        for (Runnable change : changes) {
            change.run();
            pin.observeState(state);
            assertThat(pin.isLoggingDue(state))
                    .isEqualTo(rulesVersion == RulesVersion.V5
                            && !pin.getWatermark().awaitsArchive());
            assertThat(pin.getStoredWatermark()).isEqualTo(pin.getWatermark());
        }
    }

    @Test
    void keepsTheArchivedEntryAndAllLaterOnes() {
        pin.enablePin();
        for (long position = 1; position <= 20_000; position++) {
            pin.sampleState(1 + position / 10, position, 0, position, position * SECOND_NS);
            assertThat(pin.isPinning(1)).isTrue();
        }

        pin.recordReport(createReport(19_990, 1, 1));
        assertThat(pin.isPinning(1998)).isFalse();
        assertThat(pin.isPinning(1999))
                .as("the epoch that ends at the archived position")
                .isTrue();
        pin.recordReport(createReport(19_991, 1, 1));
        assertThat(pin.isPinning(1999)).isFalse();
    }

    @ParameterizedTest(name = "firstPosition={0} continuousPosition={1}")
    @CsvSource({"80, 80", "15, 15", "1, 80"})
    void archiveThatLacksArchivedEntriesReleasesNothing(long firstPosition, long continuousPosition) {
        pin.recordReport(createReport(20, 1, 1));

        for (ArchivePin each : listInformedPins()) {
            LongStream.rangeClosed(20, 99)
                    .forEach(position -> each.sampleState(position / 10, position, 0, position, position * SECOND_NS));
            each.recordReport(createReport(100, firstPosition, continuousPosition));
            assertThat(each.isPinning(2)).isTrue();
            assertThat(each.findAlarm(Long.MAX_VALUE, 100 * SECOND_NS).orElseThrow())
                    .contains("do not count");

            each.declareArchivesLost();
            each.recordReport(createReport(100, firstPosition, continuousPosition));
            assertThat(each.isPinning(8)).isFalse();
            assertThat(each.isUnarchived(101)).isTrue();
        }
    }

    /** Another archive has the entries before position 30, and this one copies them from it. */
    @Test
    void holeInReleasedEntriesDoesNotMatter() {
        pin.recordReport(new ArchiveSlot(1, 1, 1, 60, 0));

        for (ArchivePin each : listInformedPins()) {
            each.sampleState(9, 90, 0, 90, 0);
            each.recordReport(createReport(100, 1, 30));
            assertThat(each.isPinning(8)).isFalse();
        }
    }

    @Test
    void declarationOutlivesARestartAndEndsWhenAnArchiveIsCurrent() {
        pin.recordReport(createReport(20, 1, 1));
        pin.declareArchivesLost();

        for (ArchivePin each : listInformedPins()) {
            each.enablePin();
            each.sampleState(2, 20, 0, 20, 0);
            each.sampleState(9, 90, 0, 90, SECOND_NS);
            each.recordEpochEnd(80, 0);
            // The archive returns at its old position, and then skips the pruned entries.
            each.recordReport(createReport(20, 1, 1));
            each.recordEpochEnd(85, 0);
            assertThat(each.isUnarchived(85)).isFalse();
            assertThat(each.findAlarm(Long.MAX_VALUE, 100 * SECOND_NS)).isEmpty();
            each.recordReport(createReport(100, 1, 81));
            assertThat(each.getPrunableIndex()).isEqualTo(90);
        }
    }

    @Test
    void declarationReachesAPeerAndSoDoesItsEnd() {
        pin.recordReport(createReport(20, 1, 1));
        var peer = new ArchivePin();
        peer.mergeWatermark(pin.getWatermark());

        peer.declareArchivesLost();
        peer.mergeWatermark(pin.getWatermark());
        pin.mergeWatermark(peer.getWatermark());
        assertThat(List.of(pin, peer)).noneMatch(each -> each.getWatermark().awaitsArchive());

        peer.recordReport(createReport(90, 80, 80));
        peer.mergeWatermark(pin.getWatermark());
        pin.mergeWatermark(peer.getWatermark());
        assertThat(List.of(pin, peer)).allMatch(each -> each.isUnarchived(100) && !each.isUnarchived(90));
    }

    @ParameterizedTest(name = "position={0} continuousPosition={1}")
    @CsvSource({"20, 1", "460, 446"})
    void returningArchiveDoesNotDisplaceItsReplacement(long position, long continuousPosition) {
        pin.declareArchivesLost();
        pin.recordReport(createReport(450, 189, 189));

        for (ArchivePin each : listInformedPins()) {
            each.recordReport(new ArchiveSlot(1, 1, continuousPosition, position, 0));
            each.recordReport(createReport(500, 189, 189));
            assertThat(each.isUnarchived(500)).isFalse();
        }
    }

    @ParameterizedTest(name = "firstPosition={0} continuousPosition={1}")
    @CsvSource({"80, 80", "1, 80"})
    void operatorThatKnowsNothingRequiresTheWholeHistory(long firstPosition, long continuousPosition) {
        pin.recordReport(createReport(20, 1, 1));
        var emptyPeer = new ArchivePin();

        emptyPeer.recordReport(createReport(100, firstPosition, continuousPosition));
        pin.mergeWatermark(emptyPeer.getWatermark());
        assertThat(emptyPeer.isUnarchived(1)).isTrue();
        assertThat(pin.isUnarchived(21)).isTrue();

        emptyPeer.recordReport(createReport(100, 1, 1));
        pin.mergeWatermark(emptyPeer.getWatermark());
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    /** The operator of a new cluster has no file, although another archive holds position 1. */
    @ParameterizedTest(name = "isReportFirst={0}")
    @ValueSource(booleans = {false, true})
    void newOperatorWaitsForTheCompleteArchive(boolean isReportFirst) {
        pin.sampleState(2, 20, 0, 20, 0);
        pin.sampleState(9, 90, 0, 90, SECOND_NS);
        if (isReportFirst) {
            pin.recordReport(createReport(100, 80, 80));
        }

        pin.mergeWatermark(ArchiveWatermark.INITIAL.expectArchive().advanceTo(14, 0));
        pin.recordReport(createReport(100, 80, 80));

        assertThat(pin.isPinning(2)).isTrue();
        assertThat(pin.getPrunableIndex()).isZero();
    }

    @Test
    void restartedOperatorKnowsThatItHoldsNothingUnarchived() {
        pin.recordReport(createReport(60, 1, 1));

        assertThat(listInformedPins()).allMatch(each -> !each.isUnarchived(60) && each.isUnarchived(61));
    }

    @Test
    void firstArchiveOfAnExchangeMayStartAnywhere() {
        pin.recordEpochEnd(70, 0);

        for (ArchivePin each : listInformedPins()) {
            assertThat(each.isUnarchived(100)).isFalse();
            each.enablePin();
            assertThat(each.isUnarchived(100)).isTrue();
            each.recordReport(createReport(100, 80, 80));
            assertThat(each.isUnarchived(100)).isFalse();
        }
    }

    @Test
    void archiveThatDoesNotReportItsStartCountsOnlyAfterADeclaration() {
        pin.recordReport(createReport(30, ArchiveWatermark.ANY_START, ArchiveWatermark.ANY_START));
        assertThat(pin.isUnarchived(1)).isTrue();

        pin.declareArchivesLost();
        pin.recordReport(createReport(35, ArchiveWatermark.ANY_START, ArchiveWatermark.ANY_START));
        pin.recordReport(createReport(40, ArchiveWatermark.ANY_START, ArchiveWatermark.ANY_START));
        assertThat(pin.isUnarchived(40)).isFalse();
        assertThat(pin.isUnarchived(41)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1 x", "9999999999999999999 1 1 1"})
    void invalidFileRequiresTheWholeHistory(String text) throws IOException {
        Files.writeString(directory.resolve("archive-expected"), text);
        pin.restoreWatermark(new WatermarkFile(directory).loadWatermark());
        pin.recordEpochEnd(70, 0);

        pin.recordReport(createReport(100, 80, 80));
        assertThat(pin.isUnarchived(1)).isTrue();
        pin.recordReport(createReport(100, 1, 1));
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    @Test
    void fileThatIsNoTextRequiresTheWholeHistory() throws IOException {
        Files.write(directory.resolve("archive-expected"), new byte[] {(byte) 0xff, (byte) 0xfe});

        assertThatCode(() -> pin.restoreWatermark(new WatermarkFile(directory).loadWatermark()))
                .as("the load of a damaged file")
                .doesNotThrowAnyException();
        pin.recordEpochEnd(70, 0);
        pin.recordReport(createReport(100, 80, 80));
        assertThat(pin.isUnarchived(1)).isTrue();
    }

    @Test
    void noChangedBitOfTheFileYieldsAnotherWatermark() throws IOException {
        Path file = directory.resolve("archive-expected");
        for (ArchiveWatermark watermark : List.of(
                new ArchiveWatermark(ArchiveMode.EXPECTED, 20, 1_234, 0),
                new ArchiveWatermark(ArchiveMode.LOST, ArchiveWatermark.ANY_START, 1_234, 0))) {
            new WatermarkFile(directory).saveWatermark(watermark);
            assertThat(new WatermarkFile(directory).loadWatermark()).isEqualTo(watermark);
            byte[] savedBytes = Files.readAllBytes(file);
            for (int bitIndex = 0; bitIndex < savedBytes.length * Byte.SIZE; bitIndex++) {
                byte[] damagedBytes = savedBytes.clone();
                damagedBytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                Files.write(file, damagedBytes);

                assertThat(new WatermarkFile(directory).loadWatermark())
                        .as("the watermark after a change of bitIndex=%d", bitIndex)
                        .isIn(watermark, ArchiveWatermark.INITIAL.expectArchive());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"20 1235 1235 0", "20 1235 20 3"})
    void fileOfAnEarlierReleaseNeedsNoChecksum(String text) throws IOException {
        Files.writeString(directory.resolve("archive-expected"), text);

        assertThat(new WatermarkFile(directory).loadWatermark())
                .isEqualTo(new ArchiveWatermark(ArchiveMode.EXPECTED, 20, 1_234, 0));
    }

    /** The restored cluster continues at position 41, and the archive still has the lost entries up to 100. */
    @Test
    void positionOfAReplacedHistoryReleasesNoLaterEntry() {
        pin.recordReport(new ArchiveSlot(0, 1, 1, 100, 1_000));
        pin.sampleState(4, 40, 400, 40, 0);
        pin.sampleState(7, 70, 2_000, 70, SECOND_NS);
        pin.recordReport(new ArchiveSlot(0, 1, 1, 100, 1_000));

        assertThat(pin.getPrunableIndex()).isEqualTo(40);
        assertThat(pin.isUnarchived(70)).isTrue();
        assertThat(pin.findAlarm(Long.MAX_VALUE, 100 * SECOND_NS).orElseThrow()).contains("position=70");
        pin.recordReport(new ArchiveSlot(0, 1, 1, 75, 2_100));
        assertThat(pin.getPrunableIndex()).isEqualTo(70);
    }

    @Test
    void allowsACheckpointOnlyIfTheArchivesHaveEachEntryUpToIt() {
        assertThat(pin.getRegistrablePosition()).isEqualTo(Long.MAX_VALUE);
        pin.recordReport(createReport(20, 1, 1));
        assertThat(listInformedPins()).allMatch(each -> each.getRegistrablePosition() == 20);

        pin.recordReport(createReport(90, 22, 22));
        assertThat(pin.getRegistrablePosition()).isEqualTo(20);
        pin.recordReport(createReport(90, 21, 21));
        assertThat(pin.getRegistrablePosition()).isEqualTo(90);
        pin.declareArchivesLost();
        assertThat(pin.getRegistrablePosition()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void watermarkOfAReplacedHistoryAllowsNoLaterCheckpoint() {
        pin.mergeWatermark(ArchiveWatermark.INITIAL.expectArchive().advanceTo(100, 1_000));
        pin.sampleState(4, 40, 400, 40, 0);
        pin.sampleState(7, 70, 2_000, 70, SECOND_NS);

        assertThat(pin.getRegistrablePosition()).isEqualTo(40);
    }

    @Test
    void truncationWithdrawsTheReleaseOfReplacedIndexes() {
        pin.enablePin();
        pin.sampleState(7, 70, 0, 70, 0);
        pin.recordReport(createReport(100, 1, 1));

        pin.recordTruncation(41);

        assertThat(pin.getPrunableIndex()).isEqualTo(40);
    }

    @Test
    void raisesAnAlarmOnlyWhileAnEntryAwaitsAnArchive() {
        pin.enablePin();
        pin.sampleState(2, 8, 0, 8, 0);

        assertThat(pin.findAlarm(Long.MAX_VALUE, 14 * SECOND_NS)).isEmpty();
        assertThat(pin.findAlarm(7, 16 * SECOND_NS))
                .as("the alarm for an unverified entry")
                .isEmpty();
        assertThat(pin.findAlarm(Long.MAX_VALUE, 16 * SECOND_NS).orElseThrow()).contains("position=8 after delayS=16");
        pin.recordReport(createReport(8, 1, 1));
        assertThat(pin.findAlarm(Long.MAX_VALUE, 16 * SECOND_NS)).isEmpty();
    }
}
