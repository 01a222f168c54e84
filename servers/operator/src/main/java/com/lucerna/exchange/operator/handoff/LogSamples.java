package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.replication.state.ArchiveWatermark;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The part of the log that a watermark has not released. Archives report input positions and the log is pruned by epoch and
 * index, so this keeps samples of all three. The entry at the watermark stays too, because an archive compares it on resuming.
 */
final class LogSamples {
    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_SAMPLE_COUNT = 4096;

    record Sample(long epoch, long position, long logTimeMs, long logIndex, long timeNs) {
        boolean isCoveredBy(ArchiveWatermark watermark) {
            return watermark.coversEntry(position, logTimeMs);
        }

        String describeDelay(long nowNs) {
            return position + " after delayS=" + TimeUnit.NANOSECONDS.toSeconds(nowNs - timeNs);
        }
    }

    /** The samples that are not released, the oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long releasedPosition;
    private long releasedIndex;
    private long neededEpoch;

    /** Returns the highest log index that may be pruned. */
    long getReleasedIndex() {
        return releasedIndex;
    }

    long getNeededEpoch() {
        return neededEpoch;
    }

    Optional<Sample> findLastSample() {
        return Optional.ofNullable(samples.peekLast());
    }

    void addStateSample(long epoch, long position, long logTimeMs, long logIndex, long nowNs) {
        Sample last = samples.peekLast();
        if (last == null || (position > last.position() && nowNs - last.timeNs() >= SAMPLE_INTERVAL_NS)) {
            if (samples.size() == MAX_SAMPLE_COUNT) {
                dropAlternateSamples();
            }
            samples.addLast(new Sample(epoch, position, logTimeMs, logIndex, nowNs));
        }
    }

    void addSnapshotSample(Sample sample) {
        Sample last = samples.peekLast();
        if (samples.size() < MAX_SAMPLE_COUNT
                && sample.logIndex() > releasedIndex
                && (last == null || last.position() < sample.position())) {
            samples.addLast(sample);
        }
    }

    private void dropAlternateSamples() {
        for (int count = 0; count < MAX_SAMPLE_COUNT / 2; count++) {
            samples.addLast(samples.removeFirst());
            samples.removeFirst();
        }
    }

    void recordTruncation(long firstRemovedIndex) {
        samples.removeIf(sample -> sample.logIndex() >= firstRemovedIndex);
        releasedIndex = Math.min(releasedIndex, firstRemovedIndex - 1);
    }

    void releaseSamples(ArchiveWatermark watermark) {
        while (!samples.isEmpty()
                && samples.getFirst().position() < watermark.position()
                && samples.getFirst().isCoveredBy(watermark)) {
            Sample released = samples.removeFirst();
            neededEpoch = released.epoch();
            releasedIndex = released.logIndex();
            releasedPosition = released.position();
        }
    }

    /** Returns the position through which {@code watermark} covers this log. After a rollback it names a replaced entry. */
    long getCoveredPosition(ArchiveWatermark watermark) {
        Sample first = samples.peekFirst();
        return first != null && first.position() <= watermark.position() && !first.isCoveredBy(watermark)
                ? Math.min(releasedPosition, first.position() - 1)
                : watermark.position();
    }

    /** Returns the oldest sample that {@code watermark} does not cover, if it has waited long enough for an alarm. */
    Optional<Sample> findOverdueSample(ArchiveWatermark watermark, long nowNs) {
        return samples.stream()
                .filter(sample -> !sample.isCoveredBy(watermark))
                .findFirst()
                .filter(sample -> nowNs - sample.timeNs() >= ALARM_DELAY_NS);
    }
}
