package com.lucerna.exchange.client.request;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import org.agrona.DirectBuffer;

/**
 * Decides whether a batch that had no effect may be submitted again, after the commands that followed it. Only new orders
 * may change their order among each other, and cancellations among each other.
 */
public final class SubmissionOrder {
    private enum BatchKind {
        PLACEMENT,
        CANCELLATION,
        OTHER
    }

    private BatchKind lastKind = BatchKind.OTHER;
    private long lastBatchNumber;
    /** The number of the first batch of the latest run of batches that may be reordered. */
    private long runStartNumber;

    public void recordBatch(MessageListWriter commands) {
        lastBatchNumber++;
        BatchKind kind = classifyBatch(commands);
        if (kind != lastKind || kind == BatchKind.OTHER) {
            runStartNumber = lastBatchNumber;
        }
        lastKind = kind;
    }

    public long getLastBatchNumber() {
        return lastBatchNumber;
    }

    /** Returns whether the batch with {@code batchNumber} may follow all later ones. */
    public boolean canResubmit(long batchNumber) {
        return batchNumber >= runStartNumber;
    }

    private static BatchKind classifyBatch(MessageListWriter commands) {
        DirectBuffer buffer = commands.getBuffer();
        BatchKind kind = classifyCommand(buffer, 0);
        for (int offset = MessageList.getNextItemOffset(buffer, 0);
                offset < commands.getLength();
                offset = MessageList.getNextItemOffset(buffer, offset)) {
            if (classifyCommand(buffer, offset) != kind) {
                return BatchKind.OTHER;
            }
        }
        return kind;
    }

    private static BatchKind classifyCommand(DirectBuffer buffer, int itemOffset) {
        return switch (Messages.getTemplateId(buffer, itemOffset + MessageList.LENGTH_BYTES)) {
            case PlaceOrderDecoder.TEMPLATE_ID,
                    PlaceConditionalOrderDecoder.TEMPLATE_ID,
                    PlaceStopOrderDecoder.TEMPLATE_ID -> BatchKind.PLACEMENT;
            case CancelOrderDecoder.TEMPLATE_ID,
                    CancelMatchingOrderDecoder.TEMPLATE_ID,
                    MassCancelOnceDecoder.TEMPLATE_ID,
                    MassCancelDecoder.TEMPLATE_ID -> BatchKind.CANCELLATION;
            default -> BatchKind.OTHER;
        };
    }
}
