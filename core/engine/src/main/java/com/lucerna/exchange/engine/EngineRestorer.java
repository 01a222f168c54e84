package com.lucerna.exchange.engine;

import org.agrona.DirectBuffer;

/** Rebuilds an engine from the chunks of a {@link FrozenState}, given in their original order. Not thread-safe. */
public interface EngineRestorer extends AutoCloseable {
    /**
     * Loads the next chunk. The caller has checked the chunk against the state digest.
     *
     * @throws StateFormatException if this or an earlier chunk is malformed, out of order or of an unknown version
     */
    void addChunk(DirectBuffer chunk, int offset, int length);

    /**
     * Returns the engine, which the caller then owns. It may move to another thread.
     *
     * @throws StateFormatException if a chunk is missing
     */
    Engine finishRestore();

    /**
     * Like {@link Engine#maintainMemory()}, but any number of threads may call it at once. They also take over parts of
     * the decoding and linking, with the same result.
     */
    default int maintainMemory() {
        return 0;
    }

    /** Frees the memory, unless {@link #finishRestore()} has returned the engine. */
    @Override
    void close();
}
