package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCopierTest {
    @Test
    void marksALogWithoutEntriesIntact(@TempDir Path directory) {
        DataLocation target = DataLocation.locateBackup(directory, 1);
        LogSettings settings = LogSettings.createSmall(4096, 1 << 20);
        HistoryCopier.writeLog(target, "owner", settings, new LogAddress(1, 628, 1), _ -> {});
        try (SegmentedLog log = SegmentedLog.open(
                new DirectVolume(target.logDirectory(), "owner"),
                settings,
                0,
                new Metrics(),
                () -> {},
                () -> {},
                () -> {})) {
            assertThat(log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(log.getBaseIndex()).isEqualTo(628);
        }
    }
}
