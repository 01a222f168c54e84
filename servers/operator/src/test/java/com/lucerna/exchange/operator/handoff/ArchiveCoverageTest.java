package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArchiveCoverageTest {
    private final ArchivePin pin = new ArchivePin();

    @Test
    void ignoresAPeerThatCountsAnIncompleteArchive() {
        pin.recordReport(20, 1, 1);

        pin.recordPeerPosition(100, 80);
        assertThat(pin.isUnarchived(21)).isTrue();
        pin.recordPeerPosition(100, 1);
        assertThat(pin.isUnarchived(100)).isFalse();
    }

    @Test
    void archiveThatReturnsWithAHoleDoesNotDisplaceItsReplacement() {
        pin.recordReport(450, 189, 189);

        pin.recordReport(460, 1, 446);
        pin.recordReport(500, 189, 189);

        assertThat(pin.isUnarchived(500)).isFalse();
    }
}
