package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replication.state.ArchiveProgress;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The part of the log that no archive holds yet.
 *
 * <p>The {@link ArchiveWatermark} decides. The log makes it durable at each epoch end. Between those, reports of archives
 * and the watermarks of other operators advance it, because a full follower or a retired cluster receives no entry.
 */
public final class ArchivePin {
    public static final String ALARM_PREFIX = "No archive has stored position=";

    /** The operators whose alarm contains this text accept that declaration. */
    public static final String DECLARATION_COMMAND = "lucerna declare-lost archives";

    private final LogSamples samples = new LogSamples();
    private final SecondCopyPin secondCopy = new SecondCopyPin(this::getWatermark);
    private final Map<Integer, ArchiveSlot> slots = new TreeMap<>();

    private ArchiveWatermark watermark = ArchiveWatermark.INITIAL;
    private ArchiveProgress loggedProgress = ArchiveProgress.INITIAL;
    private volatile boolean isArchiveConfigured;
    private volatile ArchiveWatermark storedWatermark = ArchiveWatermark.INITIAL;

    /**
     * The last position of an archive that continues the watermark, even if it lacks earlier entries or does not tell. It
     * releases nothing, but it gets a snapshot only from a registered checkpoint.
     */
    private long continuedPosition;

    /** Any thread may call it. */
    public void enablePin() {
        isArchiveConfigured = true;
    }

    public SecondCopyPin getSecondCopyPin() {
        return secondCopy;
    }

    public ArchiveWatermark getWatermark() {
        watermark = isArchiveConfigured ? watermark.expectArchive() : watermark;
        return watermark;
    }

    public ArchiveProgress getProgress() {
        return new ArchiveProgress(getWatermark(), List.copyOf(slots.values()));
    }

    /** Returns the watermark for the {@link WatermarkFile}. Any thread may call it. */
    public ArchiveWatermark getStoredWatermark() {
        return storedWatermark;
    }

    /** Takes the result of {@link #getStoredWatermark} in an earlier process. */
    public void restoreWatermark(ArchiveWatermark stored) {
        mergeWatermark(stored);
        storedWatermark = stored;
    }

    public void mergeWatermark(ArchiveWatermark other) {
        watermark = watermark.mergeWith(other);
    }

    /** Takes the progress that {@code state} has logged. */
    void observeState(ClusterState state) {
        if (!state.getArchiveProgress().equals(loggedProgress)) {
            loggedProgress = state.getArchiveProgress();
            mergeWatermark(loggedProgress.watermark());
            slots.clear();
            loggedProgress.slots().forEach(slot -> slots.put(slot.archiveId(), slot));
            secondCopy.applySlots(slots.values());
        }
        if (!storedWatermark.equals(getWatermark())) {
            storedWatermark = watermark;
        }
    }

    /** Returns whether a restart from {@code state} would lose a declaration, its end, or the existence of an archive. */
    boolean isLoggingDue(ClusterState state) {
        ArchiveMode loggedMode = state.getArchiveProgress().watermark().mode();
        return getWatermark().mode()
                        != (isArchiveConfigured && loggedMode == ArchiveMode.NONE ? ArchiveMode.EXPECTED : loggedMode)
                && ArchiveProgress.isLogged(state.getRulesVersion());
    }

    /**
     * Releases the epoch that ends at {@code position}, unless an archive is expected. Only the active leader calls it,
     * because another operator may not know yet that a declaration has ended.
     */
    void recordEpochEnd(long position, long timeMs) {
        if (!getWatermark().awaitsArchive()) {
            watermark = watermark.discardHistory(watermark.mode(), position, timeMs);
        }
    }

    /** Records that the active cluster runs with this pin as it is. If it has no archive, its first may start anywhere. */
    void recordOperation() {
        if (!isEnabled() && watermark.startPosition() != ArchiveWatermark.ANY_START) {
            watermark = watermark.discardHistory(ArchiveMode.NONE, 0, 0);
        }
    }

    private boolean isEnabled() {
        return getWatermark().mode() != ArchiveMode.NONE;
    }

    /** Notes the last committed position, its log time, the epoch in progress after it, and a log index that is not after it. */
    void sampleState(long epoch, long position, long logTimeMs, long logIndex, long nowNs) {
        releaseSamples();
        samples.addStateSample(epoch, position, logTimeMs, logIndex, nowNs);
        secondCopy.samples.addStateSample(epoch, position, logTimeMs, logIndex, nowNs);
    }

