package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.DeferredSegment;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the background agent, validates and indexes the segments that the start has skipped. */
final class DeferredValidator {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredValidator.class);

    /** One to two seconds without a read, so that a replay has the disk to itself and few syncs are delayed. */
    private static final int IDLE_CYCLES_PER_SEGMENT = 200;

    private final LogIndex index;
    private final int chunkBytes;
    private @Nullable ByteBuffer buffer;
    private int idleCycleCount;

    DeferredValidator(LogIndex index, int chunkBytes) {
        this.index = index;
        this.chunkBytes = chunkBytes;
    }

    /** Must precede a read of the entry at {@code entryIndex}. */
    void validateBeforeRead(long entryIndex) {
        idleCycleCount = 0;
        DeferredSegment deferred = index.findDeferredSegmentFrom(entryIndex);
        if (deferred != null && deferred.used().header().firstIndex() <= entryIndex) {
            validateSegment(deferred);
        }
    }

    void runIdleCycle() {
        if (++idleCycleCount < IDLE_CYCLES_PER_SEGMENT) {
            return;
        }
        idleCycleCount = 0;
        DeferredSegment deferred = index.findDeferredSegmentFrom(0);
        if (deferred == null) {
            buffer = null;
        } else {
            validateSegment(deferred);
        }
    }

    private void validateSegment(DeferredSegment deferred) {
        Segment segment = deferred.used().segment();
        if (buffer == null || buffer.capacity() < segment.sizeBytes) {
            buffer = Volume.allocateBuffer(Math.toIntExact(Volume.alignUp(segment.sizeBytes)));
        }
        int length = segment.file.read(0, buffer.clear());
        SegmentScan scan = SegmentScan.scanEntries(deferred.used(), buffer.clear(), length, chunkBytes, _ -> false);

        segment.usedBytes = scan.usedBytes();
        if (!index.completeDeferredSegment(scan)) {
            LOGGER.error(
                    "the log is damaged before its checkpoint, and is pruned there: file={} offset={}",
                    Segment.getName(segment.sequence),
                    scan.usedBytes());
        }
    }
}
