package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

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
        // A stored COMMIT can select rules that the old cluster lacked, so the engine switches at the next entry.
        if (kind != EntryKind.COMMIT) {
            updateRulesVersion();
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

    /**
     * Applies consecutive batches in one call of the engine, and returns their count, which is 0 unless the next entry is a batch
     * that takes effect. {@code batches} then has their positions, log times and output ends.
     *
     * @param entryByDistance returns the next entry for 0 and the later ones for higher values, or null after the last
     * @param maxInputBytes the size at which no further batch is added
     */
    public int applyBatches(
            IntFunction<@Nullable LogEntry> entryByDistance,
            long maxInputBytes,
            BatchList batches,
            OutputBuffer output) {
        batches.clear();
        long timeMs = state.getTimeMs();
        for (LogEntry entry;
                batches.getInputBytes() < maxInputBytes
                        && (entry = entryByDistance.apply(batches.getBatchCount())) != null
                        && state.isContinuedByBatch(entry, batches.getBatchCount()); ) {
            timeMs = Math.max(timeMs, entry.getTimeMs());
            batches.addBatch(
                    entry.getPosition(), timeMs, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        }
        if (batches.getBatchCount() == 0) {
            return 0;
        }
        updateRulesVersion();
        int batchCount = engine.executeBatches(batches, output);
        for (int distance = 0; distance < batchCount; distance++) {
            state.applyEntry(Objects.requireNonNull(entryByDistance.apply(distance)));
        }
        return batchCount;
    }

    private void updateRulesVersion() {
        if (engine.getRulesVersion() != state.getRulesVersion()) {
            engine.setRulesVersion(state.getRulesVersion());
        }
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
