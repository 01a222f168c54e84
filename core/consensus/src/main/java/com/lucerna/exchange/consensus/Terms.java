package com.lucerna.exchange.consensus;

import java.util.random.RandomGenerator;

/**
 * The layout of a term after a declared loss: a marker bit, 19 bits that count queries, the history tag, and 19 bits that count
 * elections. The tag has a mask of the nodes that were missing at the declaration, and a random id. Later terms inherit it, so every
 * log and every witness stores it. A term without the marker has the tag {@link #NO_TAG}.
 */
final class Terms {
    static final int NO_TAG = 0;

    private static final long MARKER = 1L << 62;
    private static final int ELECTION_BITS = 19;
    private static final int ID_BITS = 17;
    private static final int TAG_BITS = ID_BITS + RaftConfig.MAX_NODE_COUNT;
    private static final int QUERY_SHIFT = ELECTION_BITS + TAG_BITS;

    private Terms() {}

    static int createTag(int missingNodeMask, RandomGenerator random) {
        return missingNodeMask << ID_BITS | random.nextInt(1, 1 << ID_BITS);
    }

    static int getTag(long term) {
        return term < MARKER ? NO_TAG : (int) (term >>> ELECTION_BITS) & ((1 << TAG_BITS) - 1);
    }

    static boolean haveSameTag(long firstTerm, long secondTerm) {
        return getTag(firstTerm) == getTag(secondTerm);
    }

    /** Returns whether {@code nodeId} was missing at the last declaration in the history of {@code term}. */
    static boolean wasMissing(int nodeId, long term) {
        return (getTag(term) >>> ID_BITS & (1 << nodeId)) != 0;
    }

    /** Returns a term with {@code tag} that exceeds {@code term} and those of the elections that can follow it. */
    static long computeNextTerm(long term, int tag) {
        long queryCount = Math.max(term, MARKER) >>> QUERY_SHIFT;
        return Math.multiplyExact(queryCount + 1, 1L << QUERY_SHIFT) | (long) tag << ELECTION_BITS;
    }
}
