package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.engine.EngineRestorer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * The calls from a {@link SnapshotAgent} into the rest of its operator.
 *
 * @param restorerFactory starts an engine restore under a rules version
 * @param isLogSpaceLow thread-safe; while it is false, one more epoch of the log is kept for replay
 * @param wakeAgent wakes the thread that runs the agent
 */
public record SnapshotCallbacks(
        IntFunction<EngineRestorer> restorerFactory, BooleanSupplier isLogSpaceLow, Runnable wakeAgent) {}
