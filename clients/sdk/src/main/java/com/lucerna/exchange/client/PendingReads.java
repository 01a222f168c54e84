package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.transport.Link;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The unanswered reads of a session, kept for resending. */
final class PendingReads {
    private record PendingRead(DirectBuffer query, long submitTimeMs) {}

    private final Map<Long, PendingRead> reads = new LinkedHashMap<>();
    private final FrameCodecs codecs;
    private final SessionListener listener;

    PendingReads(FrameCodecs codecs, SessionListener listener) {
        this.codecs = codecs;
        this.listener = listener;
    }

    void addRead(long readId, byte[] query, long nowMs, @Nullable Link link) {
        var read = new PendingRead(new UnsafeBuffer(query), nowMs);
        reads.put(readId, read);
        if (link != null) {
            sendRead(link, readId, read.query());
        }
    }

    void resendAll(Link link) {
        reads.forEach((readId, read) -> sendRead(link, readId, read.query()));
    }

    private void sendRead(Link link, long readId, DirectBuffer query) {
        codecs.sendMessage(link, codecs.writer.begin(codecs.read).readId(readId).putQuery(query, 0, query.capacity()));
    }

    void handleReply(ReadReplyDecoder reply) {
        if (reads.remove(reply.readId()) != null) {
            reply.wrapReply(codecs.replyView);
            listener.onReadReply(reply.readId(), reply.position(), codecs.replyView, 0, codecs.replyView.capacity());
        }
    }

    void handleRefusal(long readId, Refusal refusal) {
        if (reads.remove(readId) != null) {
            listener.onReadRefused(readId, refusal);
        }
    }

    /** Refuses the reads submitted up to {@code submitTimeMs}. */
    void refuseReads(long submitTimeMs, Refusal refusal) {
        if (!reads.isEmpty()) {
            reads.entrySet().stream()
                    .filter(entry -> entry.getValue().submitTimeMs() <= submitTimeMs)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(readId -> handleRefusal(readId, refusal));
        }
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }
}
