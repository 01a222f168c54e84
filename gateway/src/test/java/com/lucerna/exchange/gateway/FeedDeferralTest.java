package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FeedDeferralTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final FeedDeferral deferral = new FeedDeferral();

    @Test
    void defersFromALongCycleUntilAnIdleOne() {
        deferral.recordCycle(0, MILLISECOND_NS / 10);
        assertThat(deferral.isDeferring()).isFalse();
        deferral.recordCycle(MILLISECOND_NS, MILLISECOND_NS);
        deferral.recordCycle(2 * MILLISECOND_NS, MILLISECOND_NS / 10);
        assertThat(deferral.isDeferring()).isTrue();
        deferral.recordCycle(3 * MILLISECOND_NS, 0);
        assertThat(deferral.isDeferring()).isFalse();
    }

    @Test
    void defersOnlyOnceUnderLastingOverload() {
        int deferredCount = 0;
        for (int timeMs = 0; timeMs < 1_000; timeMs++) {
            deferral.recordCycle(timeMs * MILLISECOND_NS, MILLISECOND_NS);
            deferredCount += deferral.isDeferring() ? 1 : 0;
        }
        assertThat(deferredCount).isEqualTo(21);
        deferral.recordCycle(1_000 * MILLISECOND_NS, 0);
        deferral.recordCycle(1_001 * MILLISECOND_NS, MILLISECOND_NS);
        assertThat(deferral.isDeferring()).isTrue();
    }
}
