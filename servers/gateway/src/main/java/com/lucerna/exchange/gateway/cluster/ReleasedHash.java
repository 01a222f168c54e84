package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.sbe.ShardHelloEncoder;

/** The output hash of the last outputs that a gateway released. An operator that restarts compares its replay with it. */
public record ReleasedHash(int generation, long term, long logIndex, long hashPrefix) {
    public static final ReleasedHash NONE = new ReleasedHash(0, 0, 0, 0);

    /** Returns whether {@code other} adds nothing, because it has no hash or that of an entry which is not later. */
    boolean coversHash(ReleasedHash other) {
        return other.hashPrefix == 0
                || !Watermark.isAfter(other.generation, other.term, other.logIndex, generation, term, logIndex);
    }

    /** Leaves {@code hello} unchanged unless those outputs are of {@code receiverGeneration}. */
    void encodeHash(int receiverGeneration, ShardHelloEncoder hello) {
        if (receiverGeneration == generation) {
            hello.releasedTerm(term).releasedLogIndex(logIndex).releasedHashPrefix(hashPrefix);
        }
    }
}
