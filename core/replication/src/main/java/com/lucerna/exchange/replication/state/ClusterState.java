package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.protocol.ExclusionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The replicated state outside the engine. It is the same in every cluster generation at the same input position. Not
 * thread-safe.
 */
public final class ClusterState {
    private long position;
    private long timeMs;
    private long epoch;
    private int generation;
    private int rulesVersion;
    private HandoffPhase phase;
    private HandoffPlan plan;
    private ArchiveProgress archiveProgress;
    private Set<Integer> excludedGateways;
    private TermHistory termHistory;
    /** An aborted id is never announced again, because a certificate that voids it may exist. */
    private final List<Long> abortedIds;

    ClusterState(
            long position,
            long timeMs,
            long epoch,
            int generation,
            int rulesVersion,
            HandoffPhase phase,
            HandoffPlan plan,
            ArchiveProgress archiveProgress,
            Set<Integer> excludedGateways,
            TermHistory termHistory,
            List<Long> abortedIds) {
        this.position = position;
        this.timeMs = timeMs;
        this.epoch = epoch;
        this.generation = generation;
        this.rulesVersion = rulesVersion;
        this.phase = phase;
        this.plan = plan;
        this.archiveProgress = archiveProgress;
        this.excludedGateways = excludedGateways;
        this.termHistory = termHistory;
        this.abortedIds = new ArrayList<>(abortedIds);
    }

    /** Returns the state before the first entry of a new exchange. The first epoch is 1. */
    public static ClusterState createGenesis(int generation, int rulesVersion) {
        return new ClusterState(
                0,
                0,
                1,
                generation,
                rulesVersion,
                HandoffPhase.NONE,
                HandoffPlan.NONE,
                ArchiveProgress.INITIAL,
                Set.of(),
                TermHistory.EMPTY,
                List.of());
    }

    public ClusterState copy() {
        return new ClusterState(
                position,
                timeMs,
                epoch,
                generation,
                rulesVersion,
                phase,
                plan,
                archiveProgress,
                excludedGateways,
                termHistory,
                abortedIds);
    }

