package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.replication.state.ArchiveSlot;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A position is also its log index and its log time. Archive 0 holds all entries, and archive 1 the first 20. */
class SecondCopyPinTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final ArchivePin firstCopy = new ArchivePin();
    private final SecondCopyPin pin = firstCopy.getSecondCopyPin();

    @BeforeEach
    void reportPositions() {
        pin.setArchiveIds(List.of(0, 1));
        firstCopy.enablePin();
        LongStream.range(1, 100)
                .forEach(position -> firstCopy.sampleState(1, position, position, position, position * SECOND_NS));
        reportSlot(0, 1, 100);
        reportSlot(1, 1, 20);
    }

    private void reportSlot(int archiveId, long continuousPosition, long position) {
        firstCopy.recordReport(new ArchiveSlot(archiveId, 1, continuousPosition, position, position));
    }

    @Test
    void archiveWithAHoleCountsOnceItHasCopiedWhatTheOtherHolds() {
        reportSlot(1, 60, 100);
        assertThat(pin.getPrunableIndex()).isEqualTo(19);
        assertThat(pin.isCopyMissing(21)).isTrue();

        reportSlot(1, 1, 100);
        assertThat(pin.getPrunableIndex()).isEqualTo(99);
        assertThat(pin.isCopyMissing(100)).isFalse();
    }

    @Test
    void holeThatBothArchivesHavePinsNothing() {
        reportSlot(0, 60, 100);
        reportSlot(1, 60, 100);

        assertThat(pin.getPrunableIndex()).isEqualTo(99);
    }

    @Test
    void onlyTheArchivesOfTheManifestCount() {
        reportSlot(2, 1, 100);
        assertThat(pin.getPrunableIndex()).isEqualTo(19);

        pin.setArchiveIds(List.of(0));
        assertThat(pin.getPrunableIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(pin.findAlarm(0, 200 * SECOND_NS)).isEmpty();
    }

    @Test
    void archiveOfAReplacedHistoryIsNoSecondCopy() {
        firstCopy.recordReport(new ArchiveSlot(1, 1, 1, 500, 40));

        assertThat(pin.getPrunableIndex()).isEqualTo(40);
        assertThat(pin.isCopyMissing(41)).isTrue();
    }

    /** A standby prunes without this pin, and a snapshot replaces a log, whatever their free space. */
    @Test
    void alarmAboutAPrunedEntryClaimsNoShortageOfSpace() {
        assertThat(pin.findAlarm(50, 200 * SECOND_NS).orElseThrow())
                .contains("this operator's log no longer has that entry")
                .doesNotContain("space");
    }

    @Test
    void declarationReleasesIt() {
        firstCopy.declareArchivesLost();

        assertThat(pin.getPrunableIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(pin.isCopyMissing(100)).isFalse();
    }
}
