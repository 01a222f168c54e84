package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;

/**
 * Applies log entries to the cluster state and the engine, on a live operator and in an offline replay alike. After
 * each entry that takes effect the caller extends its {@link OutputChain} with the state's position and time and the
 * outputs, and takes a snapshot if the entry {@linkplain EntryKind#isEpochEnd() ends an epoch}.
 */
public final class StateMachine implements AutoCloseable {
    private final ClusterState state;
    private final Engine engine;

    /** Takes ownership of both arguments, which describe the same input position. */
    public StateMachine(ClusterState state, Engine engine) {
        this.state = state;
        this.engine = engine;
    }

    /** Applies {@code entry}, appends its output records to {@code output}, and returns whether it took effect. */
    public boolean applyEntry(LogEntry entry, OutputBuffer output) {
        if (!state.applyEntry(entry)) {
            return false;
        }
        EntryKind kind = entry.getKind();
        // The old cluster executes COMMIT without knowing the new rules, so the engine switches at the next entry.
        if (kind != EntryKind.COMMIT && engine.getRulesVersion() != state.getRulesVersion()) {
            engine.setRulesVersion(state.getRulesVersion());
        }
        if (kind == EntryKind.BATCH) {
            engine.execute(
                    state.getPosition(),
                    state.getTimeMs(),
                    entry.getBuffer(),
                    entry.getPayloadOffset(),
                    entry.getPayloadLength(),
                    output);
        }
        return true;
    }

    public ClusterState getState() {
        return state;
    }

    public Engine getEngine() {
        return engine;
    }

    @Override
    public void close() {
        engine.close();
    }
}
