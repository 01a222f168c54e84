package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.replication.state.LogEntry;

/**
 * Compares this operator's outputs with the last results that a gateway released. It covers the time after the mark of the
 * {@link ReplayChecker}, which is saved later than the release.
 */
final class GatewayHashChecker {
    private final RaftLog log;
    private final OutputHasher hasher;
    private long term;
    private long index;
    private long hashPrefix;

    GatewayHashChecker(RaftLog log, OutputHasher hasher) {
        this.log = log;
        this.hasher = hasher;
    }

    /** Keeps the latest entry only, because its hash covers all earlier outputs. */
    void recordHash(long entryTerm, long entryIndex, long entryHashPrefix) {
        if (entryHashPrefix != LogEntry.NO_EXPECTED_HASH
                && (entryTerm > term || (entryTerm == term && entryIndex > index))) {
            term = entryTerm;
            index = entryIndex;
            hashPrefix = entryHashPrefix;
        }
    }

    /** Reports a divergence if the outputs through that entry differ. Call it before each verification. */
    void checkHash() {
        HashHistory history = hasher.getHistory();
        if (index > log.getBaseIndex()
                && index <= log.getLastIndex()
                && history.contains(index)
                && history.getHashPrefix(index) != hashPrefix
                && log.getTerm(index) == term) {
            hasher.reportDivergence(Divergence.createOutvoted(
                    history.getPosition(index),
                    "the replay has %s, but a gateway has released outputs with hashPrefix=%016x"
                            .formatted(history.describeIndex(index), hashPrefix)));
        }
    }
}
