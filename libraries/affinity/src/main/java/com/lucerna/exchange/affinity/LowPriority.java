package com.lucerna.exchange.affinity;

import org.slf4j.LoggerFactory;

/** For a thread that may use every idle cycle, but must leave a contended CPU to the orders. */
public final class LowPriority {
    /** A third of the default weight. Less would starve the thread on a host that is always busy. */
    private static final int NICE_VALUE = 5;

    private LowPriority() {}

    public static void applyToCurrentThread() {
        if (!SchedulerCalls.raiseNiceValue(NICE_VALUE)) {
            LoggerFactory.getLogger(LowPriority.class).debug("setpriority refused niceValue={}", NICE_VALUE);
        }
    }
}
