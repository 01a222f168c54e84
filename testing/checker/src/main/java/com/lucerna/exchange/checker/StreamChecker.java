package com.lucerna.exchange.checker;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/**
 * Checks that one subscriber's stream of one market has no unmarked gap, and hashes it in segments that end at
 * multiples of a length that all subscribers share. Equal ranges must have equal hashes. Not thread-safe.
 */
public final class StreamChecker {
    private final int marketIndex;
    private final long segmentMask;
    private final ViolationLog violations;
    private final Consumer<Segment> segmentConsumer;
    private long firstSequence;
    private long nextSequence;
    private final CRC32C hash = new CRC32C();

    /** The hash of the events from {@code firstSequence} to {@code lastSequence}. */
    public record Segment(int marketIndex, long firstSequence, long lastSequence, long hash) {}

    /** {@code segmentLength} is a power of two. */
    public StreamChecker(
            int marketIndex, long segmentLength, ViolationLog violations, Consumer<Segment> segmentConsumer) {
        this.marketIndex = marketIndex;
        this.segmentMask = segmentLength - 1;
        this.violations = violations;
        this.segmentConsumer = segmentConsumer;
    }

    /**
     * Checks and hashes the events in {@code frames}, each of which follows its length as a little-endian int32, and returns
     * their count. {@code sequenceReader} gets the offset of each event once, in order.
     */
    public int checkEvents(ByteBuffer frames, IntToLongFunction sequenceReader) {
        int eventCount = 0;
        int hashedBytes = 0;
        for (int offset = 0; offset < frames.limit(); eventCount++) {
            long sequence = sequenceReader.applyAsLong(offset + Integer.BYTES);
            if (sequence != nextSequence && nextSequence != 0) {
                reportUnmarkedGap(sequence);
                hashedBytes = hashRange(frames, hashedBytes, offset);
                endSegment();
            }
            firstSequence = firstSequence == 0 ? sequence : firstSequence;
            nextSequence = sequence + 1;
            offset += Integer.BYTES + frames.getInt(offset);
            if ((sequence & segmentMask) == 0) {
                hashedBytes = hashRange(frames, hashedBytes, offset);
                endSegment();
            }
        }
        hashRange(frames, hashedBytes, frames.limit());
        return eventCount;
    }

    /** Returns {@code endOffset}. */
    private int hashRange(ByteBuffer frames, int offset, int endOffset) {
        int arrayOffset = frames.arrayOffset() + offset;
        hash.update(frames.array(), arrayOffset, endOffset - offset);
        return endOffset;
    }

    private void reportUnmarkedGap(long sequence) {
        violations.report(
                Promise.P3,
                "The feed of market=" + (marketIndex + 1) + " delivered sequence=" + sequence
                        + " where expectedSequence=" + nextSequence);
    }

    /** Ends the present segment at a marked gap or at the end of the subscription. Any sequence may follow. */
    public void endStream() {
        endSegment();
        nextSequence = 0;
    }

    /** Returns the sequence of the last event, or -1 if there was none since the last marked gap. */
    public long getLastSequence() {
        return nextSequence - 1;
    }

    private void endSegment() {
        if (firstSequence != 0) {
            segmentConsumer.accept(new Segment(marketIndex, firstSequence, nextSequence - 1, hash.getValue()));
        }
        firstSequence = 0;
        hash.reset();
    }
}
