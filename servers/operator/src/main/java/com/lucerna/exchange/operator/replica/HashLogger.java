package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftNode;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Delays the leader's verification until a {@link LoggedHash} covers it, on its own disk or a majority's. A recovery has either every
 * operator's log or every gateway's hash, so a replay that differs from a released output is always detected.
 */
final class HashLogger {
    /** Keeps the annotations of a stalled log from filling the pipeline. */
    private static final int MAX_UNVERIFIED_COUNT = 16;

    private record Annotation(long index, LoggedHash hash) {}

    private final int operatorId;
    private final RaftNode raft;
    private final HashHistory history;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[LoggedHash.BYTES]);

    /** The annotations of this term whose hashes are not verified yet, or else its last one. */
    private final ArrayDeque<Annotation> annotations = new ArrayDeque<>();

    HashLogger(int operatorId, RaftNode raft, HashHistory history) {
        this.operatorId = operatorId;
        this.raft = raft;
        this.history = history;
    }

    void startTerm() {
        annotations.clear();
    }

    /** Logs the hash at {@code agreedIndex}, which a majority has, unless it covers no new position. Returns whether it did. */
    boolean logHash(long agreedIndex, long verifiedIndex) {
        while (annotations.size() > 1 && annotations.getFirst().hash().index() <= verifiedIndex) {
            annotations.removeFirst();
        }
        if (!history.contains(agreedIndex)
                || annotations.size() > MAX_UNVERIFIED_COUNT
                || (!annotations.isEmpty()
                        && history.getPosition(agreedIndex)
                                <= annotations.getLast().hash().position())) {
            return false;
        }
        var hash = new LoggedHash(agreedIndex, history.getPosition(agreedIndex), history.getHashPrefix(agreedIndex));
        hash.encode(payload);
        long index = raft.appendAnnotation(payload);
        return index != RaftNode.NOT_APPENDED && annotations.add(new Annotation(index, hash));
    }

    /** Returns the index that the leader may verify now, which is at most {@code verifiableIndex}. */
    long limitIndex(long verifiableIndex) {
        long durableIndex = Math.max(raft.getCommitIndex(), raft.getMatchIndex(operatorId));
        long coveredIndex = 0;
        for (Annotation annotation : annotations) {
            if (annotation.index() > durableIndex) {
                break;
            }
            // An entry that takes no position has no output.
            if (history.contains(verifiableIndex)
                    && history.getPosition(verifiableIndex) <= annotation.hash().position()) {
                return verifiableIndex;
            }
            coveredIndex = annotation.hash().index();
        }
        return Math.min(verifiableIndex, coveredIndex);
    }
}
