package com.lucerna.exchange.checker;

import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Checks that one subscriber's stream of one market has no unmarked gap, and hashes it in segments that end at
 * multiples of a length that all subscribers share. Equal ranges must have equal hashes. Not thread-safe.
 */
public final class StreamChecker {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int marketIndex;
    private final long segmentMask;
    private final ViolationLog violations;
    private final Consumer<Segment> segmentConsumer;
    private long firstSequence;
    private long nextSequence;
    private long hash;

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

    /** Checks and hashes an encoded event of at least 8 bytes. */
    public void checkEvent(long sequence, DirectBuffer buffer, int offset, int length) {
        if (sequence != nextSequence && nextSequence != 0) {
            violations.report(
                    Promise.P3,
                    "The feed of market=" + (marketIndex + 1) + " delivered sequence=" + sequence
                            + " where expectedSequence=" + nextSequence);
            endSegment();
        }
        if (firstSequence == 0) {
            firstSequence = sequence;
        }
        int lastWordOffset = offset + length - Long.BYTES;
        long eventHash = 0;
        for (int wordOffset = offset; wordOffset < lastWordOffset; wordOffset += Long.BYTES) {
            eventHash = hashWord(eventHash, buffer.getLong(wordOffset, ByteOrder.LITTLE_ENDIAN));
        }
        hash = hashWord(hash, hashWord(eventHash, buffer.getLong(lastWordOffset, ByteOrder.LITTLE_ENDIAN)));
        nextSequence = sequence + 1;
        if ((sequence & segmentMask) == 0) {
            endSegment();
        }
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

    private static long hashWord(long hash, long word) {
        return Long.rotateLeft((hash ^ word) * HASH_MULTIPLIER, 29);
    }

    private void endSegment() {
        if (firstSequence != 0) {
            segmentConsumer.accept(new Segment(marketIndex, firstSequence, nextSequence - 1, hash));
        }
        firstSequence = 0;
        hash = 0;
    }
}
