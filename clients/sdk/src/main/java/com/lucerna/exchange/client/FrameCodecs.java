package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.ReadEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsEncoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.transport.Link;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The flyweights and the send buffer that the sessions of one group share. */
final class FrameCodecs {
    final MessageWriter writer = new MessageWriter();
    final RequestsEncoder requests = new RequestsEncoder();
    final ReadEncoder read = new ReadEncoder();
    final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    final ResultDecoder result = new ResultDecoder();
    final RefusedDecoder refused = new RefusedDecoder();
    final ReadReplyDecoder readReply = new ReadReplyDecoder();
    final HeartbeatDecoder gatewayHeartbeat = new HeartbeatDecoder();
    final UnsafeBuffer replyView = new UnsafeBuffer();

    /** Sends the message that {@code encoder} wrote through {@link #writer}. */
    void sendMessage(Link link, MessageEncoderFlyweight encoder) {
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
    }
}
