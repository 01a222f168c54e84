package com.lucerna.exchange.webapi.stream;

import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all public streams: one ring of framed events for each, made of segments. When the memory is full, the oldest segment
 * of any ring is dropped, so all rings reach back equally far in time, and a busy one gets the bytes that it needs.
 *
 * <p>One thread appends. A written byte never changes, so cursors on any thread read without a lock.
 */
public final class EventRings {
    /** A cursor reads whole segments, so this is also the granularity of writes to a connection. */
    private static final int MAX_SEGMENT_BYTES = 16 << 10;

    private static final int SEGMENT_OVERHEAD_BYTES = 128;

    private final ArrayDeque<Segment> segmentsByAge = new ArrayDeque<>();
    private final long capacityBytes;

    /** The bytes of all segments that were ever allocated. */
    private long allocatedBytes;

    /** Reserves an eighth of {@code budget}, for good. */
    public EventRings(MemoryBudget budget) {
        capacityBytes = budget.getLimitBytes() / 8;
        if (!budget.tryReserveCache(capacityBytes)) {
            throw new IllegalStateException("the memory budget lacks capacityBytes=" + capacityBytes);
        }
    }

    public Ring createRing() {
        return new Ring();
    }

    /** Returns the bytes of the segments that are kept. */
    long getRetainedBytes() {
        return segmentsByAge.isEmpty() ? 0 : allocatedBytes - segmentsByAge.getFirst().allocationOffset;
    }

    private Segment allocateSegment(Ring ring, int byteCount) {
        while (!segmentsByAge.isEmpty() && getRetainedBytes() + SEGMENT_OVERHEAD_BYTES + byteCount > capacityBytes) {
            Segment oldest = segmentsByAge.removeFirst();
            Segment next = oldest.next;
            if (next == null) {
                oldest.ring.newestSegment = null;
            } else {
                next.previous = null;
            }
        }
        var segment = new Segment(ring, allocatedBytes, byteCount);
        allocatedBytes += SEGMENT_OVERHEAD_BYTES + byteCount;
        segmentsByAge.addLast(segment);
        return segment;
    }

    /** Whole frames of one ring. */
    private static final class Segment {
        final Ring ring;
        final long startPosition;
        final long allocationOffset;
        final byte[] frames;
        volatile int length;
        volatile @Nullable Segment previous;
        volatile @Nullable Segment next;

        Segment(Ring ring, long allocationOffset, int byteCount) {
            this.ring = ring;
            this.allocationOffset = allocationOffset;
            startPosition = ring.endPosition;
            previous = ring.newestSegment;
            frames = new byte[byteCount];
        }
    }

    /** The latest events of one stream. A position counts the bytes of all its frames. */
    public final class Ring {
        private volatile @Nullable Segment newestSegment;
        private volatile long endPosition;

        private Ring() {}

        public void appendEvent(byte[] json) {
            byte[] frame = FrameBuffer.encodeText(json);
            Segment segment = newestSegment;
            // An old segment takes no more events, because it would be dropped before they are read.
            if (segment == null
                    || segment.length + frame.length > segment.frames.length
                    || allocatedBytes - segment.allocationOffset > capacityBytes / 2) {
                int byteCount = segment == null ? 0 : Math.min(MAX_SEGMENT_BYTES, 2 * segment.length);
                segment = allocateSegment(this, Math.max(frame.length, byteCount));
                Segment previous = segment.previous;
                if (previous != null) {
                    previous.next = segment;
                }
                newestSegment = segment;
            }
            System.arraycopy(frame, 0, segment.frames, segment.length, frame.length);
            int length = segment.length + frame.length;
            segment.length = length;
            endPosition = segment.startPosition + length;
        }

        /** Returns a cursor at the next event. */
        public Cursor openCursor() {
            return new Cursor(this);
        }
    }

    /** One subscriber's position in a ring. It retains no event, and one thread at a time uses it. */
    public static final class Cursor {
        private final Ring ring;
        private long position;

        private Cursor(Ring ring) {
            this.ring = ring;
            position = ring.endPosition;
        }

        public long getUnreadBytes() {
            return Math.max(0, ring.endPosition - position);
        }

        /**
         * Moves frames to {@code target} until none is left, or it has at least {@code maxLength} bytes. Returns false if the next frame
         * has been dropped.
         *
         * @param wrapperPrefix unless it is null, the start of the JSON object whose last value each event becomes
         */
        public boolean readFrames(FrameBuffer target, int maxLength, byte @Nullable [] wrapperPrefix) {
            if (getUnreadBytes() == 0) {
                return true;
            }
            Segment segment = ring.newestSegment;
            while (segment != null && segment.startPosition > position) {
                segment = segment.previous;
            }
            if (segment == null) {
                return false;
            }
            while (segment != null && target.getLength() < maxLength) {
                // The length is final once a next segment exists, so it is read second.
                Segment next = segment.next;
                int endOffset = segment.length;
                int offset = (int) (position - segment.startPosition);
                if (wrapperPrefix == null) {
                    target.appendBytes(segment.frames, offset, endOffset - offset);
                } else {
                    target.appendWrappedFrames(wrapperPrefix, segment.frames, offset, endOffset);
                }
                position = segment.startPosition + endOffset;
                segment = next;
            }
            return true;
        }
    }
}
