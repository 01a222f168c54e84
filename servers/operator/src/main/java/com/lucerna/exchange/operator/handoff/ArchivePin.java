package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The part of the log that no archive holds yet. Archives report input positions and the log is pruned by epoch, so
 * this keeps samples of both. The entry at the archived position stays too, because an archive compares it on resuming.
 *
 * <p>An entry is released only by an archive that counts, or by the administrator's declaration that the archives are lost.
 * An archive counts if it is one of the {@link CompleteArchives}. An
 * operator that knows nothing requires the whole history, so every operator's {@link Status} is safe for every other.
 * They exchange it, and the one that reaches furthest wins.
 */
public final class ArchivePin {
    public static final String ALARM_PREFIX = "No archive has stored position=";

    /** The operators whose alarm contains this text accept that declaration. */
    public static final String DECLARATION_COMMAND = "lucerna declare-lost archives";

    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_SAMPLE_COUNT = 4096;

    /** At one position, the order is that of the changes which do not advance it. */
    private static final Comparator<Status> STATUS_ORDER = Comparator.comparingLong(Status::getNextPosition)
            .thenComparing(status -> status.coverage().mode() == ArchiveMode.LOST)
            .thenComparing(status -> status.coverage().archives().equals(CompleteArchives.ANY));

    private record Sample(long epoch, long position, long logTimeMs, long logIndex, long timeNs) {}

    /**
     * What an archive must hold to count. It changes about once in an epoch, and is saved.
     *
     * @param continuousPosition a position before which all entries are released or given up
     */
    public record Coverage(ArchiveMode mode, CompleteArchives archives, long continuousPosition) {
        /** Of an archive without a hole. */
        public Coverage(long firstPosition, long continuousPosition) {
            this(new CompleteArchives(firstPosition, firstPosition, 0), continuousPosition);
        }

        public Coverage(CompleteArchives archives, long continuousPosition) {
            this(ArchiveMode.EXPECTED, archives, continuousPosition);
        }
    }

    /**
     * What an operator knows of the archives. After a rollback, other entries have the archived positions, and later times.
     *
     * @param archivedTimeMs a log time that no archived entry exceeds
     */
    public record Status(Coverage coverage, long archivedPosition, long archivedTimeMs) {
        /** Returns the first position that an archive still owes. */
        long getNextPosition() {
            return Math.max(coverage.continuousPosition(), archivedPosition + 1);
        }
    }

    /**
     * What one archive holds.
     *
     * @param timeMs the log time of its last entry
     * @param continuousPosition the first position after its last hole
     * @param isOlderThanSource whether it starts before the cluster from which this one takes over
     */
    public record Report(
            int archiveId,
            long position,
            long timeMs,
            long firstPosition,
            long continuousPosition,
            boolean isOlderThanSource) {}

    /** Of an operator that knows nothing. */
    private static final Coverage WHOLE_HISTORY = new Coverage(1, 1);

    /** The samples that are not released, the oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private volatile boolean isEnabled;

    /** Its mode is never {@link ArchiveMode#NONE}, which {@link #isEnabled} stands for. */
    private volatile Coverage coverage = WHOLE_HISTORY;

    private String rejectionReason = "";

    /** The archives that have counted since the last release of an epoch. After a start, any may have. */
    private long activeIdMask = -1;

    private long recordedBaseIndex;
    private long releasedIndex;
    private long neededEpoch;
    private long archivedPosition;
    private long archivedTimeMs;

    /** Any thread may call it. */
    public void enablePin() {
        isEnabled = true;
    }

    private boolean isDeclaredLost() {
        return coverage.mode() == ArchiveMode.LOST;
    }

    private boolean isWaiting() {
        return isEnabled && !isDeclaredLost();
    }

    /** Notes the last committed position, its log time, the epoch in progress after it, and a log index that is not after it. */
    void sampleState(long epoch, long position, long logTimeMs, long logIndex, long nowNs) {
        Sample last = samples.peekLast();
        if (isEnabled
                && (last == null || (position > last.position() && nowNs - last.timeNs() >= SAMPLE_INTERVAL_NS))) {
            if (samples.size() == MAX_SAMPLE_COUNT) {
                dropAlternateSamples();
            }
            samples.addLast(new Sample(epoch, position, logTimeMs, logIndex, nowNs));
        }
    }

