package com.lucerna.exchange.operator.command;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.transport.cpu.CpuDemand;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class CpuDemandTrackerTest {
    private final CachedNanoClock clock = new CachedNanoClock();

    @Test
    void needsThroughputUntilTenSecondsAfterTheHandoff() {
        var tracker = new CpuDemandTracker(/* hasSourceCluster= */ true, clock);
        clock.advance(SECONDS.toNanos(600));
        assertThat(tracker.updateDemand(OperatorRole.STANDBY)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(9));
        assertThat(tracker.updateDemand(OperatorRole.LEADER)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(1));
        assertThat(tracker.updateDemand(OperatorRole.LEADER)).isEqualTo(CpuDemand.LATENCY);
        assertThat(tracker.updateDemand(OperatorRole.RECOVERING)).isEqualTo(CpuDemand.LATENCY);
    }

    @Test
    void needsNoCpuOnceRetired() {
        var tracker = new CpuDemandTracker(/* hasSourceCluster= */ false, clock);
        assertThat(tracker.updateDemand(OperatorRole.RECOVERING)).isEqualTo(CpuDemand.LATENCY);
        assertThat(tracker.updateDemand(OperatorRole.RETIRED)).isEqualTo(CpuDemand.BACKGROUND);
    }
}
