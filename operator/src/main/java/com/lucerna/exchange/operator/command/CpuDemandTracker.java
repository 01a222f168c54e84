package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.transport.cpu.CpuDemand;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Derives an operator's need for CPUs from its role. A new cluster restores, replays and compiles on about ten CPUs, up
 * to and just after the handoff. On a shared host the old cluster's polling threads would otherwise hold those.
 */
final class CpuDemandTracker {
    /** For the compiler, which has new paths to compile once the cluster serves clients. */
    private static final long SETTLING_NS = TimeUnit.SECONDS.toNanos(10);

    private final NanoClock clock;
    private boolean isTakingOver;
    private long lastInactiveNs;

    CpuDemandTracker(boolean hasSourceCluster, NanoClock clock) {
        this.clock = clock;
        isTakingOver = hasSourceCluster;
        lastInactiveNs = clock.nanoTime();
    }

    CpuDemand updateDemand(OperatorRole role) {
        if (role == OperatorRole.RECOVERING || role == OperatorRole.STANDBY) {
            lastInactiveNs = clock.nanoTime();
        }
        isTakingOver &= clock.nanoTime() - lastInactiveNs < SETTLING_NS;
        if (role == OperatorRole.RETIRED) {
            return CpuDemand.BACKGROUND;
        }
        return isTakingOver ? CpuDemand.THROUGHPUT : CpuDemand.LATENCY;
    }
}
