package com.lucerna.exchange.operator.command;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.affinity.CpuDemand;
import com.lucerna.exchange.operator.command.CpuDemandTracker.Stage;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class CpuDemandTrackerTest {
    private final CachedNanoClock clock = new CachedNanoClock();

    private final CpuDemandTracker tracker = new CpuDemandTracker(clock);

    @Test
    void newClusterNeedsThroughputOnlyToCatchUpAndAroundTheHandoff() {
        assertThat(tracker.updateDemand(Stage.CATCHING_UP)).isEqualTo(CpuDemand.THROUGHPUT);
        assertThat(tracker.updateDemand(Stage.STANDING_BY)).isEqualTo(CpuDemand.BACKGROUND);
        clock.advance(SECONDS.toNanos(600));
        assertThat(tracker.updateDemand(Stage.TAKING_OVER)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(2));
        assertThat(tracker.updateDemand(Stage.SERVING)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(1));
        assertThat(tracker.updateDemand(Stage.SERVING)).isEqualTo(CpuDemand.LATENCY);
        assertThat(tracker.updateDemand(Stage.RETIRED)).isEqualTo(CpuDemand.BACKGROUND);
    }

    @Test
    void startNeedsThroughputUntilItHasSettledAndLaterLagDoesNot() {
        clock.advance(SECONDS.toNanos(10));
        assertThat(tracker.updateDemand(Stage.SERVING)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(3));
        assertThat(tracker.updateDemand(Stage.SERVING)).isEqualTo(CpuDemand.LATENCY);
        assertThat(tracker.updateDemand(Stage.CATCHING_UP)).isEqualTo(CpuDemand.LATENCY);
    }

    @Test
    void operatorThatCannotCatchUpStopsAskingForThroughput() {
        clock.advance(SECONDS.toNanos(59));
        assertThat(tracker.updateDemand(Stage.CATCHING_UP)).isEqualTo(CpuDemand.THROUGHPUT);
        clock.advance(SECONDS.toNanos(1));
        assertThat(tracker.updateDemand(Stage.CATCHING_UP)).isEqualTo(CpuDemand.LATENCY);
    }
}
