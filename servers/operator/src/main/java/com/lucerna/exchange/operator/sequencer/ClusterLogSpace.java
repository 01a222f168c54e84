package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The leader's view of the log space of its cluster. An entry commits only if a majority has space for it. */
public final class ClusterLogSpace {
    private static final long REPORT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final int requiredFollowerCount;
    private final RaftNode raft;
    private final LogAppender appender;
    private final LogSpace ownSpace;
    private final List<Follower> followers;

    /** The followers that take part in commits, from the highest free share to the lowest. */
    private List<Follower> activeFollowers = List.of();

    /** The last of them that a majority needs. */
    private @Nullable Follower limitingFollower;

    private final class Follower {
        final int peerId;
        final LogSpace space = new LogSpace(this::estimateFreeBytes, this::getBudgetBytes, 0);
        long reportedFreeBytes;
        long budgetBytes;
        long doneBytesAtReport;
        long expiryNs;
        boolean isReported;

        Follower(int peerId) {
            this.peerId = peerId;
        }

        /** A follower that the majority needs had the entries that were done at its report, and gets all later ones. */
        long estimateFreeBytes() {
            long laterBytes = appender.getDoneBytes() - doneBytesAtReport + appender.getOutstandingBytes();
            return Math.max(0, reportedFreeBytes - laterBytes);
        }

        long getBudgetBytes() {
            return budgetBytes;
        }
    }

    public ClusterLogSpace(OperatorSpec spec, RaftNode raft, LogAppender appender, LogSpace ownSpace) {
        this.raft = raft;
        this.appender = appender;
        this.ownSpace = ownSpace;
        requiredFollowerCount = spec.getMajorityCount() - 1;
        followers = IntStream.range(0, spec.getOperatorCount())
                .mapToObj(Follower::new)
                .toList();
    }

    /** Takes a peer's status.  */
    public void recordPeerSpace(int peerId, long freeBytes, long budgetBytes, boolean hasState, long nowNs) {
        Follower reporter = followers.get(peerId);
        reporter.reportedFreeBytes = freeBytes;
        reporter.budgetBytes = budgetBytes;
        reporter.doneBytesAtReport = appender.getDoneBytes();
        reporter.expiryNs = nowNs + REPORT_TIMEOUT_NS;
        reporter.isReported = hasState;
        activeFollowers = followers.stream()
                .filter(follower ->
                        follower.isReported && nowNs - follower.expiryNs < 0 && raft.isSyncingVoter(follower.peerId))
                .sorted(Comparator.comparingDouble(follower -> -follower.space.getFreeShare()))
                .toList();
        limitingFollower = activeFollowers.isEmpty()
                ? null
                : activeFollowers.get(Math.min(requiredFollowerCount, activeFollowers.size()) - 1);
    }

    /** Returns the space that a peer's last status showed. */
    public LogSpace getPeerSpace(int peerId) {
        Follower peer = followers.get(peerId);
        return new LogSpace(() -> peer.reportedFreeBytes, peer::getBudgetBytes, 0);
    }

    /** Stops counting on a peer whose link has closed. */
    public void resetPeer(int peerId, long nowNs) {
        recordPeerSpace(peerId, 0, 0, /* hasState= */ false, nowNs);
    }

    /** Returns the space with the lowest free share among this operator and the followers that a majority needs. */
    public LogSpace getLimitingSpace() {
        return limitingFollower != null && limitingFollower.space.getFreeShare() < ownSpace.getFreeShare()
                ? limitingFollower.space
                : ownSpace;
    }

    /** Returns whether an epoch of {@code entryBytes} must end now for the majority to have space. */
    boolean isEpochTooLarge(long entryBytes) {
        return ownSpace.isEpochTooLarge(entryBytes)
                || (limitingFollower != null && limitingFollower.space.isEpochTooLarge(entryBytes));
    }

    /** Returns whether an end of that epoch would keep any follower from filling its log, so that it stays a spare. */
    public boolean isEpochTooLargeForAnyFollower(long entryBytes) {
        return activeFollowers.stream()
                .anyMatch(follower -> follower.space.isEpochTooLarge(entryBytes) && !follower.space.isExhausted());
    }
}
