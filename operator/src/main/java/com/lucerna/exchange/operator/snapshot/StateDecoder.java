package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.state.ClusterChunk;
import java.util.Objects;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Rebuilds the replicated state from a snapshot's verified chunks, given in order. */
public final class StateDecoder implements AutoCloseable {
    /** A smaller snapshot loads without other threads. */
    private static final long MIN_MAINTAINED_BYTES = 8 << 20;

    private static final int MAINTAINER_THREAD_COUNT = 3;

    private final SnapshotHeader header;
    private final EngineRestorer restorer;
    private @Nullable ClusterChunk cluster;
    private @Nullable MemoryMaintainer maintainer;
    private long loadedBytes;

    public StateDecoder(SnapshotHeader header, IntFunction<EngineRestorer> restorerFactory) {
        this.header = header;
        restorer = restorerFactory.apply(header.checkpoint().rulesVersion());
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

    public RestoredEpoch finishRestore() {
        return new RestoredEpoch(header.address(), Objects.requireNonNull(cluster), restorer.finishRestore());
    }

    @Override
    public void close() {
        if (maintainer != null) {
            maintainer.close();
        }
        restorer.close();
    }
}
