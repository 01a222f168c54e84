package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The part of the log that only one archive holds, in an exchange with several. Without this pin, one archive's outage and the
 * loss of another's disk would destroy history. The callers ignore it while the log is short of space, so it never stops orders.
 *
 * <p>Its watermark needs no file: an operator that starts without one keeps its log until archives, peers or the log report.
 */
public final class SecondCopyPin {
    public static final String ALARM_PREFIX = "No second archive has stored position=";

    final LogSamples samples = new LogSamples();

    private final Supplier<ArchiveWatermark> firstCopySupplier;
    private volatile Set<Integer> archiveIds = Set.of();

    /** Only its position and time are used. */
    private ArchiveWatermark watermark = ArchiveWatermark.INITIAL;

    SecondCopyPin(Supplier<ArchiveWatermark> firstCopySupplier) {
        this.firstCopySupplier = firstCopySupplier;
    }

    /** Takes the archives of the manifest. Any thread may call it. */
    public void setArchiveIds(Collection<Integer> ids) {
        archiveIds = Set.copyOf(ids);
    }

    public ArchiveWatermark getWatermark() {
        return watermark;
    }

    /** Records that two archives have stored the entries up to the given one. */
    public void advanceWatermark(long position, long timeMs) {
        watermark = watermark.advanceTo(position, timeMs);
    }

    /** An archive counts unless it has a hole after the watermark that another archive can fill. */
    void applySlots(Collection<ArchiveSlot> slots) {
        List<ArchiveSlot> configuredSlots = slots.stream()
                .filter(slot -> archiveIds.contains(slot.archiveId()))
                .toList();
        long maxContinuousPosition = Math.max(
                watermark.position() + 1,
                configuredSlots.stream()
                        .mapToLong(ArchiveSlot::continuousPosition)
                        .min()
                        .orElse(0));
        List<ArchiveSlot> countedSlots = configuredSlots.stream()
                .filter(slot -> slot.continuousPosition() <= maxContinuousPosition)
                .toList();
        for (ArchiveSlot slot : countedSlots) {
            for (ArchiveSlot other : countedSlots) {
                if (slot.archiveId() < other.archiveId()) {
                    advanceWatermark(
                            Math.min(slot.position(), other.position()), Math.min(slot.timeMs(), other.timeMs()));
                }
            }
        }
    }

    private boolean isEnabled() {
        return archiveIds.size() > 1 && firstCopySupplier.get().awaitsArchive();
    }

    void releaseSamples() {
        samples.releaseSamples(isEnabled() ? watermark : firstCopySupplier.get());
    }

    /** Returns the highest log index that may be pruned. */
    public long getPrunableIndex() {
        return isEnabled() ? samples.getReleasedIndex() : Long.MAX_VALUE;
    }

    /** Returns whether a second archive may lack an entry up to {@code position}. */
    public boolean isCopyMissing(long position) {
        return isEnabled() && samples.getCoveredPosition(watermark) < position;
    }

    /** {@code baseIndex} is the last index that the log has pruned. */
    public Optional<String> findAlarm(long baseIndex, long nowNs) {
        return samples.findOverdueSample(watermark, nowNs)
                .filter(sample -> isEnabled() && sample.isCoveredBy(firstCopySupplier.get()))
                .map(sample -> ALARM_PREFIX + sample.describeDelay(nowNs)
                        + (sample.logIndex() < baseIndex
                                ? "; this operator's log no longer has that entry, so only one disk may hold it."
                                : "; the log is kept while it has space.")
                        + " Start the missing archive, or remove it.");
    }
}
