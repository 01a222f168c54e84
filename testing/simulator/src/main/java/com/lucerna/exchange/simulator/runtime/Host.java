package com.lucerna.exchange.simulator.runtime;

import org.agrona.concurrent.EpochClock;

/** A machine: a name on the network, a wall clock and a power switch. It outlives its processes. */
public final class Host {
    private final String name;
    private final Scheduler scheduler;
    private long clockOffsetMs;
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
