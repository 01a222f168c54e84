package com.lucerna.exchange.gateway.feed;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingDecoder;
import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** A copy of one {@code DepthReply}, from which shallower ones are cut. */
final class DepthSnapshot {
    private static final int GROUP_HEADER_BYTES = GroupSizeEncodingDecoder.ENCODED_LENGTH;

    private final MutableDirectBuffer message = new ExpandableArrayBuffer();
    private final DepthReplyDecoder decoder = new DepthReplyDecoder();
    private final GroupSizeEncodingDecoder groupDecoder = new GroupSizeEncodingDecoder();
    private final GroupSizeEncodingEncoder groupEncoder = new GroupSizeEncodingEncoder();
    private final MutableDirectBuffer scratchBuffer = new ExpandableArrayBuffer();
    private final EventBlock block = new EventBlock();
    private int blockLevelCount;
    private long sequence = -1;
    private int requestedLevelCount;

    /** Returns the number of the last market event that the snapshot covers, or -1 if there is no snapshot. */
    long getSequence() {
        return sequence;
    }

    int getRequestedLevelCount() {
        return requestedLevelCount;
    }

    /** Keeps the reply unless it is older than the present one, as it can be after a change of operator. */
    void update(DirectBuffer buffer, int offset, int length, int levelCount) {
        long replySequence = wrapDecoder(decoder, buffer, offset).sequence();
        if (replySequence >= sequence) {
            sequence = replySequence;
            blockLevelCount = 0;
            requestedLevelCount = levelCount;
            message.putBytes(0, buffer, offset, length);
        }
    }

    /** Returns the reply with at most {@code levelCount} levels a side. It is valid until the next call. */
    EventBlock getBlock(int levelCount) {
        if (levelCount != blockLevelCount) {
            blockLevelCount = levelCount;
            block.clear();
            block.appendEvent(scratchBuffer, 0, copyLevels(levelCount, scratchBuffer));
        }
        return block;
    }

    /** Writes the reply with at most {@code levelCount} levels a side at offset 0, and returns its length. */
    int copyLevels(int levelCount, MutableDirectBuffer target) {
        int sourceOffset = Messages.HEADER_BYTES + Messages.getBlockLength(message, 0);
        int targetOffset = sourceOffset;
        target.putBytes(0, message, 0, sourceOffset);
        for (int side = 0; side < 2; side++) {
            groupDecoder.wrap(message, sourceOffset);
            int copiedCount = Math.min(levelCount, groupDecoder.numInGroup());
            int copiedBytes = GROUP_HEADER_BYTES + copiedCount * groupDecoder.blockLength();
            target.putBytes(targetOffset, message, sourceOffset, copiedBytes);
            groupEncoder.wrap(target, targetOffset).numInGroup(copiedCount);
            sourceOffset += GROUP_HEADER_BYTES + groupDecoder.numInGroup() * groupDecoder.blockLength();
            targetOffset += copiedBytes;
        }
        return targetOffset;
    }
}
