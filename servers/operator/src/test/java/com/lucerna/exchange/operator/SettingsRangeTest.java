package com.lucerna.exchange.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.operator.sequencer.Sequencer;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.storage.LogSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An accepted setting must not stop an operator. */
class SettingsRangeTest {
    @Test
    void raisesTheLogsLimitsToTheLargestEntry() {
        LogSettings settings = OperatorLog.fitLargestEntry(new LogSettings(128 << 10, 16 << 20, 0, 4096, 1024));

        assertThat(settings.maxPayloadBytes()).isEqualTo(Sequencer.MAX_ENTRY_BYTES);
        assertThat(settings.cacheBytes()).isGreaterThan(2 * Sequencer.MAX_ENTRY_BYTES);
        assertThat(OperatorLog.fitLargestEntry(LogSettings.DEFAULT)).isEqualTo(LogSettings.DEFAULT);
    }

    @Test
    void acceptsTheDocumentedMinimumOfSegmentBytes() {
        LogSettings defaults = LogSettings.DEFAULT;
        var settings =
                new LogSettings(72 << 10, defaults.maxBytes(), 0, defaults.cacheBytes(), defaults.maxPayloadBytes());

        assertThat(OperatorLog.fitLargestEntry(settings).maxPayloadBytes())
                .isBetween(Sequencer.MAX_ENTRY_BYTES, 68 << 10);
    }

    @Test
    void refusesSegmentsThatCannotHoldTheLargestEntry() {
        assertThatThrownBy(() -> OperatorLog.fitLargestEntry(LogSettings.createSmall(8192, 16 << 20)))
                .hasMessageContaining("segment_bytes=12288");
    }

    @ParameterizedTest
    @CsvSource({"2097152, 2097152, pipeline_slot_count", "8192, 33554432, hash_history_count"})
    void refusesCountsThatExceedTheHeap(int slotCount, int hashCount, String name) {
        assertThatThrownBy(() -> new OperatorSettings(
                        slotCount, hashCount, 256 << 20, 1 << 17, 32 << 10, 16 << 20, 64 << 20, 4 << 20, 64 << 20, 5000,
                        3000, 60_000, 250, 250, 0))
                .hasMessageContaining(name);
    }
}
