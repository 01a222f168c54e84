package com.lucerna.exchange.operator.execution;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Detects an engine that does not finish its work. One thread, which is not the engine's, records samples at least once a
 * second, and any thread may read the result.
 */
public final class EngineStallDetector {
    /** The {@code taskId} of an engine without work. */
    public static final long IDLE = -1;

    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A longer interval is a pause of the whole process, in which the engine could not run either. */
    private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private long lastTaskId = IDLE;
    private long lastSampleNs;
    private long taskDurationNs;
    private volatile long stalledPosition;

    /** {@code taskId} changes whenever the engine finishes some work. {@code nextPosition} is the first unfinished input. */
    public void recordSample(long taskId, long nextPosition, long nowNs) {
        taskDurationNs = taskId == IDLE || taskId != lastTaskId
                ? 0
                : taskDurationNs + Math.min(nowNs - lastSampleNs, MAX_SAMPLE_INTERVAL_NS);
        lastTaskId = taskId;
        lastSampleNs = nowNs;
        stalledPosition = taskDurationNs >= STALL_TIMEOUT_NS ? nextPosition : 0;
    }

    /** Returns the first input position that a stalled engine has not finished, and otherwise 0. */
    public long getStalledPosition() {
        return stalledPosition;
    }

    public boolean isStalled() {
        return stalledPosition != 0;
    }

    public Optional<String> findAlarm() {
        long position = stalledPosition;
        return position == 0
                ? Optional.empty()
                : Optional.of("The engine is stalled, and has not finished position=" + position
                        + ". Take a thread dump, and follow the runbook 'An input that stops every engine'.");
    }
}
