package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.AppendReplyDecoder;
import com.lucerna.exchange.consensus.codec.AppendStatus;
import java.util.Arrays;

/**
 * Tells a follower which entries of the current term a majority has received, a round trip before the leader could. Where the
 * leader and one follower are no majority, the followers send each other receipts. A receipt is an {@code AppendReply}.
 * Receipts never commit an entry.
 */
final class PeerReceipts {
    private static final long MIN_INTERVAL_NS = 150_000;
    private static final long MAX_INTERVAL_NS = 1_000_000;

    /** Receipts therefore add a small share to an entry's latency, and distant sites exchange few of them. */
    private static final int RECEIPTS_PER_COMMIT_DELAY = 8;

    private final NodeState state;
    private final Outbox outbox;
    private final long[] receivedIndexes;
    private long sentIndex;
    private long sentTimeNs;
    private long intervalNs = MIN_INTERVAL_NS;

    /** The receipt whose time until the commit is being measured, or 0. */
    private long timedIndex;

    private long timerStartNs;

    PeerReceipts(NodeState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
        receivedIndexes = new long[state.config.nodeCount()];
    }

    void startTerm() {
        Arrays.fill(receivedIndexes, 0);
        sentIndex = 0;
        sentTimeNs = state.getNowNs() - MAX_INTERVAL_NS;
        timedIndex = 0;
    }

    /** Records a receipt of the term of the last {@link #startTerm}. */
    void recordReceipt(int peerId, AppendReplyDecoder receipt) {
        boolean isCounted = MessageFields.decodeAppendStatus(receipt.statusRaw()) == AppendStatus.ACCEPTED
                && MessageFields.decodeFlag(receipt.isRecoveredRaw());
        receivedIndexes[peerId] = isCounted ? receipt.resumeIndex() : 0;
    }

    /** Returns the highest index up to this follower's {@code matchIndex} that a majority has received. */
    long findMajorityIndex(long matchIndex) {
        long majorityIndex = 0;
        for (long candidateIndex : receivedIndexes) {
            // The leader and this follower hold it too.
            int holderCount = 2;
            for (long receivedIndex : receivedIndexes) {
                holderCount += receivedIndex >= candidateIndex ? 1 : 0;
            }
            if (holderCount >= state.config.getMajority()) {
                majorityIndex = Math.max(majorityIndex, candidateIndex);
            }
        }
        return areReceiptsNeeded() ? Math.min(matchIndex, majorityIndex) : matchIndex;
    }

    /** Sends {@code matchIndex} to the other followers if it is new and the interval has passed. */
    void sendReceiptsIfDue(long matchIndex) {
        long nowNs = state.getNowNs();
        if (timedIndex != 0 && state.getCommitIndex() >= timedIndex) {
            intervalNs =
                    Math.clamp((nowNs - timerStartNs) / RECEIPTS_PER_COMMIT_DELAY, MIN_INTERVAL_NS, MAX_INTERVAL_NS);
            timedIndex = 0;
        }
        if (!areReceiptsNeeded()
                || !state.isRecovered()
                || matchIndex <= Math.max(sentIndex, state.getCommitIndex())
                || nowNs - sentTimeNs < intervalNs) {
            return;
        }
        for (int peerId = 0; peerId < receivedIndexes.length; peerId++) {
            if (peerId != state.config.nodeId() && peerId != state.getLeaderId()) {
                outbox.sendAppendReply(peerId, 0, AppendStatus.ACCEPTED, 0, matchIndex, 0);
            }
        }
        sentIndex = matchIndex;
        sentTimeNs = nowNs;
        if (timedIndex == 0) {
            timedIndex = matchIndex;
            timerStartNs = nowNs;
        }
    }

    private boolean areReceiptsNeeded() {
        return state.config.getMajority() > 2;
    }
}
