package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.OutputHasher;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.EpochEnder;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.replication.state.ArchiveProgress;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blue's decisions: logs an announcement, ends the last epoch with SEAL if green is ready, and logs one outcome. It also logs a raise of the rules. */
public final class HandoffCoordinator implements EpochEnder {
    /** Starts the reason for an ABORT that preceded SEAL, and so paused nothing. Release 2dc7f208 reports the same text. */
    public static final String LAG_REASON_PREFIX = "the new cluster's lagMs=";

    private static final Logger LOG = LoggerFactory.getLogger(HandoffCoordinator.class);
    private static final int ID_ENTRY_BYTES = LogEntry.HEADER_BYTES + Long.BYTES;
    private static final long NO_REPORT = Long.MAX_VALUE;
    private static final long INITIAL_LAG_LIMIT_MS = 10;
    private static final int MAX_LAG_ROUND_TRIPS = 4;
    /** The time for saving, registering, downloading and loading the largest state. */
    private static final long ADOPTION_TIMEOUT_MS = 120_000;

    private static final long MAX_POSTPONEMENT_MS = 2000;

    /** A stalled green takes {@code handoffMaxLagMs} to exceed that limit again, so it is observed for this much longer. */
    private static final long STEADY_MARGIN_MS = 200;

    private final OperatorSettings settings;
    private final RaftNode raft;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final LogAppender appender;
    private final StandbyLinks standbys;
    private final RegistryFeed registry;
    private final SnapshotService snapshots;
    private final NanoClock clock;
    private final SuccessorClaims successorClaims;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + HandoffPlan.ENCODED_BYTES]);
    private long cancelledId;
    private int requestedRulesVersion;
    private long sealTerm = -1;
    private long sealIndex;
    private long sealTimeNs;
    private long reportTimeoutMs;
    private long requestedEpoch;
    private long postponedEpoch;
    private long postponementStartMs;

    /** The log time until which green counts as too slow, because its lag was over the limit shortly before. */
    private long unsteadyUntilMs;

    private long lastPauseUs;
    private String lastAbortReason = "";
    private long lastAbortedId;

    public HandoffCoordinator(
            OperatorSettings settings,
            RaftNode raft,
            Replica replica,
            LogAppender appender,
            StandbyLinks standbys,
            RegistryFeed registry,
            SnapshotService snapshots,
            NanoClock clock) {
        this.settings = settings;
        this.raft = raft;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        this.appender = appender;
        this.standbys = standbys;
        this.registry = registry;
        this.snapshots = snapshots;
        this.clock = clock;
        successorClaims = new SuccessorClaims(raft, replica, registry);
    }

    /** Records the administrator's request to abort. It has no effect once the handoff has an outcome. */
    public void requestAbort(long announcementId) {
        cancelledId = announcementId;
    }

    /** Records the administrator's request for one duty cycle, so that it cannot take effect long after the command has ended. */
    public void requestRulesRaise(int rulesVersion) {
        requestedRulesVersion = rulesVersion;
    }

    /** On the active leader, appends the ANNOUNCE, COMMIT, ABORT or RAISE_RULES that is due, and returns whether it did. */
    public boolean advanceHandoff(long nowNs) {
        int newRulesVersion = requestedRulesVersion;
        requestedRulesVersion = 0;
        successorClaims.judgeClaims();
        controlEntries.observeActiveGeneration(snapshots.getStatus().successorGeneration());
        observeLag();
        if (!appender.isActiveLeader()) {
            return false;
        }
        ClusterState state = appender.getProjectedState();
        if (!state.getPhase().isPending()) {
            HandoffPlan announced = registry.getPendingAnnouncement();
            if (announced != null && state.canAnnounce(announced)) {
                return appendAnnouncement(announced);
            }
            return state.canRaiseRules(newRulesVersion)
                    && RulesVersion.isSupported(newRulesVersion)
                    && appendRulesRaise(newRulesVersion);
        }
        if (cancelledId == state.getPlan().announcementId()) {
            return appendAbort("the administrator cancelled it");
        }
        if (state.getPlan().rulesVersion() != state.getRulesVersion()) {
            return appendAbort(
                    "the new cluster has rules_version=" + state.getPlan().rulesVersion()
                            + ", and the exchange runs rulesVersion=" + state.getRulesVersion());
        }
        if (state.getPlan().adoptsState() && standbys.getArchivePin().isRegistrationOverdue(nowNs)) {
            return appendAbort(
                    "no archive is current, so the checkpoint that the new cluster adopts cannot be registered");
        }
        if (state.getPhase() == HandoffPhase.SEALED) {
            return decideOutcome(state, nowNs);
        }
        return state.getEpoch() >= state.getPlan().handoffEpoch()
                && appendAbort("the handoff epoch had begun before the announcement was logged");
    }

    /** A green with slow syncs has a small lag just after each sync, so one sample does not show that it keeps up. */
    private void observeLag() {
        ClusterState state = replica.getSubmittedState();
        StandbyProgress report =
                state.getPhase() == HandoffPhase.ANNOUNCED ? standbys.findReadyReport(state.getPlan()) : null;
        if (report != null && computeLagMs(state.getPlan(), report, state.getTimeMs()) >= getMaxLagMs()) {
            unsteadyUntilMs = state.getTimeMs() + getMaxLagMs() + STEADY_MARGIN_MS;
        }
    }

    private boolean decideOutcome(ClusterState state, long nowNs) {
        if (sealTerm != raft.getTerm()) {
            return appendAbort("the leader changed after SEAL");
        }
        if (state.getPlan().adoptsState()
                && replica.getSnapshotAligner().isMajorityRuledOut(state.getPosition(), nowNs)) {
            return appendAbort(
                    "the previous snapshot was still being saved at SEAL, so there is no checkpoint to adopt");
        }
        StandbyProgress report = standbys.findReadyReport(state.getPlan());
        if (report != null
                && report.verifiedPosition == state.getPosition()
                && progress.getVerifiedIndex() >= sealIndex
                && hasher.getHistory().contains(sealIndex)) {
            if (!hasher.getHistory().hasHash(sealIndex, report.hash)) {
                return appendAbort("the new cluster has another output hash at SEAL");
            }
            lastPauseUs = TimeUnit.NANOSECONDS.toMicros(nowNs - sealTimeNs);
            return appendWithId(EntryKind.COMMIT, state.getTimeMs());
        }
        return nowNs - sealTimeNs > TimeUnit.MILLISECONDS.toNanos(reportTimeoutMs)
                && appendAbort("the new cluster did not report within timeoutMs=" + reportTimeoutMs);
    }

    /** Ends the committed epoch early, if this operator leads while it lasts. */
    public void requestEpochEnd() {
        requestedEpoch = replica.getSubmittedState().getEpoch();
    }

    @Override
    public boolean isEpochEndRequested() {
        long epoch = appender.getProjectedState().getEpoch();
        return epoch == requestedEpoch
                || epoch == postponedEpoch
                || wasPostponedByEarlierLeader()
                || standbys.getArchivePin().isLoggingDue(appender.getProjectedState());
    }

    private boolean wasPostponedByEarlierLeader() {
        ClusterState state = appender.getProjectedState();
        long startMs = replica.getEpochMeter().getStartTimeMs();
        return isLastEpoch()
                && state.getEpoch() == replica.getSubmittedState().getEpoch()
                && startMs > 0
                && state.getTimeMs() >= hasher.getEngineStatus().getNextEpochEndMs(startMs);
    }

    /**
     * The pause is about as long as green's lag at SEAL, so blue trades on until that lag is small. The limit rises while
     * it waits, and thereby adapts to the network.
     */
    @Override
    public boolean postponeEpochEnd(long timeMs) {
        if (!isLastEpoch()) {
            return false;
        }
        if (postponedEpoch != appender.getProjectedState().getEpoch()) {
            postponedEpoch = appender.getProjectedState().getEpoch();
            postponementStartMs = timeMs;
        }
        long waitedMs = timeMs - postponementStartMs;
        long maxWaitMs = Math.min(
                MAX_POSTPONEMENT_MS,
                (hasher.getEngineStatus().getNextEpochEndMs(postponementStartMs) - postponementStartMs) / 2);
        return waitedMs < maxWaitMs
                && (timeMs < unsteadyUntilMs
                        || getLagMs(timeMs)
                                >= INITIAL_LAG_LIMIT_MS
                                        + (getMaxLagMs() - INITIAL_LAG_LIMIT_MS) * waitedMs / maxWaitMs);
    }

    @Override
    public boolean endEpoch(long timeMs) {
        if (isLastEpoch()) {
            long lagMs = getLagMs(timeMs);
            if (lagMs < getMaxLagMs() && timeMs >= unsteadyUntilMs) {
                return appendSeal(timeMs, lagMs);
            }
            String reason = lagMs == NO_REPORT
                    ? "the new cluster has no leader that reproduced a state digest, reaches the gateways and has disk space"
                    : LAG_REASON_PREFIX + lagMs + " had not stayed under " + getMaxLagMs();
            if (!appendAbort(reason)) {
                return false;
            }
        }
        return appendEpochEnd(timeMs);
    }

    /** A full log reserves space for epoch ends, so it always accepts the progress of the archives. */
    private boolean appendEpochEnd(long timeMs) {
        ClusterState state = appender.getProjectedState();
        ArchivePin archivePin = standbys.getArchivePin();
        archivePin.recordEpochEnd(state.getPosition() + 1, timeMs);
        byte[] payload = ArchiveProgress.isLogged(state.getRulesVersion())
                ? archivePin.getProgress().encode()
                : new byte[0];
        var entry = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + payload.length]);
        entry.putBytes(LogEntry.HEADER_BYTES, payload);
        return appender.appendEntry(EntryKind.EPOCH_END, timeMs, entry, 0, entry.capacity());
    }

    private boolean isLastEpoch() {
        ClusterState state = appender.getProjectedState();
        return state.getPhase() == HandoffPhase.ANNOUNCED
                && state.getEpoch() + 1 == state.getPlan().handoffEpoch();
    }

    /** A report names the log time that green has reached, so an old report counts as lag. */
    private long getLagMs(long timeMs) {
        HandoffPlan plan = appender.getProjectedState().getPlan();
        StandbyProgress report = standbys.findReadyReport(plan);
        return report == null ? NO_REPORT : computeLagMs(plan, report, timeMs);
    }

    private long getMaxLagMs() {
        return raiseToDistance(settings.handoffMaxLagMs());
    }

    /** An entry takes up to three round trips through both clusters and back, so a shorter limit would abort every handoff. */
    private long raiseToDistance(long limitMs) {
        StandbyProgress report =
                standbys.findReadyReport(replica.getSubmittedState().getPlan());
        long roundTripNs = Math.max(appender.getRoundTripNs(), report == null ? 0 : report.roundTripNs);
        return Math.max(limitMs, TimeUnit.NANOSECONDS.toMillis(MAX_LAG_ROUND_TRIPS * roundTripNs));
    }

    private static long computeLagMs(HandoffPlan plan, StandbyProgress report, long timeMs) {
        return plan.adoptsState() ? 0 : timeMs - report.verifiedTimeMs;
    }

    /** On every operator, signs the ABORT certificate that the registry still lacks. Call it periodically. */
    public void certifyAbortIfDue() {
        HandoffPlan announced = registry.getPendingAnnouncement();
        if (announced != null
                && raft.isRecovered()
                && controlEntries.isActivated()
                && !controlEntries.isRetired()
                && !controlEntries.isSuspended()
                && controlEntries.isPhaseFinal()
                && replica.getSubmittedState().isAborted(announced.announcementId())) {
            snapshots.certifyAbort(announced.announcementId());
        }
    }

    private boolean appendSeal(long timeMs, long lagMs) {
        if (!appendWithId(EntryKind.SEAL, timeMs)) {
            return false;
        }
        sealTerm = raft.getTerm();
        sealIndex = appender.getLastAppendedIndex();
        sealTimeNs = clock.nanoTime();
        reportTimeoutMs = appender.getProjectedState().getPlan().adoptsState()
                ? ADOPTION_TIMEOUT_MS
                : Math.min(
                        settings.handoffTimeoutMs() + lagMs, raiseToDistance(OperatorSettings.MAX_HANDOFF_TIMEOUT_MS));
        return true;
    }

    // Entries that end no epoch keep the previous log time, so that they cannot step over an epoch's end.
    private boolean appendAnnouncement(HandoffPlan plan) {
        plan.encode(buffer, LogEntry.HEADER_BYTES);
        return appender.appendEntry(
                EntryKind.ANNOUNCE, appender.getProjectedState().getTimeMs(), buffer, 0, buffer.capacity());
    }

    private boolean appendRulesRaise(int rulesVersion) {
        buffer.putInt(LogEntry.HEADER_BYTES, rulesVersion, ByteOrder.LITTLE_ENDIAN);
        long timeMs = appender.getProjectedState().getTimeMs();
        return appender.appendEntry(EntryKind.RAISE_RULES, timeMs, buffer, 0, LogEntry.HEADER_BYTES + Integer.BYTES);
    }

    private boolean appendAbort(String reason) {
        if (!appendWithId(EntryKind.ABORT, appender.getProjectedState().getTimeMs())) {
            return false;
        }
        lastAbortReason = reason;
        lastAbortedId = appender.getProjectedState().getPlan().announcementId();
        LOG.warn(
                "Aborting announcementId={} because {}",
                appender.getProjectedState().getPlan().announcementId(),
                reason);
        return true;
    }

    private boolean appendWithId(EntryKind kind, long timeMs) {
        long announcementId = appender.getProjectedState().getPlan().announcementId();
        buffer.putLong(LogEntry.HEADER_BYTES, announcementId, ByteOrder.LITTLE_ENDIAN);
        return appender.appendEntry(kind, timeMs, buffer, 0, ID_ENTRY_BYTES);
    }

    /** Returns whether the registry holds a checkpoint of a generation after {@code generation}. */
    public boolean isSuccessorConfirmed(int generation) {
        return registry.getConfirmedGeneration() > generation;
    }

    /** Returns the time from SEAL to COMMIT, if this operator logged them; otherwise 0. */
    public long getLastPauseUs() {
        return lastPauseUs;
    }

    /** Returns why this operator logged ABORT for the latest announcement, or an empty string if it did not. */
    public String getLastAbortReason() {
        return replica.getSubmittedState().getPlan().announcementId() == lastAbortedId ? lastAbortReason : "";
    }
}