    /**
     * Notes the entry before the end of a loaded snapshot. An exhausted log may have no entry after that end, and then no
     * report would release a later sample.
     */
    void sampleSnapshot(long endedEpoch, long endPosition, long endTimeMs, long endIndex, long nowNs) {
        var sample = new LogSamples.Sample(endedEpoch, endPosition - 1, endTimeMs, endIndex - 1, nowNs);
        samples.addSnapshotSample(sample);
        secondCopy.samples.addSnapshotSample(sample);
    }

    /** Forgets the entries from {@code firstRemovedIndex} on, which the log has replaced. */
    public void recordTruncation(long firstRemovedIndex) {
        samples.recordTruncation(firstRemovedIndex);
        secondCopy.samples.recordTruncation(firstRemovedIndex);
    }

    /** Returns whether the archives still need entries of {@code epoch} or earlier. */
    boolean isPinning(long epoch) {
        return isEnabled() && samples.getNeededEpoch() <= epoch;
    }

    /** Returns whether the archives may lack an entry up to {@code position}. */
    public boolean isUnarchived(long position) {
        return isEnabled() && samples.getCoveredPosition(watermark) < position;
    }

    /**
     * Returns the highest position of a checkpoint that may be registered. A restore must reach the latest registered one, and
     * after the loss of the operators' disks only an archive has its entries.
     */
    public long getRegistrablePosition() {
        return getWatermark().awaitsArchive()
                ? Math.max(samples.getCoveredPosition(watermark), continuedPosition)
                : Long.MAX_VALUE;
    }

    /** The same for the entries up to a snapshot, which may be this operator's first evidence of an archive. */
    public boolean isUnarchived(ClusterState snapshot) {
        mergeWatermark(snapshot.getArchiveProgress().watermark());
        return isUnarchived(snapshot.getPosition());
    }

    /** Returns whether checkpoints have waited for an archive for as long as its alarm takes. */
    boolean isRegistrationOverdue(long nowNs) {
        return samples.findOverdueSample(watermark, nowNs)
                .filter(sample -> sample.position() > getRegistrablePosition())
                .isPresent();
    }

    /** Returns the highest log index that may be pruned. */
    public long getPrunableIndex() {
        return isEnabled() ? samples.getReleasedIndex() : Long.MAX_VALUE;
    }

    /** Releases the pin, here and on every operator that learns of it, until any archive has caught up. */
    public void declareArchivesLost() {
        LogSamples.Sample last = samples.findLastSample().orElse(null);
        watermark = watermark.discardHistory(
                ArchiveMode.LOST, last == null ? 0 : last.position(), last == null ? 0 : last.logTimeMs());
        slots.clear();
    }

    /** Takes an archive's report. Position 0 means that it has not compared its entries with this cluster's. */
    public void recordReport(ArchiveSlot slot) {
        watermark = watermark.expectArchive();
        if (slot.position() > 0) {
            slots.put(slot.archiveId(), slot);
            watermark = watermark.applySlot(slot);
            if (slot.continuousPosition() <= watermark.position() + 1
                    || slot.firstPosition() == ArchiveWatermark.ANY_START) {
                continuedPosition = Math.max(continuedPosition, slot.position());
            }
            secondCopy.applySlots(slots.values());
            releaseSamples();
        }
    }

    private void releaseSamples() {
        samples.releaseSamples(watermark);
        secondCopy.releaseSamples();
    }

    private String describeRejection() {
        List<Integer> archiveIds = slots.values().stream()
                .filter(slot -> !watermark.isContinuedBy(slot))
                .map(ArchiveSlot::archiveId)
                .toList();
        return archiveIds.isEmpty()
                ? ""
                : " The archives with ids=" + archiveIds + " lack earlier entries, so they do not count.";
    }

    /** An archive gets no entry after {@code verifiedPosition}, so the wait for one is not its fault. */
    public Optional<String> findAlarm(long verifiedPosition, long nowNs) {
        if (!getWatermark().awaitsArchive()) {
            return Optional.empty();
        }
        return samples.findOverdueSample(watermark, nowNs)
                .filter(sample -> sample.position() <= verifiedPosition)
                .map(sample -> ALARM_PREFIX + sample.describeDelay(nowNs)
                        + "; the log is kept, withdrawals wait, and orders are refused once the log is full. Start the archive. Only if its disk is lost for good, accept a hole in the history with '"
                        + DECLARATION_COMMAND + "'." + describeRejection());
    }
}
