package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.transport.Processors;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Rebuilds the replicated state from a snapshot's chunks, given in order. */
public final class StateDecoder implements AutoCloseable {
    /** A smaller snapshot loads without other threads. */
    private static final long MIN_MAINTAINED_BYTES = 8 << 20;

    /** With the loading thread, one for each CPU. Memory bandwidth limits the gain from more than 12. */
    private static final int MAINTAINER_THREAD_COUNT = Math.clamp(Processors.COUNT - 1L, 1, 11);

    private final EngineRestorer restorer;
    private @Nullable ClusterChunk cluster;
    private @Nullable MemoryMaintainer maintainer;
    private long loadedBytes;

    public StateDecoder(EngineRestorer restorer) {
        this.restorer = restorer;
    }

    public void addChunk(DirectBuffer chunk, int length) {
        loadedBytes += length;
        if (maintainer == null && loadedBytes >= MIN_MAINTAINED_BYTES) {
            maintainer = new MemoryMaintainer(restorer::maintainMemory, MAINTAINER_THREAD_COUNT);
        }
        if (cluster == null) {
            cluster = ClusterChunk.decode(chunk, 0, length);
        } else {
            restorer.addChunk(chunk, 0, length);
        }
    }

    public RestoredEpoch finishRestore(LogAddress address) {
        return new RestoredEpoch(address, Objects.requireNonNull(cluster), restorer.finishRestore());
    }

    @Override
    public void close() {
        if (maintainer != null) {
            maintainer.close();
        }
        restorer.close();
    }
}
