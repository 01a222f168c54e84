package com.lucerna.exchange.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The {@link Branches} that one log descends from.
 *
 * @param confirmedId the latest branch that the node knows to be confirmed, or 0. The node supports no log without it
 * @param branchIds ascending. Earlier branches than the first are unknown
 */
record Ancestry(long confirmedId, List<Long> branchIds) {
    /** Of a node that tracks no branches. It counts as containing each, so that terms alone decide. */
    static final Ancestry UNTRACKED = new Ancestry(0, List.of());

    static final int MAX_ENCODED_BYTES = (1 + Branches.MAX_ANCESTRY_COUNT) * Long.BYTES;

    boolean isTracked() {
        return !branchIds.isEmpty();
    }

    boolean containsBranch(long branchId) {
        return branchId == 0 || !isTracked() || branchIds.contains(branchId);
    }

    /** Returns whether the absence is proven. The list can omit an ancestor of its first or its confirmed branch, which a snapshot has skipped. */
    boolean lacksBranch(long branchId) {
        return !containsBranch(branchId) && branchId > Math.max(confirmedId, branchIds.getFirst());
    }

    /** A witness's watermark can be older than every listed branch, and then only its term counts. */
    boolean coversWatermark(long branchId) {
        return containsBranch(branchId) || branchId < branchIds.getFirst();
    }

    /** Returns the end offset. {@link #UNTRACKED} takes no bytes, as in the messages of releases up to 2dc7f208. */
    int encode(MutableDirectBuffer buffer, int offset) {
        if (!isTracked()) {
            return offset;
        }
        buffer.putLong(offset, confirmedId, LITTLE_ENDIAN);
        for (int index = 0; index < branchIds.size(); index++) {
            buffer.putLong(offset + (1 + index) * Long.BYTES, branchIds.get(index), LITTLE_ENDIAN);
        }
        return offset + (1 + branchIds.size()) * Long.BYTES;
    }

    static Ancestry decode(DirectBuffer buffer, int offset, int endOffset) {
        int length = endOffset - offset;
        if (length == 0) {
            return UNTRACKED;
        }
        if (length % Long.BYTES != 0 || length < 2 * Long.BYTES || length > MAX_ENCODED_BYTES) {
            throw new MalformedMessageException("malformed ancestry: length=" + length);
        }
        return new Ancestry(
                buffer.getLong(offset, LITTLE_ENDIAN),
                IntStream.range(1, length / Long.BYTES)
                        .mapToObj(index -> buffer.getLong(offset + index * Long.BYTES, LITTLE_ENDIAN))
                        .toList());
    }
}
