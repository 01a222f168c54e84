package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.sequencer.StateMemory;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.state.HandoffPhase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The {@link ReadinessDefect}s of green's operators. */
public final class StandbyHealth {
    /** Twice the interval at which an idle cluster appends an entry. */
    private static final long MAX_SOURCE_SILENCE_NS = TimeUnit.SECONDS.toNanos(1);

    /** Blue measures the lag itself, and appends nothing after SEAL. */
    private static final int BLOCKING_MASK = ~ReadinessDefect.IMPORT_STALLED.bit;

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final Replica replica;
    private final StateRestorer restorer;
    private final SnapshotService snapshots;
    private final LogSpace logSpace;
    private final StateMemory memory;
    private final LogClock logClock;
    private final SourceClock sourceClock = new SourceClock();
    private final int[] peerMasks;
    private long sourcePosition;
    private long lastSourceProgressNs;
    private boolean hasOtherRules;

    public StandbyHealth(
            OperatorSpec spec,
            RaftNode raft,
            Replica replica,
            StateRestorer restorer,
            SnapshotService snapshots,
            LogSpace logSpace,
            StateMemory memory,
            LogClock logClock,
            long nowNs) {
        this.spec = spec;
        this.raft = raft;
        this.replica = replica;
        this.restorer = restorer;
        this.snapshots = snapshots;
        this.logSpace = logSpace;
        this.memory = memory;
        this.logClock = logClock;
        peerMasks = new int[spec.getOperatorCount()];
        Arrays.fill(peerMasks, ReadinessDefect.NO_STATE.bit);
        lastSourceProgressNs = nowNs;
    }

    public void recordPeerMask(int peerId, int defectMask) {
        peerMasks[peerId] = defectMask;
    }

    public void resetPeer(int peerId) {
        peerMasks[peerId] = ReadinessDefect.NO_STATE.bit;
    }

    /**
     * Records the highest position that a connected blue operator has verified, or 0 if none is connected. Blue's position
     * stands still while it decides after SEAL, so any status counts as progress then.
     */
    void recordSourcePosition(long position, long nowNs) {
        if (position > sourcePosition || (position > 0 && isSealed())) {
            lastSourceProgressNs = nowNs;
        }
        sourcePosition = position;
    }

    /** Records the time in a status of blue's leader. */
    void recordSourceTime(long clusterTimeMs) {
        logClock.recordSourceTime(clusterTimeMs);
        sourceClock.recordTime(clusterTimeMs, logClock.getMonotonicMs());
    }

    /** Records the rules under which blue takes inputs. Release 2dc7f208 reports 0, and keeps the rules of its cluster's file. */
    void recordSourceRulesVersion(int rulesVersion) {
        hasOtherRules = spec.cluster().rulesVersion()
                != (rulesVersion != 0
                        ? rulesVersion
                        : Objects.requireNonNull(spec.sourceCluster()).rulesVersion());
    }

    private boolean hasWrongTime() {
        return !replica.getControlEntries().isActivated()
                && (sourceClock.differsFrom(logClock.getClusterTimeMs(), logClock.getMonotonicMs())
                        || sourceClock.differsFrom(logClock.getSteppedClusterTimeMs(), logClock.getMonotonicMs()));
    }

    /** Returns for how long blue may have advanced without this operator's knowledge. */
    long getUnobservedNs(long nowNs) {
        return Math.max(0, nowNs - lastSourceProgressNs - MAX_SOURCE_SILENCE_NS);
    }

    /** A build that is wrong for rare inputs reproduces later digests, so a divergence counts while its evidence exists. */
    public boolean hasDiverged() {
        return restorer.getDivergenceCount() > 0 || snapshots.hasDivergenceEvidence();
    }

    public int getOwnMask(long nowNs) {
        return getBlockingMask() | ReadinessDefect.IMPORT_STALLED.toMask(getUnobservedNs(nowNs) > 0);
    }

    private int getBlockingMask() {
        return ReadinessDefect.NO_STATE.toMask(!replica.isLoaded() || !raft.isRecovered())
                | ReadinessDefect.DIVERGED.toMask(hasDiverged())
                | ReadinessDefect.LOG_SPACE.toMask(logSpace.isTooSmallForTakeover())
                | ReadinessDefect.STATE_MEMORY.toMask(memory.hasPressure())
                | ReadinessDefect.CLOCK.toMask(hasWrongTime())
                | ReadinessDefect.RULES_VERSION.toMask(
                        hasOtherRules && !replica.getControlEntries().isActivated())
                | ReadinessDefect.SNAPSHOT_VOLUME.toMask(!snapshots.canSaveSnapshot());
    }

    /** Returns whether this operator and enough others for a majority could take orders and sign checkpoints. */
    boolean canServeAsLeader() {
        int fitCount = 1;
        for (int peerId = 0; peerId < peerMasks.length; peerId++) {
            fitCount += peerId != spec.operatorId() && (peerMasks[peerId] & BLOCKING_MASK) == 0 ? 1 : 0;
        }
        return getBlockingMask() == 0 && fitCount >= spec.getMajorityCount();
    }

    /** Returns one sentence for each operator with a defect, or none if {@link #canServeAsLeader}. */
    public List<String> listBlockingDefects() {
        List<String> sentences = new ArrayList<>();
        for (int id = 0; id < peerMasks.length && !canServeAsLeader(); id++) {
            int mask = id == spec.operatorId() ? getBlockingMask() : peerMasks[id] & BLOCKING_MASK;
            if (mask != 0) {
                sentences.add("Operator id=" + id + " " + describeMask(mask) + ".");
            }
        }
        return sentences;
    }

    private static String describeMask(int mask) {
        return Arrays.stream(ReadinessDefect.values())
                .filter(defect -> (mask & defect.bit) != 0)
                .map(defect -> defect.description)
                .collect(Collectors.joining(" and "));
    }

    /** Returns whether another operator should lead. After SEAL, that delays the outcome unless this one cannot receive it. */
    public boolean hasLeaderDefect(long nowNs) {
        return spec.sourceCluster() != null
                && !replica.getControlEntries().isActivated()
                && (getOwnMask(nowNs) & (isSealed() ? ReadinessDefect.IMPORT_STALLED.bit : ~0)) != 0;
    }

    private boolean isSealed() {
        return replica.getSubmittedState().getPhase() == HandoffPhase.SEALED;
    }
}
