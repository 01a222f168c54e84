package com.lucerna.exchange.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
    private static final long MS = 1_000_000;

    private final FailureDetector detector = new FailureDetector(100 * MS, 0);
    private long nowNs;

    private void recordContacts(long intervalMs, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += intervalMs) {
            nowNs += intervalMs * MS;
            detector.recordContact(nowNs);
        }
    }

    @ParameterizedTest(name = "intervalMs={0}")
    @CsvSource({"10, 100", "20, 200"})
    void returnsToItsSettingOnlyAfterPunctualHeartbeats(long intervalMs, long expectedTimeoutMs) {
        detector.recordFailure(nowNs);

        recordContacts(intervalMs, 2_000);

        assertThat(detector.getTimeoutNs()).isEqualTo(expectedTimeoutMs * MS);
    }

    @ParameterizedTest(name = "roundTripMs={0}")
    @CsvSource({"0, 100, 50", "10, 100, 50", "35, 175, 70", "80, 400, 160"})
    void followsTheRoundTrip(long roundTripMs, long expectedTimeoutMs, long expectedSilenceMs) {
        detector.setRoundTripNs(roundTripMs * MS);

        recordContacts(10, 6_000);

        assertThat(detector.getTimeoutNs()).isEqualTo(expectedTimeoutMs * MS);
        assertThat(detector.getSilenceTimeoutNs()).isEqualTo(expectedSilenceMs * MS);
    }

    @Test
    void oneLongSilenceRaisesTheTimeoutByHalf() {
        recordContacts(60_000, 60_000);

        assertThat(detector.getSilenceTimeoutNs()).isEqualTo(150 * MS);
    }

    @Test
    void repeatedFailuresRaiseTheTimeoutToItsLimit() {
        for (int failureCount = 0; failureCount < 20; failureCount++) {
            detector.recordFailure(nowNs);
        }

        assertThat(detector.getTimeoutNs()).isEqualTo(1_600 * MS);
    }
}
