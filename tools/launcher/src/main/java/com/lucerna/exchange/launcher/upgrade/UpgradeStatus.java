package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.handoff.HandoffCoordinator;
import com.lucerna.exchange.operator.handoff.ReadinessDefect;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The progress of the upgrade to one cluster.
 *
 * @param epoch the epoch in progress on the old cluster; 0 if none of its operators answers
 * @param epochRemainingMs the log time until that epoch is scheduled to end
 * @param handoffEpoch the first epoch of the new cluster, once announced; otherwise 0
 * @param lagMs how far the new cluster's leader is behind, in log time; -1 if unknown
 * @param catchUpEstimateS the time until that lag is gone at the present rates; -1 if unknown or never
 * @param detail the reason for an abort, a divergence or the stage DEGRADED, or an empty string
 */
public record UpgradeStatus(
        int oldGeneration,
        int newGeneration,
        Stage stage,
        long epoch,
        long epochRemainingMs,
        long handoffEpoch,
        long lagMs,
        long replayedPerSecond,
        long livePerSecond,
        long catchUpEstimateS,
        String detail) {
    /** The lag up to which the new cluster counts as caught up; the old one applies a stricter limit at the handoff. */
    private static final long MAX_LAG_MS = 1000;

    /** The stages of an upgrade. */
    public enum Stage {
        /** No operator of the old cluster answers, and the new one has no leader with a state. */
        UNKNOWN,
        /** No majority of the new cluster answers: it is stopped, or only starting. */
        UNREACHABLE,
        /** The new cluster has no leader and majority with a state: it loads a checkpoint. */
        LOADING,
        CATCHING_UP,
        /** It has caught up, and must now reproduce the digest of one epoch. */
        AWAITING_DIGEST,
        /** It computes other results than the old cluster. */
        DIVERGED,
        /** Its leader, or too many of its operators, could not take orders or save a checkpoint. */
        DEGRADED,
        /** Another cluster has taken over from the old one, so this one never can. */
        SUPERSEDED,
        /** It reaches fewer gateways than the old cluster does, so it could not serve their clients. */
        AWAITING_GATEWAYS,
        READY,
        ANNOUNCED,
        /** The last announcement was aborted. The new cluster is ready for another. */
        ABORTED,
        /** The new cluster trades. The old one is still needed. */
        HANDED_OFF,
        /** The old cluster can be retired. */
        COMPLETE
    }

    /** Derives the status from the reports of the operators that answered. */
    public static UpgradeStatus fromReports(
            ClusterConfig standby, List<OperatorReport> blue, List<OperatorReport> green) {
        Optional<OperatorReport> blueLeader = selectLeader(blue);
        Optional<OperatorReport> greenLeader = selectLeader(green);
        Optional<OperatorReport.Handoff> handoff = blueLeader
                .or(() -> greenLeader)
                .map(OperatorReport::handoff)
                .filter(announced -> announced.generation() == standby.generation());
        long lagMs = greenLeader
                .map(report -> standby.adoptsState() ? report.handoff().importLagMs() : getLagMs(report, blueLeader))
                .orElse(-1L);
        long replayRate = getRate(greenLeader);
        long liveRate = getRate(blueLeader);
        String divergence = green.stream()
                .filter(UpgradeStatus::hasDiverged)
                .map(report -> String.join(" ", report.alarms()))
                .findFirst()
                .orElse("");
        HandoffPhase phase = handoff.map(OperatorReport.Handoff::phase).orElse(HandoffPhase.NONE);
        Stage stage = getStage(standby, phase, lagMs, blue, green, greenLeader);
        String detail = divergence;
        if (stage == Stage.DEGRADED) {
            detail = String.join(" ", greenLeader.orElseThrow().handoff().readinessDefects());
        } else if (phase == HandoffPhase.ABORTED && divergence.isEmpty()) {
            detail = "the handoff was ABORTED: "
                    + findAbortReason(blue, handoff.orElseThrow().announcementId());
        }
        return new UpgradeStatus(
                standby.sourceGeneration(),
                standby.generation(),
                stage,
                blueLeader.map(OperatorReport::epoch).orElse(0L),
                blueLeader
                        .map(OperatorReport::execution)
                        .map(state -> state.nextEpochEndTimeMs() - state.timeMs())
                        .orElse(0L),
                handoff.map(OperatorReport.Handoff::handoffEpoch).orElse(0L),
                lagMs,
                replayRate,
                liveRate,
                estimateCatchUpS(lagMs, replayRate, liveRate),
                detail);
    }

    private static String findAbortReason(List<OperatorReport> blue, long announcementId) {
        return blue.stream()
                .map(OperatorReport::handoff)
                .filter(handoff -> handoff.announcementId() == announcementId)
                .map(OperatorReport.Handoff::abortReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("the reason is in the log of the operator that led the old cluster then");
    }

    /** The new cluster's own figure can be too low just after it is cut off. */
    private static long getLagMs(OperatorReport greenLeader, Optional<OperatorReport> blueLeader) {
        long importLagMs = greenLeader.handoff().importLagMs();
        long blueTimeMs = blueLeader.map(report -> report.execution().timeMs()).orElse(0L);
        return importLagMs < 0
                ? -1
                : Math.max(importLagMs, blueTimeMs - greenLeader.execution().timeMs());
    }

    private static Stage getStage(
            ClusterConfig standby,
            HandoffPhase phase,
            long lagMs,
            List<OperatorReport> blue,
            List<OperatorReport> green,
            Optional<OperatorReport> greenLeader) {
        if (phase == HandoffPhase.COMMITTED || green.stream().anyMatch(OperatorReport::isActiveCluster)) {
            boolean isComplete =
                    blue.stream().anyMatch(report -> report.handoff().canShutDown())
                            || green.stream().anyMatch(UpgradeStatus::hasRegisteredCheckpoint);
            return isComplete ? Stage.COMPLETE : Stage.HANDED_OFF;
        }
        if (phase.isPending()) {
            return Stage.ANNOUNCED;
        }
        if (Stream.concat(blue.stream(), green.stream()).anyMatch(report -> hasOtherSuccessor(report, standby))) {
            return Stage.SUPERSEDED;
        }
        OperatorReport.Handoff progress =
                greenLeader.map(OperatorReport::handoff).orElse(null);
        long divergedCount = green.stream().filter(UpgradeStatus::hasDiverged).count();
        // The operators require a leader and a majority that have never diverged.
        if (2 * divergedCount >= standby.operators().size()
                || greenLeader.filter(UpgradeStatus::hasDiverged).isPresent()
                || (divergedCount > 0 && (progress == null || !progress.hasReproducedDigest()))) {
            return Stage.DIVERGED;
        }
        if (progress == null || progress.importLagMs() < 0) {
            if (blue.isEmpty()) {
                return Stage.UNKNOWN;
            }
            return 2 * green.size() > standby.operators().size() ? Stage.LOADING : Stage.UNREACHABLE;
        }
        if (!progress.readinessDefects().isEmpty()) {
            // The leader can have its state before the others have loaded theirs.
            boolean isLoading = 2 * green.size() > standby.operators().size()
                    && progress.readinessDefects().stream().allMatch(ReadinessDefect.NO_STATE::isOnlyDefectIn);
            return isLoading ? Stage.LOADING : Stage.DEGRADED;
        }
        if (lagMs > MAX_LAG_MS) {
            return Stage.CATCHING_UP;
        }
        if (!progress.hasReproducedDigest()) {
            return Stage.AWAITING_DIGEST;
        }
        if (selectLeader(blue)
                .filter(report -> report.handoff().unusableGenerations().contains(standby.generation()))
                .isPresent()) {
            return Stage.AWAITING_GATEWAYS;
        }
        if (progress.missingShardCount() > 0) {
            return Stage.AWAITING_GATEWAYS;
        }
        return phase == HandoffPhase.ABORTED ? Stage.ABORTED : Stage.READY;
    }

    private static boolean hasDiverged(OperatorReport report) {
        return report.execution().divergenceCount() > 0 || report.handoff().hasDiverged();
    }

    private static boolean hasOtherSuccessor(OperatorReport report, ClusterConfig standby) {
        int successorGeneration = report.handoff().phase() == HandoffPhase.COMMITTED
                        && report.handoff().generation() > standby.sourceGeneration()
                ? report.handoff().generation()
                : report.snapshots().successorGeneration();
        return successorGeneration != 0 && successorGeneration != standby.generation();
    }

    /** The announcement of a further cluster replaces the operator's own handoff, and requires such a checkpoint. */
    private static boolean hasRegisteredCheckpoint(OperatorReport report) {
        return report.isActiveCluster()
                && (report.handoff().generation() > report.generation()
                        || report.snapshots().registeredEpoch()
                                >= report.handoff().handoffEpoch());
    }

    private static Optional<OperatorReport> selectLeader(List<OperatorReport> reports) {
        return reports.stream()
                .filter(report -> report.hasRecovered() && report.log().leaderId() == report.operatorId())
                .max(Comparator.comparingLong(OperatorReport::term));
    }

    private static long getRate(Optional<OperatorReport> report) {
        return report.map(leader -> leader.execution().requestsPerSecond()).orElse(0L);
    }

    private static long estimateCatchUpS(long lagMs, long replayRate, long liveRate) {
        if (lagMs >= 0 && lagMs <= MAX_LAG_MS) {
            return 0;
        }
        return lagMs < 0 || replayRate <= liveRate
                ? -1
                : Math.ceilDiv(lagMs * liveRate, (replayRate - liveRate) * 1000);
    }

    /** Returns the status given that the old cluster is retired, which ends the reports that show its completion. */
    public UpgradeStatus withRetiredSource() {
        return stage == Stage.HANDED_OFF ? withStage(Stage.COMPLETE) : this;
    }

    private UpgradeStatus withStage(Stage newStage) {
        return new UpgradeStatus(
                oldGeneration,
                newGeneration,
                newStage,
                epoch,
                epochRemainingMs,
                handoffEpoch,
                lagMs,
                replayedPerSecond,
                livePerSecond,
                catchUpEstimateS,
                detail);
    }

    public boolean isReadyForAnnouncement() {
        return stage == Stage.READY || stage == Stage.ABORTED;
    }

    boolean isAbortedForLag() {
        return detail.contains(HandoffCoordinator.LAG_REASON_PREFIX);
    }

    public boolean isHandedOff() {
        return stage == Stage.HANDED_OFF || stage == Stage.COMPLETE;
    }

    /** Returns one line for a terminal. */
    public String describe() {
        String progress = switch (stage) {
            case CATCHING_UP ->
                " lagMs=%d replayedPerSecond=%d livePerSecond=%d catchUpEstimateS=%s"
                        .formatted(
                                lagMs,
                                replayedPerSecond,
                                livePerSecond,
                                catchUpEstimateS < 0 ? "unknown" : catchUpEstimateS);
            case AWAITING_DIGEST -> " (ready soon after the present epoch ends)";
            case AWAITING_GATEWAYS -> " (gateways cannot use the order or feed ports of the new cluster)";
            case SUPERSEDED ->
                " (another cluster has taken over; run 'lucerna upgrade retire --generation " + newGeneration + "')";
            case ANNOUNCED, HANDED_OFF, COMPLETE -> handoffEpoch == 0 ? "" : " handoffEpoch=" + handoffEpoch;
            case UNREACHABLE -> " (no majority of the new operators answers; start them)";
            case UNKNOWN -> " (neither cluster has a leader that answers)";
            case LOADING, DIVERGED, DEGRADED, READY, ABORTED -> "";
        };
        return "generation %d -> %d: %s epoch=%s%s %s"
                .formatted(oldGeneration, newGeneration, stage, epoch == 0 ? "unknown" : epoch, progress, detail)
                .strip();
    }
}
