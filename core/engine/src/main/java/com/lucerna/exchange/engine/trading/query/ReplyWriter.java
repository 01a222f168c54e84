package com.lucerna.exchange.engine.trading.query;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The destination of the reply to the query in progress. */
final class ReplyWriter {
    private MutableDirectBuffer buffer = new UnsafeBuffer(0, 0);
    private int offset;
    private final QueryErrorEncoder queryError = new QueryErrorEncoder();

    /** Returns the row limit for a requested count, of which 0 selects the maximum. */
    static int selectRowLimit(int requestedCount, int maxCount) {
        return requestedCount == 0 ? maxCount : Math.min(requestedCount, maxCount);
    }

    void setTarget(MutableDirectBuffer target, int targetOffset) {
        buffer = target;
        offset = targetOffset;
    }

    <T extends MessageEncoderFlyweight> T beginReply(T encoder) {
        return MessageWriter.beginMessage(encoder, buffer, offset);
    }

    MessageEncoderFlyweight writeError(ResultCode code) {
        return beginReply(queryError).code(code);
    }
}