    /**
     * Applies an entry and returns whether it took effect. An entry has none if this state already covers its position,
     * if its cluster has handed off, or if the handoff phase forbids it.
     *
     * @throws IllegalStateException if {@link #isMissingEntriesBefore} it
     */
    public boolean applyEntry(LogEntry entry) {
        if (isMissingEntriesBefore(entry)) {
            throw new IllegalStateException(
                    "entry position=" + entry.getPosition() + " does not follow state position=" + position);
        }
        if (!isContinuedBy(entry)) {
            return false;
        }
        // The old cluster must keep its exclusions after COMMIT, so rules without them end them at the next entry.
        if (!excludedGateways.isEmpty() && !logsWitnessSet(rulesVersion)) {
            excludedGateways = Set.of();
        }
        position++;
        timeMs = Math.max(timeMs, entry.getTimeMs());
        switch (entry.getKind()) {
            case BATCH -> {}
            case EPOCH_END -> {
                epoch++;
                if (ArchiveProgress.isLogged(rulesVersion) && entry.getPayloadLength() > 0) {
                    archiveProgress = ArchiveProgress.decode(
                            entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
                }
            }
            case ANNOUNCE -> {
                plan = decodePlan(entry);
                phase = HandoffPhase.ANNOUNCED;
            }
            case SEAL -> {
                epoch++;
                phase = HandoffPhase.SEALED;
            }
            case COMMIT -> {
                generation = plan.generation();
                // Only a handoff of release 2dc7f208 or earlier can have another version than the present one.
                rulesVersion = plan.rulesVersion();
                archiveProgress = ArchiveProgress.isLogged(rulesVersion) ? archiveProgress : ArchiveProgress.INITIAL;
                phase = HandoffPhase.COMMITTED;
            }
            case ABORT -> {
                abortedIds.add(plan.announcementId());
                phase = HandoffPhase.ABORTED;
            }
            case WITNESS_SET ->
                excludedGateways = ExclusionRecord.decodeMask(entry.getBuffer(), entry.getPayloadOffset());
            case RAISE_RULES -> rulesVersion = entry.getRulesVersion();
        }
        termHistory = recordsTermStarts(rulesVersion) ? termHistory.applyEntry(entry) : TermHistory.EMPTY;
        return true;
    }

    /** Returns whether {@code entry} has the next position and would take effect. */
    public boolean isContinuedBy(LogEntry entry) {
        return entry.getPosition() == position + 1 && entry.getGeneration() == generation && isAllowed(entry);
    }

    /** Returns whether {@code entry} is a batch that would take effect after {@code batchCount} further batches. */
    boolean isContinuedByBatch(LogEntry entry, int batchCount) {
        return entry.getKind() == EntryKind.BATCH
                && entry.getPosition() == position + batchCount + 1
                && entry.getGeneration() == generation
                && isAllowed(entry);
    }

    /** Returns whether entries lie between this state and {@code entry}, so that a later snapshot is needed. */
    public boolean isMissingEntriesBefore(LogEntry entry) {
        return entry.getPosition() > position + 1 && entry.getGeneration() >= generation;
    }

    /** Returns whether an ANNOUNCE entry with {@code standby} would take effect. */
    public boolean canAnnounce(HandoffPlan standby) {
        return !phase.isPending() && standby.generation() > generation && !isAborted(standby.announcementId());
    }

    /** Returns whether a RAISE_RULES entry with {@code newVersion} would take effect. A pending handoff names the present version. */
    public boolean canRaiseRules(int newVersion) {
        return !phase.isPending() && newVersion > rulesVersion;
    }

    public boolean isAborted(long announcementId) {
        return abortedIds.contains(announcementId);
    }

    private boolean isAllowed(LogEntry entry) {
        return switch (entry.getKind()) {
            case BATCH, EPOCH_END -> phase != HandoffPhase.SEALED;
            case ANNOUNCE -> canAnnounce(decodePlan(entry));
            case SEAL -> phase == HandoffPhase.ANNOUNCED && isOfPlan(entry) && epoch + 1 == plan.handoffEpoch();
            case COMMIT -> phase == HandoffPhase.SEALED && isOfPlan(entry);
            case ABORT -> phase.isPending() && isOfPlan(entry);
            case WITNESS_SET -> phase != HandoffPhase.SEALED && logsWitnessSet(rulesVersion);
            case RAISE_RULES -> canRaiseRules(entry.getRulesVersion());
        };
    }

    private boolean isOfPlan(LogEntry entry) {
        return entry.getAnnouncementId() == plan.announcementId();
    }

    private static HandoffPlan decodePlan(LogEntry entry) {
        return HandoffPlan.decode(entry.getBuffer(), entry.getPayloadOffset());
    }

    /** Returns the number of entries that have taken effect, in all generations. */
    public long getPosition() {
        return position;
    }

    public long getTimeMs() {
        return timeMs;
    }

    /** Returns the epoch in progress. In the snapshot of epoch E it is E + 1. */
    public long getEpoch() {
        return epoch;
    }

    /** Returns the generation of the active cluster. */
    public int getGeneration() {
        return generation;
    }

    public int getRulesVersion() {
        return rulesVersion;
    }

    public HandoffPhase getPhase() {
        return phase;
    }

    /** Returns the most recently announced handoff, or {@link HandoffPlan#NONE}. */
    public HandoffPlan getPlan() {
        return plan;
    }

    /** Returns the generation that adopts this state or has adopted an earlier one in the last handoff, or 0. */
    public int getAdoptingGeneration() {
        return plan.adoptsState() && (phase == HandoffPhase.SEALED || phase == HandoffPhase.COMMITTED)
                ? plan.generation()
                : 0;
    }

    public ArchiveProgress getArchiveProgress() {
        return archiveProgress;
    }

    public static boolean logsWitnessSet(int rulesVersion) {
        return new Rules(rulesVersion).logsWitnessSet();
    }

    /** Returns the indexes of the gateways that are no witnesses, and so must get no outputs. */
    public Set<Integer> getExcludedGateways() {
        return excludedGateways;
    }

    static boolean recordsTermStarts(int rulesVersion) {
        return new Rules(rulesVersion).recordsTermStarts();
    }

    public TermHistory getTermHistory() {
        return termHistory;
    }

    public int getAbortedCount() {
        return abortedIds.size();
    }

    List<Long> getAbortedIds() {
        return List.copyOf(abortedIds);
    }

    @Override
    public String toString() {
        return "position=" + position + " timeMs=" + timeMs + " epoch=" + epoch + " generation=" + generation
                + " rulesVersion=" + rulesVersion + " phase=" + phase + " plan=" + plan + " abortedIds=" + abortedIds;
    }
}
