package com.lucerna.exchange.client;

import com.lucerna.exchange.client.request.PendingReads;
import com.lucerna.exchange.client.request.RequestSender;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import org.agrona.DirectBuffer;

/** Passes the first answer to each request and read to the session's listener, and drops repeats. */
record AnswerReporter(RequestSender requests, PendingReads reads, DirectBuffer replyView, SessionListener listener) {
    void handleResult(ResultDecoder result) {
        if (result.code() == ResultCode.NOT_EXECUTED) {
            refuseRequest(result.sequence(), Refusal.NOT_EXECUTED, 0);
        } else if (requests.finishRequest(result.sequence())) {
            listener.onResult(result);
        }
    }

    void handleRefusal(RefusedDecoder refused) {
        for (int index = 0; index < refused.count(); index++) {
            refuseRequest(refused.firstSequence() + index, Refusal.fromWire(refused.reason()), refused.retryAfterMs());
        }
    }

    private void refuseRequest(long sequence, Refusal refusal, int retryAfterMs) {
        if (requests.finishRequest(sequence)) {
            listener.onRefused(sequence, refusal, retryAfterMs);
        }
    }

    void handleReadReply(ReadReplyDecoder reply) {
        if (reads.finishRead(reply.readId())) {
            reply.wrapReply(replyView);
            listener.onReadReply(reply.readId(), reply.position(), replyView, 0, replyView.capacity());
        }
    }

    void refuseRead(long readId, Refusal refusal) {
        if (reads.finishRead(readId)) {
            listener.onReadRefused(readId, refusal);
        }
    }
}
