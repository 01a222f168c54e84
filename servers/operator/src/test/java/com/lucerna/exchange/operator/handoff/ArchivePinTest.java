package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivePinTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final ArchivePin pin = new ArchivePin();

    static ArchivePin.Report createReport(long position, long firstPosition, long continuousPosition) {
        return new ArchivePin.Report(0, position, 0, firstPosition, continuousPosition, false);
    }

    @Test
    void pinsNothingWithoutAnArchive() {
        pin.sampleState(2, 8, 0, 8, 0);
        assertThat(pin.isPinning(1)).isFalse();
        assertThat(pin.findAlarm(100 * SECOND_NS)).isEmpty();
    }

    @Test
    void startsToPinWhenAnArchiveIsConfigured(@TempDir Path directory) {
        var isConfigured = new AtomicBoolean();
        var expectation = new ArchiveExpectation(pin, directory, isConfigured::get);
        expectation.updatePin();
        assertThat(pin.isPinning(1)).isFalse();
        isConfigured.set(true);
        expectation.updatePin();
        assertThat(pin.isPinning(1)).isTrue();
    }

    @Test
    void pinsAfterARestartForAnArchiveThatOnlyReported(@TempDir Path directory) {
        pin.recordReport(createReport(8, 1, 1));
        new ArchiveExpectation(pin, directory, () -> false).updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> false).updatePin();
        assertThat(restartedPin.isPinning(1)).isTrue();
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
    void archiveThatLacksArchivedEntriesReleasesNothing(
            long firstPosition, long continuousPosition, @TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> true);
        expectation.updatePin();
        pin.recordReport(createReport(20, 1, 1));
        expectation.updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> true).updatePin();

        for (ArchivePin each : List.of(pin, restartedPin)) {
            LongStream.rangeClosed(20, 100)
                    .forEach(position -> each.sampleState(position / 10, position, 0, position, position * SECOND_NS));
            each.recordReport(createReport(100, firstPosition, continuousPosition));
            assertThat(each.isPinning(2)).isTrue();
            assertThat(each.findAlarm(100 * SECOND_NS).orElseThrow()).contains("do not count");
        }
        pin.recordReport(createReport(100, 1, 1));
        assertThat(pin.isPinning(8)).isFalse();
        restartedPin.declareArchivesLost();
        restartedPin.sampleState(9, 99, 0, 99, 101 * SECOND_NS);
        restartedPin.recordReport(createReport(100, firstPosition, continuousPosition));
        assertThat(restartedPin.isPinning(8)).isFalse();
    }

    @Test
    void holeInReleasedEntriesDoesNotMatterAfterARestart(@TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> true);
        expectation.updatePin();
        pin.sampleState(5, 50, 0, 50, 0);
        pin.recordReport(createReport(60, 1, 1));
        expectation.updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> true).updatePin();

        restartedPin.sampleState(9, 90, 0, 90, 0);
        restartedPin.recordReport(createReport(100, 1, 30));

        assertThat(restartedPin.isPinning(8)).isFalse();
    }

    @Test
    void declarationOutlivesARestartAndEndsWhenAnArchiveIsCurrent(@TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> true);
        expectation.updatePin();
        pin.recordReport(createReport(20, 1, 1));
        pin.declareArchivesLost();
        expectation.updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> true).updatePin();
        restartedPin.sampleState(2, 20, 0, 20, 0);
        restartedPin.sampleState(9, 90, 0, 90, SECOND_NS);
        restartedPin.recordBaseIndex(80);

        // The archive returns at its old position, and then skips the pruned entries.
        restartedPin.recordReport(createReport(20, 1, 1));
        assertThat(restartedPin.getPrunableIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(restartedPin.findAlarm(100 * SECOND_NS)).isEmpty();
        restartedPin.recordReport(createReport(100, 1, 81));

        assertThat(restartedPin.getPrunableIndex()).isEqualTo(90);
    }

    @ParameterizedTest(name = "isRestarted={0}")
    @ValueSource(booleans = {false, true})
    void archiveThatReturnsFarBehindDoesNotDisplaceTheCurrentOne(boolean isRestarted, @TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> true);
        expectation.updatePin();
        pin.declareArchivesLost();
        pin.sampleState(6, 60, 0, 60, 0);
        pin.recordReport(createReport(60, 15, 15));
        expectation.updatePin();
        ArchivePin current = pin;
        if (isRestarted) {
            current = new ArchivePin();
            new ArchiveExpectation(current, directory, () -> true).updatePin();
        }

        current.recordReport(createReport(20, 1, 1));
        current.sampleState(9, 90, 0, 90, SECOND_NS);
        current.recordReport(createReport(100, 15, 15));

        assertThat(current.getPrunableIndex()).isEqualTo(90);
    }

    @Test
    void completeArchiveThatLagsSlightlyDisplacesAnIncompleteOne() {
        pin.recordOperation();
        pin.recordReport(createReport(60, 15, 15));
        pin.recordReport(createReport(70, 15, 15));
        pin.recordReport(createReport(65, 1, 1));

        pin.sampleState(9, 90, 0, 90, 0);
        pin.recordReport(createReport(100, 15, 15));

        assertThat(pin.getPrunableIndex()).isZero();
    }

    /** The operator of a new cluster has no file, although another archive holds position 1. */
    @ParameterizedTest(name = "isReportFirst={0}")
    @ValueSource(booleans = {false, true})
    void newOperatorWaitsForTheCompleteArchive(boolean isReportFirst, @TempDir Path directory) {
        new ArchiveExpectation(pin, directory, () -> true).updatePin();
        pin.sampleState(2, 20, 0, 20, 0);
        pin.sampleState(9, 90, 0, 90, SECOND_NS);

        if (isReportFirst) {
            pin.recordReport(createReport(100, 80, 80));
        }
        pin.recordPeerStatus(new ArchivePin.Status(new ArchivePin.Coverage(1, 15), 0, 0));
        pin.recordReport(createReport(100, 80, 80));

        assertThat(pin.isPinning(2)).as("the pin of a new operator").isTrue();
        assertThat(pin.getPrunableIndex()).isZero();
    }

    /** Another archive holds position 1, but a source cluster of an earlier release sends no coverage. */
    @Test
    void newOperatorWaitsForTheCompleteArchiveAfterAnEarlierRelease(@TempDir Path directory) {
        new ArchiveExpectation(pin, directory, () -> true).updatePin();
        pin.sampleState(2, 20, 0, 20, 0);
        pin.sampleState(9, 90, 0, 90, SECOND_NS);

        pin.recordReport(createReport(100, 80, 80));

        assertThat(pin.isPinning(2))
                .as("the pin of a new operator without inherited coverage")
                .isTrue();
    }

    @Test
    void firstArchiveOfAnExchangeCountsAfterARestart(@TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> false);
        expectation.updatePin();
        pin.recordOperation();
        expectation.updatePin();
        var unconfiguredPin = new ArchivePin();
        new ArchiveExpectation(unconfiguredPin, directory, () -> false).updatePin();
        var configuredPin = new ArchivePin();
        new ArchiveExpectation(configuredPin, directory, () -> true).updatePin();

        assertThat(unconfiguredPin.isUnarchived(100)).isFalse();
        assertThat(configuredPin.isUnarchived(100)).isTrue();
        configuredPin.recordReport(createReport(100, 80, 80));
        assertThat(configuredPin.isUnarchived(100)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1 x", "9999999999999999999 1 1 1"})
    void markerWithoutACoverageRequiresTheWholeHistory(String text, @TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("archive-expected"), text);
        new ArchiveExpectation(pin, directory, () -> false).updatePin();
        pin.recordOperation();

        pin.recordReport(createReport(100, 80, 80));
        assertThat(pin.isUnarchived(100)).isTrue();
        pin.recordReport(createReport(100, 1, 1));
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    /** The restored cluster continues at position 41, and the archive still has the lost entries up to 100. */
    @Test
    void positionOfAReplacedHistoryReleasesNoLaterEntry() {
        pin.recordReport(new ArchivePin.Report(0, 100, 1_000, 1, 1, false));
        pin.sampleState(4, 40, 400, 40, 0);
        pin.sampleState(7, 70, 2_000, 70, SECOND_NS);
        pin.recordReport(new ArchivePin.Report(0, 100, 1_000, 1, 1, false));

        assertThat(pin.getPrunableIndex()).isEqualTo(40);
        assertThat(pin.isUnarchived(70)).isTrue();
        assertThat(pin.findAlarm(100 * SECOND_NS).orElseThrow()).contains("position=70");
        pin.recordReport(new ArchivePin.Report(0, 75, 2_100, 1, 1, false));
        assertThat(pin.getPrunableIndex()).isEqualTo(70);
    }

    @Test
    void savedCoverageTellsThatARestartedOperatorHoldsNothingUnarchived(@TempDir Path directory) {
        var expectation = new ArchiveExpectation(pin, directory, () -> true);
        expectation.updatePin();
        pin.sampleState(5, 50, 0, 50, 0);
        pin.recordReport(createReport(60, 1, 1));
        expectation.updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> true).updatePin();

        assertThat(restartedPin.mayLackEntries(60)).isFalse();
        assertThat(restartedPin.mayLackEntries(61)).isTrue();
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
        assertThat(pin.findAlarm(14 * SECOND_NS)).isEmpty();
        assertThat(pin.findAlarm(16 * SECOND_NS).orElseThrow()).contains("position=8 after delayS=16");
        pin.recordReport(createReport(8, 1, 1));
        assertThat(pin.findAlarm(16 * SECOND_NS)).isEmpty();
    }
}
