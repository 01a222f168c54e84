package com.lucerna.exchange.engine;

import com.lucerna.exchange.engine.snapshot.ChunkDescriber;
import java.util.List;
import org.agrona.DirectBuffer;

/** Decodes state chunks for people, without an engine. */
public final class StateChunks {
    private StateChunks() {}

    /**
     * Returns the records of one chunk of a {@link FrozenState}, in encoding order.
     *
     * @throws StateFormatException if the chunk is malformed or of an unknown version
     */
    public static List<StateRecord> describeChunk(DirectBuffer chunk, int offset, int length) {
        return ChunkDescriber.describeChunk(chunk, offset, length);
    }
}
