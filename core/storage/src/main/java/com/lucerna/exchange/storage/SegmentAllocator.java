package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.UsedSegment;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps fully written files ready for the writer, because a sync into an unallocated block also commits the file
 * system's journal. It reuses pruned segments, fills new ones with zeros, and accounts for the space.
 */
final class SegmentAllocator {
    private static final int MIN_READY_COUNT = 3;
    /** Segments that entries may not use, so that a truncation or a restart on a full disk still finds one. */
    private static final int RESERVED_COUNT = 2;

    private static final int PACED_WRITE_BYTES = 128 << 10;
    private static final int URGENT_WRITE_BYTES = 1 << 20;
    private static final int CYCLES_PER_SPACE_CHECK = 16;
    private static final ByteBuffer ZEROS = Volume.allocateBuffer(URGENT_WRITE_BYTES);

    private final Volume volume;
    private final LogSettings settings;
    private final LogIndex index;
    private final Runnable wakeWriter;
    private final Runnable wakeAllocator;
    private final ByteBuffer zeros = ZEROS.duplicate();
    private final ArrayDeque<Segment> unfilled;
    private final Queue<Segment> ready = new ConcurrentLinkedQueue<>();
    /** Segments that the writer has left. */
    private final Queue<Segment> sealed = new ConcurrentLinkedQueue<>();

    private final List<String> quarantinedNames;
    private long nextSequence;
    private long totalBytes;
    private int cycleCount;
    private volatile long prunedIndex = -1;
    private volatile boolean hasChanged = true;
    private volatile boolean isRepaired;
    private volatile boolean isWriterWaiting;
    private volatile Space space = new Space(0, 0, null);

    /** {@code freeBytes} counts {@code activeSegment} as empty. */
    private record Space(
            long capacityBytes, long freeBytes, @Nullable Segment activeSegment) {}

    SegmentAllocator(
            Volume volume, LogSettings settings, RecoveredLog log, Runnable wakeWriter, Runnable wakeAllocator) {
        this.volume = volume;
        this.settings = settings;
        this.index = log.index();
        this.wakeWriter = wakeWriter;
        this.wakeAllocator = wakeAllocator;
        this.unfilled = new ArrayDeque<>(log.unusedSegments());
        this.quarantinedNames = new ArrayList<>(volume.listNames().stream()
                .filter(name -> name.startsWith(RecoveredLog.QUARANTINE_PREFIX))
                .toList());
        List<Segment> segments = listSegments();
        this.nextSequence = segments.isEmpty() ? 1 : segments.getLast().sequence + 1;
        this.totalBytes =
                segments.stream().mapToLong(segment -> segment.sizeBytes).sum();
        updateSpace();
    }

    // Called by the writer.

    @Nullable
    Segment takeSegment() {
        Segment segment = ready.poll();
        isWriterWaiting = segment == null;
        if (segment == null) {
            wakeAllocator.run();
        }
        return segment;
    }

    void onSegmentStarted(@Nullable Segment previous) {
        if (previous != null) {
            sealed.add(previous);
        }
        hasChanged = true;
    }

    // Called by the log's thread.

    void setPrunedIndex(long baseIndex) {
        prunedIndex = baseIndex;
        hasChanged = true;
    }

    /**
     * Until the new header is durable the old segments must remain a complete log. Those that were pruned before can still
     * make room for that header, unless the new segments would look pruned too.
     */
    void onReset(long baseIndex) {
        setPrunedIndex(prunedIndex < baseIndex ? prunedIndex : -1);
    }

    void onRepaired() {
        isRepaired = true;
    }

    /** Returns how many more bytes of records fit in the budget and on the volume. Any thread may call it. */
    long getFreeBytes() {
        Space current = space;
        return current.freeBytes() - (current.activeSegment() == null ? 0 : current.activeSegment().usedBytes);
    }

    /** Returns the size that all segments together can reach. Any thread may call it. */
    long getCapacityBytes() {
        return space.capacityBytes();
    }

    // Called by the background agent.

    /**
     * Does at most one disk operation, and returns whether it did. The caller pauses between steps unless
     * {@link #isUrgent()}, so that they rarely delay a sync of the log.
     */
    boolean runStep() {
        boolean hasWorked = shrinkSealedSegment() || recycleOldestSegment() || deleteQuarantinedFile() || fillSegment();
        if (hasWorked || ++cycleCount % CYCLES_PER_SPACE_CHECK == 0) {
            updateSpace();
        }
        return hasWorked;
    }