    /**
     * Notes the entry before the end of a loaded snapshot. An exhausted log may have no entry after that end, and then no
     * report would release a later sample.
     */
    void sampleSnapshot(long endedEpoch, long endPosition, long endTimeMs, long endIndex, long nowNs) {
        Sample last = samples.peekLast();
        if (isEnabled
                && samples.size() < MAX_SAMPLE_COUNT
                && endIndex - 1 > releasedIndex
                && (last == null || last.position() < endPosition - 1)) {
            samples.addLast(new Sample(endedEpoch, endPosition - 1, endTimeMs, endIndex - 1, nowNs));
        }
    }

    /** Forgets the entries from {@code firstRemovedIndex} on, which the log has replaced. */
    public void recordTruncation(long firstRemovedIndex) {
        samples.removeIf(sample -> sample.logIndex() >= firstRemovedIndex);
        releasedIndex = Math.min(releasedIndex, firstRemovedIndex - 1);
    }

    /** Returns whether the archives still need entries of {@code epoch} or earlier. */
    boolean isPinning(long epoch) {
        return isWaiting() && neededEpoch <= epoch;
    }

    /** Returns whether the archives may lack an entry up to {@code position}. */
    public boolean isUnarchived(long position) {
        Sample first = samples.peekFirst();
        return isWaiting()
                && (archivedPosition < position
                        || (first != null && first.position() <= position && !isArchived(first)));
    }

    /** As {@link #isUnarchived}, but it also trusts the saved coverage, since no archive reports to an operator that recovers. */
    public boolean mayLackEntries(long position) {
        return isUnarchived(position) && (archivedPosition > 0 || coverage.continuousPosition() <= position);
    }

    private boolean isArchived(Sample sample) {
        return sample.position() <= archivedPosition && sample.logTimeMs() <= archivedTimeMs;
    }

    /** Returns the highest log index that may be pruned. */
    public long getPrunableIndex() {
        return isWaiting() ? releasedIndex : Long.MAX_VALUE;
    }

    private void dropAlternateSamples() {
        for (int count = 0; count < MAX_SAMPLE_COUNT / 2; count++) {
            samples.addLast(samples.removeFirst());
            samples.removeFirst();
        }
    }

    /** Any thread may call it. */
    Coverage getCoverage() {
        Coverage known = coverage;
        return isEnabled ? known : new Coverage(ArchiveMode.NONE, known.archives(), known.continuousPosition());
    }

    void setCoverage(Coverage next) {
        if (next.mode() == ArchiveMode.NONE) {
            coverage = new Coverage(next.archives(), next.continuousPosition());
        } else {
            coverage = next;
            isEnabled = true;
        }
    }

    public Status getStatus() {
        return new Status(getCoverage(), archivedPosition, archivedTimeMs);
    }

    /** Records that the active cluster runs, and so prunes, with this pin as it is. */
    void recordOperation() {
        if (!isEnabled) {
            acceptFirstArchive();
        }
    }

    /** Records that the exchange has had no archive, so that its first one may start anywhere. */
    void acceptFirstArchive() {
        if (coverage.equals(WHOLE_HISTORY)) {
            coverage = new Coverage(CompleteArchives.ANY, 1);
        }
    }

    /** Releases the pin, here and on every operator that learns of it, until any archive has caught up. */
    public void declareArchivesLost() {
        long nextPosition = samples.isEmpty() ? 0 : samples.getLast().position() + 1;
        setCoverage(new Coverage(
                ArchiveMode.LOST,
                CompleteArchives.ANY,
                Math.max(nextPosition, getStatus().getNextPosition())));
        rejectionReason = "";
    }

    /** Records that the log starts after {@code baseIndex}. An archive that is behind it has yet to record its hole. */
    void recordBaseIndex(long baseIndex) {
        while (isDeclaredLost() && baseIndex > recordedBaseIndex && !samples.isEmpty()) {
            advanceContinuousPosition(samples.getFirst().position() + 1);
            if (samples.getFirst().logIndex() > baseIndex) {
                break;
            }
            samples.removeFirst();
        }
        recordedBaseIndex = baseIndex;
    }

