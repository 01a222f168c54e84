package com.lucerna.exchange.operator.handoff;

import static com.lucerna.exchange.operator.handoff.ArchivePinTest.createReport;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveCoverageTest {
    private final ArchivePin pin = new ArchivePin();

    @ParameterizedTest(name = "firstPosition={0} continuousPosition={1}")
    @CsvSource({"80, 80", "1, 80"})
    void ignoresAPeerThatCountsAnIncompleteArchive(long firstPosition, long continuousPosition) {
        pin.recordReport(createReport(20, 1, 1));
        var emptyPeer = new ArchivePin();
        emptyPeer.recordReport(createReport(100, firstPosition, continuousPosition));
        var intactPeer = new ArchivePin();
        intactPeer.recordReport(createReport(100, 1, 1));

        receiveStatus(emptyPeer);
        assertThat(pin.isUnarchived(21)).isTrue();
        receiveStatus(intactPeer);
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    @Test
    void emptyOperatorLearnsTheCoverageOfARestartedPeer() {
        var restartedPeer = new ArchivePin();
        restartedPeer.setCoverage(new ArchivePin.Coverage(1, 21));
        restartedPeer.enablePin();
        pin.enablePin();

        receiveStatus(restartedPeer);
        pin.recordReport(createReport(100, 1, 80));

        assertThat(pin.isUnarchived(21))
                .as("whether an empty operator keeps the log")
                .isTrue();
    }

    private void receiveStatus(ArchivePin peer) {
        pin.recordPeerStatus(peer.getStatus());
    }

    private static ArchivePin.Report createSecondReport(long position, long continuousPosition) {
        return new ArchivePin.Report(1, position, 0, 1, continuousPosition, false);
    }

    @ParameterizedTest(name = "isRestarted={0}")
    @ValueSource(booleans = {false, true})
    void archiveWithAnOldHoleCountsOnlyAfterItsRepair(boolean isRestarted, @TempDir Path directory) {
        pin.recordReport(createSecondReport(20, 1));
        pin.sampleState(5, 50, 0, 50, 0);
        pin.recordReport(createReport(60, 1, 1));
        ArchiveExpectation.saveCoverage(directory, pin.getCoverage());
        ArchivePin current = isRestarted ? new ArchivePin() : pin;
        new ArchiveExpectation(current, directory, () -> true).updatePin();

        current.recordReport(createSecondReport(100, 51));
        current.recordReport(createSecondReport(110, 51));
        assertThat(current.isUnarchived(61)).isTrue();
        current.recordReport(createSecondReport(120, 1));
        assertThat(current.isUnarchived(120)).isFalse();
    }

    @Test
    void operatorThatMissedTheHolesOfBothArchivesLearnsFromAPeer() {
        pin.recordReport(createReport(20, 1, 1));
        pin.recordReport(createSecondReport(20, 1));
        var peer = new ArchivePin();
        peer.recordPeerStatus(pin.getStatus());
        peer.recordReport(createReport(100, 1, 1));
        peer.recordReport(createSecondReport(100, 51));
        // The last complete archive loses a block.
        peer.recordReport(createReport(120, 1, 91));

        receiveStatus(peer);
        pin.recordReport(createReport(130, 1, 91));

        assertThat(pin.isUnarchived(130)).isFalse();
    }

    /** The second archive has a new disk, or is gone. */
    @ParameterizedTest(name = "isSecondRunning={0}")
    @ValueSource(booleans = {false, true})
    void damagedArchiveCountsOnceTheLogIsPrunedPastTheOtherOne(boolean isSecondRunning) {
        pin.recordReport(createSecondReport(20, 1));
        for (long epoch = 3; epoch <= 5; epoch++) {
            pin.sampleState(epoch, 10 * epoch, 0, 10 * epoch, epoch * 1_000_000_000L);
            if (isSecondRunning) {
                pin.recordReport(new ArchivePin.Report(1, 10 * epoch + 5, 0, 31, 31, false));
            }
            pin.recordReport(createReport(10 * epoch + 5, 1, 1));
        }

        pin.recordReport(createReport(100, 1, 12));

        assertThat(pin.isUnarchived(100)).isFalse();
    }

    @Test
    void restartDoesNotForgetAStoppedCompleteArchive() {
        pin.setCoverage(new ArchivePin.Coverage(new CompleteArchives(1, 1, 0b11), 31));
        pin.sampleState(4, 35, 0, 35, 0);
        pin.recordReport(createReport(38, 1, 1));

        pin.recordReport(createReport(100, 1, 12));

        assertThat(pin.isUnarchived(39)).isTrue();
    }

    @Test
    void archiveWithAnEarlierHoleDisplacesOneWithALaterHole() {
        pin.declareArchivesLost();
        pin.recordReport(createSecondReport(600, 512));
        pin.recordReport(createReport(610, 1, 314));

        pin.recordReport(createSecondReport(700, 512));

        assertThat(pin.isUnarchived(610)).isFalse();
        assertThat(pin.isUnarchived(611)).isTrue();
    }

    @Test
    void declarationReachesAPeerAndSoDoesItsEnd() {
        pin.recordReport(createReport(20, 1, 1));
        var peer = new ArchivePin();
        peer.recordPeerStatus(pin.getStatus());
        peer.declareArchivesLost();

        peer.recordPeerStatus(pin.getStatus());
        assertThat(peer.isUnarchived(100))
                .as("after the lost archive's position")
                .isFalse();
        receiveStatus(peer);
        assertThat(pin.isUnarchived(100)).as("after a peer's declaration").isFalse();

        peer.recordReport(createReport(90, 80, 80));
        peer.recordPeerStatus(pin.getStatus());
        receiveStatus(peer);
        assertThat(List.of(pin, peer)).allMatch(each -> each.isUnarchived(100) && !each.isUnarchived(90));
    }

    @Test
    void archiveOfAnEarlierReleaseCountsOnlyOnAStandbyOrAfterADeclaration() {
        pin.enablePin();
        pin.sampleState(3, 30, 0, 30, 0);
        pin.recordUncheckedReport(20, 0, true);
        pin.recordUncheckedReport(30, 0, false);

        assertThat(pin.isUnarchived(20)).isFalse();
        assertThat(pin.findAlarm(Long.MAX_VALUE).orElseThrow()).contains("position=30", "earlier release");
        pin.declareArchivesLost();
        pin.recordUncheckedReport(40, 0, false);
        assertThat(pin.isUnarchived(40)).isFalse();
        assertThat(pin.isUnarchived(41)).isTrue();
    }

    /** An upgrade from the first release adds the first archive, which starts at a checkpoint. */
    @ParameterizedTest(name = "isOlderThanSource={0}")
    @ValueSource(booleans = {false, true})
    void afterAnEarlierReleaseALateArchiveCountsOnlyIfItIsOlderThanThatCluster(boolean isOlderThanSource) {
        pin.recordUncheckedReport(90, 0, true);

        pin.recordReport(new ArchivePin.Report(0, 100, 0, 80, 80, isOlderThanSource));

        assertThat(pin.isUnarchived(100)).isEqualTo(!isOlderThanSource);
    }

    @Test
    void archiveThatReturnsWithAHoleDoesNotDisplaceItsReplacement() {
        pin.declareArchivesLost();
        pin.recordReport(createReport(450, 189, 189));

        pin.recordReport(createReport(460, 1, 446));
        pin.recordReport(createReport(500, 189, 189));

        assertThat(pin.isUnarchived(500)).isFalse();
    }
}