    boolean isUrgent() {
        return ready.isEmpty();
    }

    void closeFiles() {
        listSegments().forEach(segment -> segment.file.close());
    }

    private boolean shrinkSealedSegment() {
        Segment segment = sealed.poll();
        if (segment == null) {
            return false;
        }
        // The file of a segment that was recycled meanwhile belongs to a newer one.
        boolean isInUse = segment.sequence >= index.getSegments().getFirst().segment().sequence;
        if (isInUse && segment.usedBytes < segment.sizeBytes - settings.getTransferBufferBytes()) {
            totalBytes -= segment.sizeBytes;
            segment.shrink();
            totalBytes += segment.sizeBytes;
        }
        return true;
    }

    private boolean recycleOldestSegment() {
        if (!hasChanged) {
            return false;
        }
        hasChanged = false;
        // In this order: after a reset to a lower index, the earlier base index must not meet the later segments.
        List<UsedSegment> segments = index.getSegments();
        long baseIndex = prunedIndex;
        if (segments.stream()
                .skip(1)
                .noneMatch(used -> used.header().isReset() || used.header().firstIndex() - 1 <= baseIndex)) {
            return false;
        }
        hasChanged = true;
        Segment oldest = index.removeOldestSegment();
        String name = Segment.getName(oldest.sequence);
        if (oldest.sizeBytes == settings.segmentBytes() && totalBytes <= settings.maxBytes()) {
            volume.rename(name, Segment.getName(nextSequence));
            unfilled.addLast(new Segment(nextSequence++, oldest.file));
            publishFilledSegments();
        } else {
            oldest.file.close();
            volume.delete(name);
            totalBytes -= oldest.sizeBytes;
        }
        return true;
    }

    private boolean deleteQuarantinedFile() {
        if (quarantinedNames.isEmpty()
                || (!isRepaired && volume.getFreeBytes() > 2L * MIN_READY_COUNT * settings.segmentBytes())) {
            return false;
        }
        volume.delete(quarantinedNames.removeLast());
        return true;
    }

    private boolean fillSegment() {
        if (publishFilledSegments()) {
            return true;
        }
        Segment segment = unfilled.peekFirst();
        if (segment == null) {
            boolean isNeeded = totalBytes < settings.preallocatedBytes()
                    || ready.stream().limit(MIN_READY_COUNT).count() < MIN_READY_COUNT;
            boolean isAllowed =
                    totalBytes + settings.segmentBytes() <= settings.maxBytes() || (isWriterWaiting && ready.isEmpty());
            if (!isNeeded || !isAllowed || volume.getFreeBytes() < settings.segmentBytes()) {
                return false;
            }
            unfilled.addLast(new Segment(nextSequence, volume.create(Segment.getName(nextSequence++))));
            return true;
        }
        long position = Volume.alignDown(segment.sizeBytes);
        int length = (int) Math.min(
                isUrgent() || index.getSegmentCount() == 0 ? URGENT_WRITE_BYTES : PACED_WRITE_BYTES,
                settings.segmentBytes() - position);
        if (volume.getFreeBytes() < length) {
            return false;
        }
        segment.file.write(position, zeros.clear().limit(length));
        totalBytes += position + length - segment.sizeBytes;
        segment.sizeBytes = position + length;
        publishFilledSegments();
        return true;
    }

    private boolean publishFilledSegments() {
        boolean hasPublished = false;
        while (!unfilled.isEmpty() && unfilled.getFirst().sizeBytes >= settings.segmentBytes()) {
            ready.add(unfilled.removeFirst());
            hasPublished = true;
        }
        if (hasPublished) {
            wakeWriter.run();
        }
        return hasPublished;
    }

    private void updateSpace() {
        List<UsedSegment> segments = index.getSegments();
        Segment activeSegment = segments.isEmpty() ? null : segments.getLast().segment();
        long sealedBytes = 0;
        for (int position = 0; position < segments.size() - 1; position++) {
            sealedBytes += segments.get(position).segment().sizeBytes;
        }
        long capacityBytes = Math.min(settings.maxBytes(), totalBytes + volume.getFreeBytes());
        space = new Space(
                capacityBytes,
                capacityBytes - sealedBytes - (long) RESERVED_COUNT * settings.segmentBytes(),
                activeSegment);
    }

    private List<Segment> listSegments() {
        List<Segment> segments = new ArrayList<>(
                index.getSegments().stream().map(UsedSegment::segment).toList());
        segments.addAll(ready);
        segments.addAll(unfilled);
        return segments;
    }
}