    public void recordReport(Report report) {
        isEnabled = true;
        Coverage known = coverage;
        long nextPosition = getStatus().getNextPosition();
        boolean isCurrent = report.position() + 1 >= known.continuousPosition();
        if (report.position() == 0 || (isDeclaredLost() && !isCurrent)) {
            return;
        }
        boolean isFirst = known.archives().equals(CompleteArchives.ANY)
                || (known.equals(WHOLE_HISTORY)
                        && report.isOlderThanSource()
                        && report.continuousPosition() == report.firstPosition());
        CompleteArchives archives = isFirst
                ? CompleteArchives.fromReport(report)
                : known.archives().applyReport(report, isCurrent, nextPosition);
        // A change of the requirement advances the position, so that it wins over the peers' coverage.
        coverage = new Coverage(
                archives,
                archives.hasSamePositions(known.archives())
                        ? known.continuousPosition()
                        : Math.max(nextPosition, report.position()) + 1);
        if (!archives.isMatchedBy(report)) {
            rejectionReason = known.equals(WHOLE_HISTORY)
                    ? " The running archives lack a part of the history, and no operator knows whether another one has it, so they do not count."
                    : " The running archives lack entries that another one had, so they do not count.";
            return;
        }
        rejectionReason = "";
        activeIdMask |= 1L << report.archiveId();
        long previousEpoch = neededEpoch;
        advancePosition(report.position(), report.timeMs());
        if (neededEpoch > previousEpoch && report.position() + 1 >= nextPosition) {
            // The log is pruned past an archive that was silent for an epoch, so it is no longer worth waiting for.
            coverage = new Coverage(archives.retainArchives(activeIdMask), coverage.continuousPosition());
            activeIdMask = 0;
        }
    }

    /**
     * Takes the position of an archive of an earlier release, which does not tell what it lacks. It counts only where any
     * archive does, and on a standby, since the source cluster prunes for it too.
     */
    void recordUncheckedReport(long position, long logTimeMs, boolean isStandby) {
        isEnabled = true;
        if (position == 0 || (isDeclaredLost() && position + 1 < coverage.continuousPosition())) {
            return;
        }
        if (isDeclaredLost()) {
            coverage = new Coverage(CompleteArchives.ANY, Math.max(coverage.continuousPosition(), position) + 1);
        }
        if (isStandby || coverage.archives().equals(CompleteArchives.ANY)) {
            advancePosition(position, logTimeMs);
        } else {
            rejectionReason = " An archive of an earlier release does not count; restart it from this one.";
        }
    }

    /** Takes the status of an operator of this cluster or of the source cluster. One of an earlier release has no mode. */
    public void recordPeerStatus(Status peer) {
        Coverage other = peer.coverage();
        if (other.mode() == ArchiveMode.NULL_VAL || other.mode() == ArchiveMode.SBE_UNKNOWN) {
            return;
        }
        if (other.mode() != ArchiveMode.NONE) {
            isEnabled = true;
        }
        Coverage winner = STATUS_ORDER.compare(peer, getStatus()) > 0 ? other : getCoverage();
        setCoverage(new Coverage(
                winner.mode(), winner.archives(), Math.max(coverage.continuousPosition(), other.continuousPosition())));
        advancePosition(peer.archivedPosition(), peer.archivedTimeMs());
    }

    private void advancePosition(long position, long timeMs) {
        long previousEpoch = neededEpoch;
        archivedPosition = Math.max(archivedPosition, position);
        archivedTimeMs = Math.max(archivedTimeMs, timeMs);
        while (!samples.isEmpty()
                && samples.getFirst().position() < archivedPosition
                && isArchived(samples.getFirst())) {
            Sample released = samples.removeFirst();
            neededEpoch = released.epoch();
            releasedIndex = released.logIndex();
        }
        // Once in an epoch, since each change is saved. A later hole in what may be pruned now is no reason to wait.
        if (neededEpoch > previousEpoch && !coverage.equals(WHOLE_HISTORY)) {
            advanceContinuousPosition(archivedPosition + 1);
        }
    }

    private void advanceContinuousPosition(long position) {
        Coverage known = coverage;
        coverage = new Coverage(known.mode(), known.archives(), Math.max(known.continuousPosition(), position));
    }

    public Optional<String> findAlarm(long nowNs) {
        if (isDeclaredLost()) {
            return Optional.empty();
        }
        return samples.stream()
                .filter(sample -> !isArchived(sample))
                .findFirst()
                .filter(sample -> nowNs - sample.timeNs() >= ALARM_DELAY_NS)
                .map(sample -> ALARM_PREFIX + sample.position() + " after delayS="
                        + TimeUnit.NANOSECONDS.toSeconds(nowNs - sample.timeNs())
                        + "; the log is kept, and orders are refused once it is full. Start the archive, or accept a hole in the history with '"
                        + DECLARATION_COMMAND + "'." + rejectionReason);
    }
}
