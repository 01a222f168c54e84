package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.sbe.OutputsDecoder;
import com.lucerna.exchange.protocol.sbe.ShardHelloEncoder;

/** The output hash of the last results that a shard released. An operator that restarts compares its replay with it. */
final class ReleasedHash {
    private int generation;
    private long term;
    private long logIndex;
    private long hashPrefix;

    void recordOutputs(OutputsDecoder outputs) {
        if (Watermark.isAfter(outputs.generation(), outputs.term(), outputs.logIndex(), generation, term, logIndex)) {
            generation = outputs.generation();
            term = outputs.term();
            logIndex = outputs.logIndex();
            hashPrefix = outputs.hashPrefix();
        }
    }

    /** Leaves {@code hello} unchanged unless those results are of {@code receiverGeneration}. */
    void encodeHash(int receiverGeneration, ShardHelloEncoder hello) {
        if (receiverGeneration == generation) {
            hello.releasedTerm(term).releasedLogIndex(logIndex).releasedHashPrefix(hashPrefix);
        }
    }
}
