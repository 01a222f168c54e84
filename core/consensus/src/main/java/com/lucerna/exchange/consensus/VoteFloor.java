package com.lucerna.exchange.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a log must hold to get this node's vote: every branch that this node, an answering peer or a witness knows to be confirmed, and
 * then a last entry that is at least as up to date as theirs. A log without such a branch sets no floor, however high its terms are.
 */
final class VoteFloor {
    private final NodeState state;

    /** One for each branch that a witness has reported since the last {@link #settle}. */
    private final Set<Long> witnessedBranchIds = new HashSet<>();

    private long peerBranchId;
    private LogPosition peerPosition = LogPosition.ZERO;
    private boolean isSettled;

    VoteFloor(NodeState state) {
        this.state = state;
    }

    /** Takes the answers to a query, among which is no fork. */
    void setPeerAnswers(List<LogSummary> answers) {
        List<Long> requiredIds = ForkDetector.listRequiredIds(
                Stream.concat(answers.stream().map(LogSummary::ancestry), Stream.of(state.branches.getAncestry()))
                        .toList());
        isSettled = false;
        peerBranchId = requiredIds.isEmpty() ? 0 : requiredIds.getLast();
        peerPosition = answers.stream()
                .filter(answer -> !isSuperseded(answer.ancestry()))
                .map(LogSummary::last)
                .reduce(LogPosition.ZERO, LogPosition::max);
    }

    void recordWatermark(LogPosition watermark) {
        long branchId = Branches.getBranchId(watermark.term());
        if (!isSettled) {
            witnessedBranchIds.add(branchId);
        }
        if (!isSettled || state.branches.getAncestry().coversWatermark(branchId)) {
            state.recordWitnessedPosition(watermark);
        }
    }

    /**
     * Reports that this node is a voter under a leader of a confirmed branch. A witness of another branch then has an abandoned history, or
     * a later one whose own recovery has heard the witnesses, so it must not stop the elections.
     */
    void settle() {
        isSettled = true;
        witnessedBranchIds.clear();
        peerBranchId = 0;
    }

    boolean reachesPeers(LogSummary log) {
        return log.ancestry().containsBranch(peerBranchId) && log.last().isAtLeast(peerPosition);
    }

    boolean reachesWitnesses(LogSummary log) {
        return witnessedBranchIds.stream().allMatch(log.ancestry()::coversWatermark)
                && log.last().isAtLeast(state.getWitnessedPosition());
    }

    boolean admitsCandidate(LogSummary candidate) {
        LogSummary own = state.summarizeLog();
        if (!reachesPeers(candidate)
                || !reachesWitnesses(candidate)
                || !candidate.ancestry().containsBranch(own.ancestry().confirmedId())) {
            return false;
        }
        return candidate.last().isAtLeast(own.last())
                || own.ancestry().lacksBranch(candidate.ancestry().confirmedId())
                || isSuperseded(own.ancestry());
    }

    private boolean isSuperseded(Ancestry ancestry) {
        return ancestry.lacksBranch(peerBranchId) || witnessedBranchIds.stream().anyMatch(ancestry::lacksBranch);
    }
}
