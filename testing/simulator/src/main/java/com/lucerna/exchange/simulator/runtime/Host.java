package com.lucerna.exchange.simulator.runtime;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;

/** A machine: a name on the network, a wall clock and a power switch. It outlives its processes. */
public final class Host {
    private final String name;
    private final Scheduler scheduler;
    private long clockOffsetMs;
    private long maxBytesPerSecond;
    private long transmissionEndNs;
    private long sentBytes;
    private boolean isPowered = true;

    Host(String name, Scheduler scheduler) {
        this.name = name;
        this.scheduler = scheduler;
    }

    public String getName() {
        return name;
    }

    public EpochClock getEpochClock() {
        return () -> Scheduler.START_EPOCH_MS + scheduler.getNowMs() + clockOffsetMs;
    }

    public void setClockOffsetMs(long offsetMs) {
        clockOffsetMs = offsetMs;
    }

    /** Caps what all connections of this host send together; 0 removes the cap. */
    public void setMaxBytesPerSecond(long bytesPerSecond) {
        maxBytesPerSecond = bytesPerSecond;
    }

    public long getSentBytes() {
        return sentBytes;
    }

    /** Queues a packet for the network interface, and returns how long it takes to leave. */
    long reserveTransmissionNs(long byteCount) {
        sentBytes += byteCount;
        if (maxBytesPerSecond == 0) {
            return 0;
        }
        transmissionEndNs = Math.max(transmissionEndNs, scheduler.getNowNs())
                + TimeUnit.SECONDS.toNanos(byteCount) / maxBytesPerSecond;
        return transmissionEndNs - scheduler.getNowNs();
    }

    boolean isPowered() {
        return isPowered;
    }

    void setPowered(boolean newIsPowered) {
        isPowered = newIsPowered;
    }

    @Override
    public String toString() {
        return name;
    }
}
