package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Answers the queries for which a test has set a handler, and passes every other frame to the shard. */
final class ScriptedReads implements LinkListener {
    interface QueryHandler {
        MessageEncoderFlyweight encodeReply(DirectBuffer query, int offset, MessageWriter writer);
    }

    final Map<Short, QueryHandler> handlersByTemplateId = new ConcurrentHashMap<>();
    private final LinkListener shard;

    ScriptedReads(LinkListener shard) {
        this.shard = shard;
    }

    @Override
    public void onOpen(Link link) {
        shard.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != ReadDecoder.TEMPLATE_ID
                || !answerRead(link, Messages.wrapDecoder(new ReadDecoder(), buffer, offset))) {
            shard.onFrame(link, buffer, offset, length);
        }
    }

    private boolean answerRead(Link link, ReadDecoder read) {
        int queryOffset = read.limit() + ReadDecoder.queryHeaderLength();
        QueryHandler handler = handlersByTemplateId.get((short) Messages.getTemplateId(read.buffer(), queryOffset));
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
