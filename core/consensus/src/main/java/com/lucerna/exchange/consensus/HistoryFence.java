package com.lucerna.exchange.consensus;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Recognizes a server that was missing at a declared loss and returns with the abandoned history, whose terms can be the higher
 * ones. Such a server counts as missing until the new history has logged an entry in a still higher term. See {@link Terms}.
 */
final class HistoryFence {
    private final NodeState state;
    private final long[] lastEntryTermsByPeerId;
    private final Map<Integer, Long> watermarkTermsByWitnessId = new HashMap<>();

    HistoryFence(NodeState state) {
        this.state = state;
        lastEntryTermsByPeerId = new long[state.config.nodeCount()];
    }

    void recordLastEntryTerm(int peerId, long term) {
        lastEntryTermsByPeerId[peerId] = term;
    }

    void recordWatermarkTerm(int witnessId, long term) {
        watermarkTermsByWitnessId.put(witnessId, term);
    }

    /** Returns whether {@code term}, of a message or an entry of {@code peerId}, may belong to an abandoned history. */
    boolean isPeerTermFenced(int peerId, long term) {
        if (Terms.haveSameTag(term, state.getTerm())) {
            return false;
        }
        long ownEntryTerm = state.getLastPosition().term();
        // The other servers' entries expose a declaration that a rollback has removed from this log.
        return term > ownEntryTerm
                && (isFencedBy(ownEntryTerm, peerId, term)
                        || Arrays.stream(lastEntryTermsByPeerId).anyMatch(other -> isFencedBy(other, peerId, term))
                        || watermarkTermsByWitnessId.values().stream()
                                .anyMatch(other -> isFencedBy(other, peerId, term)));
    }

    boolean isPeerLogFenced(int peerId) {
        return isPeerTermFenced(peerId, lastEntryTermsByPeerId[peerId]);
    }

    private boolean isFencedBy(long entryTerm, int peerId, long term) {
        return Terms.wasMissing(peerId, entryTerm)
                && !Terms.haveSameTag(entryTerm, term)
                && !Terms.haveSameTag(entryTerm, lastEntryTermsByPeerId[peerId]);
    }

    /** A node that has not rejoined yet may take part in the next declaration, if its log cannot replace this one. */
    boolean isPeerLogBehind(int peerId) {
        long entryTerm = lastEntryTermsByPeerId[peerId];
        return entryTerm != 0 && entryTerm < state.getLastPosition().term();
    }

    /** Returns whether this node must adopt the tag of {@code peerTerm} before it counts an answer of {@code peerId}. */
    boolean isSelfFencedBy(int peerId, long peerTerm) {
        long entryTerm = lastEntryTermsByPeerId[peerId];
        return Terms.wasMissing(state.config.nodeId(), entryTerm)
                && !Terms.haveSameTag(peerTerm, state.getTerm())
                && !Terms.haveSameTag(entryTerm, state.getTerm())
                && !Terms.haveSameTag(entryTerm, state.getLastPosition().term());
    }

    /** Returns whether a witness's {@code term} follows another declaration than this node's. Either may be the abandoned one. */
    boolean isWitnessTermFenced(long term) {
        return Terms.getTag(term) != Terms.NO_TAG
                && Terms.getTag(state.getTerm()) != Terms.NO_TAG
                && !Terms.haveSameTag(term, state.getTerm())
                && !Terms.haveSameTag(term, state.getLastPosition().term());
    }

    /** Lets the server with {@code fencedTerm} follow the next leader. If other roles did this, both histories would raise their terms forever. */
    void exceedTermIfLeader(long fencedTerm) {
        if (state.isLeader() && fencedTerm > state.getTerm()) {
            state.observeTerm(Terms.computeNextTerm(fencedTerm, Terms.getTag(state.getTerm())));
        }
    }
}
