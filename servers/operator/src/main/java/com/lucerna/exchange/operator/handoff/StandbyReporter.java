package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.OutputHasher;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.CandidateReportEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.OutputChain;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides what a green operator tells blue, and when. */
public final class StandbyReporter {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ANNOUNCED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final OperatorSpec spec;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final StandbyHealth health;
    private final LogAppender appender;
    private final SnapshotService snapshots;
    private final GatewayReachability gateways;
    private final @Nullable StateAdopter adopter;
    private final String membershipDigest;
    private final byte[] hash = new byte[OutputChain.HASH_BYTES];
    private int sourceShardCount;
    private long lastReportNs;
    private long reportedPosition;
    private boolean isActivationReported;
    private long witnessedTerm;
    private long witnessedIndex;

    public StandbyReporter(
            OperatorSpec spec,
            Replica replica,
            StandbyHealth health,
            LogAppender appender,
            SnapshotService snapshots,
            GatewayReachability gateways,
            @Nullable StateAdopter adopter,
            long nowNs) {
        this.adopter = adopter;
        this.spec = spec;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        this.health = health;
        this.appender = appender;
        this.snapshots = snapshots;
        this.gateways = gateways;
        membershipDigest = spec.digestMembership();
        lastReportNs = nowNs - INTERVAL_NS;
    }

    /** Returns whether this operator's engine has computed, since its last restore, a digest that blue certified, or needs none. */
    public boolean hasReproducedDigest() {
        return replica.isLoaded()
                && (adopter != null || snapshots.getStatus().reproducedEpoch() > replica.getBaseEpoch());
    }

    /**
     * Stops this operator if a cluster with other keys has taken over under its generation number, which it would
     * otherwise take for its own activation.
     */
    void checkActivation() {
        ClusterState state = replica.getSubmittedState();
        if (state.getPhase() == HandoffPhase.COMMITTED
                && state.getGeneration() == spec.getGeneration()
                && !isOwnPlan(state.getPlan())) {
            throw new IllegalStateException(
                    "another cluster has taken over as generation=" + spec.getGeneration() + ": " + state.getPlan());
        }
    }

    /** Records the latest entry of blue's log that a gateway has witnessed, and makes a report of a new one due. */
    void recordWitnessedEntry(long term, long logIndex) {
        if (term > witnessedTerm || (term == witnessedTerm && logIndex > witnessedIndex)) {
            witnessedTerm = term;
            witnessedIndex = logIndex;
            lastReportNs -= INTERVAL_NS;
        }
    }

    void setSourceShardCount(int shardCount) {
        sourceShardCount = shardCount;
    }

    /**
     * Returns how many fewer gateway shards could use this cluster than blue's leader reaches. If that one reaches none,
     * half of the configured shards are required.
     */
    int getMissingShardCount() {
        int requiredCount = sourceShardCount > 0 ? sourceShardCount : Math.ceilDiv(gateways.getConfiguredCount(), 2);
        return Math.max(
                0, requiredCount - gateways.getReachedCount() + gateways.countReachedObjectors(spec.getGeneration()));
    }

    /** Returns whether a handoff to this cluster is pending and this operator's report can decide it. */
    boolean isDeciding() {
        return getOwnAnnouncementId() != 0 && isReady();
    }

    boolean isReportDue(long nowNs) {
        if (!isDeciding()) {
            return nowNs - lastReportNs >= INTERVAL_NS || controlEntries.isActivated() != isActivationReported;
        }
        boolean isSealVerified =
                replica.getSubmittedState().getPhase() == HandoffPhase.SEALED && controlEntries.isPhaseVerified();
        return nowNs - lastReportNs >= ANNOUNCED_INTERVAL_NS
                || (isSealVerified && reportedPosition != progress.getVerifiedPosition());
    }

    void encodeReport(CandidateReportEncoder report, long nowNs) {
        lastReportNs = nowNs;
        reportedPosition = progress.getVerifiedPosition();
        isActivationReported = controlEntries.isActivated();
        if (adopter != null) {
            replica.copyBaseOutputHash(hash);
        } else if (isReady()) {
            hasher.getHistory().copyHash(progress.getVerifiedIndex(), hash);
        }
        report.announcementId(getOwnAnnouncementId())
                .neededEpoch(getNeededEpoch())
                .verifiedPosition(reportedPosition)
                .verifiedTimeMs(progress.getVerifiedTimeMs())
                .isReady(FrameWriter.toFlag(isReady()))
                .isActive(FrameWriter.toFlag(isActivationReported))
                .witnessedTerm(witnessedTerm)
                .witnessedIndex(witnessedIndex)
                .roundTripNs(appender.getRoundTripNs())
                .putHash(hash, 0, hash.length);
    }

    private long getNeededEpoch() {
        if (!replica.isLoaded()) {
            return 0;
        }
        return adopter == null
                ? replica.getSubmittedState().getEpoch()
                : snapshots.getStatus().registeredEpoch() + 1;
    }

    private boolean isReady() {
        return appender.isReady()
                && hasReproducedDigest()
                && health.canServeAsLeader()
                && getMissingShardCount() == 0
                && (adopter != null || hasher.getHistory().contains(progress.getVerifiedIndex()));
    }

    private long getOwnAnnouncementId() {
        ClusterState state = replica.getSubmittedState();
        HandoffPlan loggedPlan = state.getPhase().isPending() ? state.getPlan() : HandoffPlan.NONE;
        HandoffPlan plan = adopter == null ? loggedPlan : adopter.getAnnouncedPlan();
        return isOwnPlan(plan) ? plan.announcementId() : 0;
    }

    private boolean isOwnPlan(HandoffPlan plan) {
        return plan.generation() == spec.getGeneration()
                && plan.rulesVersion() == spec.cluster().rulesVersion()
                && plan.adoptsState() == spec.cluster().adoptsState()
                && plan.membershipDigest().equals(membershipDigest);
    }
}
