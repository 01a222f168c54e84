package com.lucerna.exchange.gateway.cluster;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Passes what the shards have witnessed to the one thread that syncs it, and tells them what is durable. No call blocks, and
 * one sync covers the changes of all shards since the previous one.
 */
public final class WatermarkStore {
    private final AtomicReference<WitnessState> latestState;
    private final Runnable wakeSyncThread;
    private final List<Runnable> syncListeners = new CopyOnWriteArrayList<>();
    private volatile WitnessState syncedState;

    /** {@code initialState} must be durable. */
    public WatermarkStore(WitnessState initialState, Runnable wakeSyncThread) {
        this.wakeSyncThread = wakeSyncThread;
        latestState = new AtomicReference<>(initialState);
        syncedState = initialState;
    }

    /** Runs {@code listener} on the sync thread after each sync. */
    public void addSyncListener(Runnable listener) {
        syncListeners.add(listener);
    }

    /** Returns the state that the sync thread must save, or null if all is durable. */
    public @Nullable WitnessState findUnsyncedState() {
        WitnessState state = latestState.get();
        return state.version() > syncedState.version() ? state : null;
    }

    /** Reports that {@code state}, from {@link #findUnsyncedState}, would survive a power loss. */
    public void markSynced(WitnessState state) {
        syncedState = state;
        syncListeners.forEach(Runnable::run);
    }

    public WitnessState getSyncedState() {
        return syncedState;
    }

    WitnessState getLatestState() {
        return latestState.get();
    }

    /** Any thread may call it. {@code change} may run more than once. */
    public void updateState(UnaryOperator<WitnessState> change) {
        if (latestState.updateAndGet(change).version() > syncedState.version()) {
            wakeSyncThread.run();
        }
    }
}
