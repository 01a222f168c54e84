package com.lucerna.exchange.operator.handoff;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The part of the log that no archive holds yet. Archives report input positions and the log is pruned by epoch, so
 * this keeps samples of both. The entry at the archived position stays too, because an archive compares it on resuming.
 * Only an archive that has every entry which an archive had before releases the pin.
 */
public final class ArchivePin {
    public static final String ALARM_PREFIX = "No archive has stored position=";

    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_SAMPLE_COUNT = 4096;

    private record Sample(long epoch, long position, long timeNs) {}

    /**
     * What the archives that released the pin have had, in positions.
     *
     * @param firstPosition the lowest first position
     * @param continuousPosition an archive counts if it has no hole from this position on
     */
    record Coverage(long firstPosition, long continuousPosition) {
        static final Coverage NONE = new Coverage(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** The samples at or after the archived position, the oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private volatile boolean isEnabled;
    private volatile Coverage coverage = Coverage.NONE;
    private boolean hasIncompleteArchive;
    private long neededEpoch;
    private long archivedPosition;

    /** Any thread may call it. */
    public void enablePin() {
        isEnabled = true;
    }

    /** Any thread may call it. */
    boolean isEnabled() {
        return isEnabled;
    }

    /** Notes the last committed position, and the epoch in progress after it. */
    void sampleState(long epoch, long position, long nowNs) {
        Sample last = samples.peekLast();
        if (isEnabled
                && (last == null || (position > last.position() && nowNs - last.timeNs() >= SAMPLE_INTERVAL_NS))) {
            if (samples.size() == MAX_SAMPLE_COUNT) {
                dropAlternateSamples();
            }
            samples.addLast(new Sample(epoch, position, nowNs));
        }
    }

    /** Returns whether the archives still need entries of {@code epoch} or earlier. */
    boolean isPinning(long epoch) {
        return isEnabled && neededEpoch <= epoch;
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

    /** Records that the log was pruned for space through {@code epoch}. If that made a hole, any archive is as good. */
    public void recordForcedPruning(long epoch) {
        if (isPinning(epoch)) {
            coverage = Coverage.NONE;
        }
    }

    /** An archive of an earlier release reports 0 for {@code firstPosition} and {@code continuousPosition}. */
    void recordReport(long position, long firstPosition, long continuousPosition) {
        Coverage known = coverage;
        if (position > 0 && firstPosition > 0) {
            if (firstPosition > known.firstPosition()
                    || continuousPosition > Math.max(known.continuousPosition(), archivedPosition + 1)) {
                hasIncompleteArchive = true;
                return;
            }
            coverage = new Coverage(
                    firstPosition,
                    known.equals(Coverage.NONE)
                            ? continuousPosition
                            : Math.max(known.continuousPosition(), continuousPosition));
            hasIncompleteArchive = false;
        }
        recordArchivedPosition(position);
    }

    void recordArchivedPosition(long position) {
        isEnabled = true;
        long previousEpoch = neededEpoch;
        archivedPosition = Math.max(archivedPosition, position);
        while (!samples.isEmpty() && samples.getFirst().position() < position) {
            neededEpoch = samples.removeFirst().epoch();
        }
        // Once in an epoch, since each change is saved. A later hole in what may be pruned now is no reason to wait.
        if (neededEpoch > previousEpoch && !coverage.equals(Coverage.NONE)) {
            coverage = new Coverage(coverage.firstPosition(), Math.max(coverage.continuousPosition(), position + 1));
        }
    }

    public Optional<String> findAlarm(long nowNs) {
        for (Sample sample : samples) {
            if (sample.position() > archivedPosition) {
                long delayNs = nowNs - sample.timeNs();
                return delayNs < ALARM_DELAY_NS
                        ? Optional.empty()
                        : Optional.of(ALARM_PREFIX + sample.position() + " after delayS="
                                + TimeUnit.NANOSECONDS.toSeconds(delayNs)
                                + "; the history gets a hole if the log must be pruned first."
                                + (hasIncompleteArchive
                                        ? " The running archives lack entries that another one had, so they do not count."
                                        : ""));
            }
        }
        return Optional.empty();
    }
}
