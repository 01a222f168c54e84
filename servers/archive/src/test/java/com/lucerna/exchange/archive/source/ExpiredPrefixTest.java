package com.lucerna.exchange.archive.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.log.LogRange;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiredPrefixTest {
    @Test
    void expiredEntriesAreNotOwedAfterTheRetentionIsRaised(@TempDir Path directory) {
        var retained = new LogRange(100, 5_000, 200, 6_000);
        assertThat(new ExpiredPrefix(directory, () -> 4_999).getOwedStart(retained))
                .isEqualTo(100);
        assertThat(new ExpiredPrefix(directory, () -> 5_000).getOwedStart(retained))
                .isEqualTo(1);

        var raised = new ExpiredPrefix(directory, () -> 0);

        assertThat(raised.getOwedStart(retained)).isEqualTo(1);
        assertThat(raised.getOwedStart(new LogRange(300, 7_000, 400, 8_000))).isEqualTo(300);
    }
}
