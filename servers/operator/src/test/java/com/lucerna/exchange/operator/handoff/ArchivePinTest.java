package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivePinTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final ArchivePin pin = new ArchivePin();

    @Test
    void pinsNothingWithoutAnArchive() {
        pin.sampleState(2, 8, 0);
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
        pin.recordArchivedPosition(8);
        new ArchiveExpectation(pin, directory, () -> false).updatePin();
        var restartedPin = new ArchivePin();
        new ArchiveExpectation(restartedPin, directory, () -> false).updatePin();
        assertThat(restartedPin.isPinning(1)).isTrue();
    }

    @Test
    void keepsTheArchivedEntryAndAllLaterOnes() {
        pin.enablePin();
        for (long position = 1; position <= 20_000; position++) {
            pin.sampleState(1 + position / 10, position, position * SECOND_NS);
            assertThat(pin.isPinning(1)).isTrue();
        }
        pin.recordArchivedPosition(19_990);
        assertThat(pin.isPinning(1998)).isFalse();
        assertThat(pin.isPinning(1999))
                .as("the epoch that ends at the archived position")
                .isTrue();
        pin.recordArchivedPosition(19_991);
        assertThat(pin.isPinning(1999)).isFalse();
    }

    @Test
    void raisesAnAlarmOnlyWhileAnEntryAwaitsAnArchive() {
        pin.enablePin();
        pin.sampleState(2, 8, 0);
        assertThat(pin.findAlarm(14 * SECOND_NS)).isEmpty();
        assertThat(pin.findAlarm(16 * SECOND_NS).orElseThrow()).contains("position=8 after delayS=16");
        pin.recordArchivedPosition(8);
        assertThat(pin.findAlarm(16 * SECOND_NS)).isEmpty();
    }
}
