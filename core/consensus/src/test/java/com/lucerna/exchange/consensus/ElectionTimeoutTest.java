package com.lucerna.exchange.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTimeoutTest {
    private static final long MS = 1_000_000;

    /** Before the first leader, the sampled silence stays 0. */
    @ParameterizedTest(name = "hasLeader={0}")
    @CsvSource({"true, 100", "false, 200"})
    void returnsToItsSettingOnlyAfterPunctualHeartbeats(boolean hasLeader, long expectedTimeoutMs) {
        var timeout = new ElectionTimeout(100 * MS);
        for (int delayCount = 0; delayCount < 3; delayCount++) {
            timeout.recordDelay(0);
        }

        for (long nowMs = 0; nowMs < 2_000; nowMs++) {
            timeout.sampleSilence(nowMs * MS, hasLeader ? nowMs % 10 * MS : 0);
        }

        assertThat(timeout.getDurationNs()).isEqualTo(expectedTimeoutMs * MS);
    }
}
