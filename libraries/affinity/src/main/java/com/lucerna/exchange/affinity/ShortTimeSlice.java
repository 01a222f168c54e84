package com.lucerna.exchange.affinity;

import com.lucerna.exchange.transport.PollingPolicy;
import org.slf4j.LoggerFactory;

/**
 * The policy of a feed thread, which never polls and shares its CPU. A short time slice lets it preempt a compiler or a
 * snapshot when it wakes, and does not raise its share of the CPU (journal/market-data-tier.md).
 */
public final class ShortTimeSlice implements PollingPolicy {
    /** The least that Linux allows. */
    private static final long SLICE_NS = 100_000;

    @Override
    public void registerThread() {
        if (!SchedulerCalls.setTimeSlice(SLICE_NS)) {
            LoggerFactory.getLogger(ShortTimeSlice.class).debug("sched_setattr refused sliceNs={}", SLICE_NS);
        }
    }

    @Override
    public void addWork(int itemCount) {}

    @Override
    public boolean isPollingAllowed() {
        return false;
    }
}
