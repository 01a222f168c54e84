package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveCoverageTest {
    private final ArchivePin pin = new ArchivePin();

    @ParameterizedTest(name = "firstPosition={0} continuousPosition={1}")
    @CsvSource({"80, 80", "1, 80"})
    void ignoresAPeerThatCountsAnIncompleteArchive(long firstPosition, long continuousPosition) {
        pin.recordReport(20, 1, 1);
        var emptyPeer = new ArchivePin();
        emptyPeer.recordReport(100, firstPosition, continuousPosition);
        var intactPeer = new ArchivePin();
        intactPeer.recordReport(100, 1, 1);

        receiveStatus(emptyPeer);
        assertThat(pin.isUnarchived(21)).isTrue();
        receiveStatus(intactPeer);
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    @Test
    @ExpectedFailure(bug = "found-pin-01", message = "whether an empty operator keeps the log")
    void emptyOperatorLearnsTheCoverageOfARestartedPeer() {
        var restartedPeer = new ArchivePin();
        restartedPeer.setCoverage(new ArchivePin.Coverage(1, 21));
        restartedPeer.enablePin();
        pin.enablePin();

        receiveStatus(restartedPeer);
        pin.recordReport(100, 1, 80);

        assertThat(pin.isUnarchived(21))
                .as("whether an empty operator keeps the log")
                .isTrue();
    }

    private void receiveStatus(ArchivePin peer) {
        pin.recordPeerReport(
                peer.getArchivedPosition(), peer.getReportedFirstPosition(), peer.getReportedContinuousPosition());
    }

    @Test
    void archiveThatReturnsWithAHoleDoesNotDisplaceItsReplacement() {
        pin.recordReport(450, 189, 189);

        pin.recordReport(460, 1, 446);
        pin.recordReport(500, 189, 189);

        assertThat(pin.isUnarchived(500)).isFalse();
    }
}
