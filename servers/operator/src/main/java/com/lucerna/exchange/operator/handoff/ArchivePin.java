package com.lucerna.exchange.operator.handoff;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The part of the log that no archive holds yet. Archives report input positions and the log is pruned by epoch, so
 * this keeps samples of both. The entry at the archived position stays too, because an archive compares it on resuming.
 * Only an archive that has every entry which an archive had before releases the pin. A lack of log space does not:
 * the operator refuses orders instead, until the administrator declares the archives lost.
 */
public final class ArchivePin {
    public static final String ALARM_PREFIX = "No archive has stored position=";

    /** The operators whose alarm contains this text accept that declaration. */
    public static final String DECLARATION_COMMAND = "lucerna declare-lost archives";

    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_SAMPLE_COUNT = 4096;

    private record Sample(long epoch, long position, long logIndex, long timeNs) {}

    /**
     * What the archives that released the pin have had, in positions.
     *
     * @param firstPosition the lowest first position
     * @param continuousPosition an archive counts if it has no hole from this position on
     */
    public record Coverage(long firstPosition, long continuousPosition) {
        public static final Coverage NONE = new Coverage(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** The samples at or after the archived position, the oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private volatile boolean isEnabled;
    private volatile Coverage coverage = Coverage.NONE;
    private volatile boolean isDeclaredLost;
    private boolean hasInheritedCoverage;
    private boolean hasIncompleteArchive;
    private long releasedIndex;
    private long neededEpoch;
    private long archivedPosition;
    private long reportedFirstPosition;
    private long reportedContinuousPosition;

    /** Any thread may call it. */
    public void enablePin() {
        isEnabled = true;
    }

    /** Any thread may call it. */
    boolean isEnabled() {
        return isEnabled;
    }

    /** Notes the last committed position, the epoch in progress after it, and a log index that is not after it. */
    void sampleState(long epoch, long position, long logIndex, long nowNs) {
        Sample last = samples.peekLast();
        if (isEnabled
                && (last == null || (position > last.position() && nowNs - last.timeNs() >= SAMPLE_INTERVAL_NS))) {
            if (samples.size() == MAX_SAMPLE_COUNT) {
                dropAlternateSamples();
            }
            samples.addLast(new Sample(epoch, position, logIndex, nowNs));
        }
    }

    /**
     * Notes the entry before the end of a loaded snapshot. An exhausted log may have no entry after that end, and then no
     * report would release a later sample.
     */
    void sampleSnapshot(long endedEpoch, long endPosition, long endIndex, long nowNs) {
        Sample last = samples.peekLast();
        if (isEnabled
                && samples.size() < MAX_SAMPLE_COUNT
                && endIndex - 1 > releasedIndex
                && (last == null || last.position() < endPosition - 1)) {
            samples.addLast(new Sample(endedEpoch, endPosition - 1, endIndex - 1, nowNs));
        }
    }

    /** Returns whether the archives still need entries of {@code epoch} or earlier. */
    boolean isPinning(long epoch) {
        return isEnabled && !isDeclaredLost && neededEpoch <= epoch;
    }

    /** Returns whether the archives may lack an entry up to {@code position}. */
    public boolean isUnarchived(long position) {
        return isEnabled && !isDeclaredLost && archivedPosition < position;
    }

    /** Returns the highest log index that may be pruned. */
    public long getPrunableIndex() {
        return isEnabled && !isDeclaredLost ? releasedIndex : Long.MAX_VALUE;
    }

    private void dropAlternateSamples() {
        for (int count = 0; count < MAX_SAMPLE_COUNT / 2; count++) {
            samples.addLast(samples.removeFirst());
            samples.removeFirst();
        }
    }

    /** Any thread may call it. */
    Coverage getCoverage() {
        return coverage;
    }

    /** Call it before the agents start. */
    void setCoverage(Coverage saved) {
        coverage = saved;
    }

    /** Takes the coverage of the source cluster, once. It overrides the reports so far, which had nothing to match. */
    void inheritCoverage(long firstPosition, long continuousPosition) {
        if (firstPosition > 0 && !hasInheritedCoverage && !isDeclaredLost) {
            hasInheritedCoverage = true;
            isEnabled = true;
            coverage = new Coverage(firstPosition, continuousPosition);
            archivedPosition = 0;
            neededEpoch = 0;
            releasedIndex = 0;
        }
    }

    /** Releases the pin until an archive has caught up with this log. Any archive then counts. */
    public void declareArchivesLost() {
        isDeclaredLost = true;
        isEnabled = true;
        coverage = Coverage.NONE;
        hasIncompleteArchive = false;
        samples.clear();
    }

    /** Any thread may call it. */
    boolean isDeclaredLost() {
        return isDeclaredLost;
    }

    /** Records that the log starts after {@code baseIndex}. */
    void recordBaseIndex(long baseIndex) {
        while (isDeclaredLost && !samples.isEmpty() && samples.getFirst().logIndex() <= baseIndex && baseIndex > 0) {
            samples.removeFirst();
        }
    }

    /** An archive of an earlier release reports 0 for {@code firstPosition} and {@code continuousPosition}. */
    void recordReport(long position, long firstPosition, long continuousPosition) {
        if (isDeclaredLost) {
            // An archive that is still behind this log has yet to record its hole.
            if (position == 0
                    || samples.isEmpty()
                    || position < samples.getFirst().position()) {
                return;
            }
            isDeclaredLost = false;
        }
        Coverage known = coverage;
        if (position > 0 && firstPosition > 0) {
            if (firstPosition > known.firstPosition()
                    || continuousPosition > Math.max(known.continuousPosition(), archivedPosition + 1)) {
                hasIncompleteArchive = true;
                return;
            }
            if (known.equals(Coverage.NONE)) {
                coverage = new Coverage(firstPosition, position + 1);
            } else if (position + 1 >= known.continuousPosition()) {
                // An archive that is further behind may get a hole, so it must not displace the one that counts.
                // Neither must one with a hole in what the other holds.
                coverage = new Coverage(
                        continuousPosition <= known.firstPosition() ? firstPosition : known.firstPosition(),
                        Math.max(known.continuousPosition(), continuousPosition));
            }
            hasIncompleteArchive = false;
        }
        advancePosition(position, firstPosition, continuousPosition);
    }

    /** Takes the report that a peer counted last. It counts here only if the archive's own would, since a peer may have lost its coverage. */
    public void recordPeerReport(long position, long firstPosition, long continuousPosition) {
        if (position > archivedPosition && !isDeclaredLost) {
            recordReport(position, firstPosition, continuousPosition);
        }
    }

    /** Returns the first position in the report of the archived position, or 0 if that named none. */
    public long getReportedFirstPosition() {
        return reportedFirstPosition;
    }

    public long getReportedContinuousPosition() {
        return reportedContinuousPosition;
    }

    public long getArchivedPosition() {
        return archivedPosition;
    }

    public void recordArchivedPosition(long position) {
        advancePosition(position, 0, 0);
    }

    private void advancePosition(long position, long firstPosition, long continuousPosition) {
        if (position > archivedPosition) {
            reportedFirstPosition = firstPosition;
            reportedContinuousPosition = continuousPosition;
        }
        isEnabled = true;
        long previousEpoch = neededEpoch;
        archivedPosition = Math.max(archivedPosition, position);
        while (!samples.isEmpty() && samples.getFirst().position() < position) {
            Sample released = samples.removeFirst();
            neededEpoch = released.epoch();
            releasedIndex = released.logIndex();
        }
        // Once in an epoch, since each change is saved. A later hole in what may be pruned now is no reason to wait.
        if (neededEpoch > previousEpoch && !coverage.equals(Coverage.NONE)) {
            coverage = new Coverage(coverage.firstPosition(), Math.max(coverage.continuousPosition(), position + 1));
        }
    }

    public Optional<String> findAlarm(long nowNs) {
        if (isDeclaredLost) {
            return Optional.empty();
        }
        for (Sample sample : samples) {
            if (sample.position() > archivedPosition) {
                long delayNs = nowNs - sample.timeNs();
                return delayNs < ALARM_DELAY_NS
                        ? Optional.empty()
                        : Optional.of(ALARM_PREFIX + sample.position() + " after delayS="
                                + TimeUnit.NANOSECONDS.toSeconds(delayNs)
                                + "; the log is kept, and orders are refused once it is full. Start the archive, or accept a hole in the history with '"
                                + DECLARATION_COMMAND + "'."
                                + (hasIncompleteArchive
                                        ? " The running archives lack entries that another one had, so they do not count."
                                        : ""));
            }
        }
        return Optional.empty();
    }
}
