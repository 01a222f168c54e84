package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Answers the queries for which a test has set a handler, and passes every other frame to the shard. */
final class ScriptedReads implements LinkListener {
    interface QueryHandler {
        MessageEncoderFlyweight encodeReply(DirectBuffer query, int offset, MessageWriter writer);
    }

    final Map<Short, QueryHandler> handlersByTemplateId = new ConcurrentHashMap<>();
    private final Set<Short> deferredTemplateIds = new HashSet<>();
    private final List<Runnable> deferredReads = new ArrayList<>();
    private final LinkListener shard;

    ScriptedReads(LinkListener shard) {
        this.shard = shard;
    }

    /** Queues the reads with a query of {@code templateId} until {@link #resumeReads}. Call it on the shard's thread. */
    void deferReads(short templateId) {
        deferredTemplateIds.add(templateId);
    }

    /** Call it on the shard's thread. */
    int getDeferredCount() {
        return deferredReads.size();
    }

    /** Answers the queued reads and defers no more. Call it on the shard's thread. */
    void resumeReads() {
        deferredTemplateIds.clear();
        deferredReads.forEach(Runnable::run);
        deferredReads.clear();
    }

    @Override
    public void onOpen(Link link) {
        shard.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != ReadDecoder.TEMPLATE_ID
                || !handleRead(link, buffer, offset, length)) {
            shard.onFrame(link, buffer, offset, length);
        }
    }

    private boolean handleRead(Link link, DirectBuffer buffer, int offset, int length) {
        ReadDecoder read = Messages.wrapDecoder(new ReadDecoder(), buffer, offset);
        if (read.queryLength() == 0) {
            return false;
        }
        int queryOffset = read.limit() + ReadDecoder.queryHeaderLength();
        short templateId = (short) Messages.getTemplateId(buffer, queryOffset);
        if (deferredTemplateIds.contains(templateId)) {
            var frame = new UnsafeBuffer(new byte[length]);
            frame.putBytes(0, buffer, offset, length);
            deferredReads.add(() -> onFrame(link, frame, 0, length));
            return true;
        }
        QueryHandler handler = handlersByTemplateId.get(templateId);
        if (handler == null) {
            return false;
        }
        var replyWriter = new MessageWriter();
        int replyLength = MessageWriter.getMessageLength(handler.encodeReply(read.buffer(), queryOffset, replyWriter));
        var writer = new MessageWriter();
        int frameLength = MessageWriter.getMessageLength(writer.begin(new ReadReplyEncoder())
                .readId(read.readId())
                .putReply(replyWriter.getBuffer(), 0, replyLength));
        link.send(writer.getBuffer(), 0, frameLength);
        link.flush();
        return true;
    }

    @Override
    public void onClose(Link link, String reason) {
        shard.onClose(link, reason);
    }
}
