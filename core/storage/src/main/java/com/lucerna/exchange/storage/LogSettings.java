package com.lucerna.exchange.storage;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.volume.Volume;
import org.agrona.BitUtil;

/**
 * The sizes of a {@link SegmentedLog}: the {@code [log]} table of the settings file.
 *
 * @param segmentBytes the size of one file
 * @param maxBytes the budget of all files together
 * @param preallocatedBytes how much is allocated before it is needed. Allocation competes with the log's own syncs, so
 *     set it to the log of two epochs at peak load; from then on pruned segments are reused.
 * @param cacheBytes the memory for recent entries, a power of two; it also bounds the entries that are not yet durable
 * @param maxPayloadBytes the largest entry; it is lowered to what a segment holds
 */
public record LogSettings(
        int segmentBytes, long maxBytes, long preallocatedBytes, int cacheBytes, int maxPayloadBytes) {
    public static final LogSettings DEFAULT =
            new LogSettings(32 << 20, 7L << 30, 0, 64 << 20, RaftLog.MAX_PAYLOAD_BYTES);

    private static final int MIN_SEGMENT_COUNT = 8;

    public LogSettings {
        check(
                maxPayloadBytes > 0 && maxPayloadBytes <= RaftLog.MAX_PAYLOAD_BYTES,
                "max_payload_bytes=" + maxPayloadBytes + " is outside [1, " + RaftLog.MAX_PAYLOAD_BYTES + "]");
        check(
                segmentBytes % Volume.BLOCK_BYTES == 0 && segmentBytes > Volume.BLOCK_BYTES && segmentBytes <= 1 << 30,
                "segment_bytes=" + segmentBytes + " must be a multiple of 4096 in [8192, 1 GiB]");
        maxPayloadBytes = Math.min(maxPayloadBytes, segmentBytes - Volume.BLOCK_BYTES);
        check(
                maxBytes >= (long) MIN_SEGMENT_COUNT * segmentBytes,
                "max_bytes=" + maxBytes + " is less than " + MIN_SEGMENT_COUNT + " segments");
        check(
                preallocatedBytes >= 0 && preallocatedBytes <= maxBytes,
                "preallocated_bytes=" + preallocatedBytes + " is outside [0, max_bytes]");
        check(
                BitUtil.isPowerOfTwo(cacheBytes) && cacheBytes >= 2 * (maxPayloadBytes + 2 * RecordFormat.HEADER_BYTES),
                "cache_bytes=" + cacheBytes + " must be a power of two that holds two entries of max_payload_bytes");
    }

    /** Returns the smallest segments and cache for entries of {@code maxPayloadBytes}, for tests and simulation. */
    public static LogSettings createSmall(int maxPayloadBytes, long maxBytes) {
        return new LogSettings(
                (int) Volume.alignUp((long) maxPayloadBytes + Volume.BLOCK_BYTES),
                maxBytes,
                0,
                BitUtil.findNextPositivePowerOfTwo(2 * (maxPayloadBytes + 2 * RecordFormat.HEADER_BYTES)),
                maxPayloadBytes);
    }

    /** Returns these settings without preallocation, which a running operator does by itself. */
    public LogSettings removePreallocation() {
        return withPreallocatedBytes(0);
    }

    public LogSettings withPreallocatedBytes(long byteCount) {
        return new LogSettings(segmentBytes, maxBytes, byteCount, cacheBytes, maxPayloadBytes);
    }

    /** Returns the span of one point of the sparse index, which is the unit in which old entries are read. */
    int getChunkBytes() {
        return Math.min(512 << 10, segmentBytes / 4);
    }

    /** Returns the size of a buffer for one chunk or one write, which may each overshoot by one entry. */
    int getTransferBufferBytes() {
        return (int) Volume.alignUp((long) getChunkBytes() + maxPayloadBytes) + 2 * Volume.BLOCK_BYTES;
    }

    private static void check(boolean isValid, String message) {
        if (!isValid) {
            throw new IllegalArgumentException(message);
        }
    }
}
