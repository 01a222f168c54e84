package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ReadEncoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsEncoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.transport.Link;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The flyweights and the send buffer that the sessions of one group share. */
public final class FrameCodecs {
    public final MessageWriter writer = new MessageWriter();
    public final RequestsEncoder requests = new RequestsEncoder();
    public final ReadEncoder read = new ReadEncoder();
    private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    public final ResultDecoder result = new ResultDecoder();
    public final RefusedDecoder refused = new RefusedDecoder();
    public final ReadReplyDecoder readReply = new ReadReplyDecoder();
    public final HeartbeatDecoder gatewayHeartbeat = new HeartbeatDecoder();
    final HeartbeatReplyDecoder heartbeatReply = new HeartbeatReplyDecoder();
    public final UnsafeBuffer replyView = new UnsafeBuffer();

    void sendHeartbeat(Link link, long timeMs) {
        sendMessage(link, writer.begin(heartbeat).timeMs(timeMs).requestTimeMs(0));
    }

    /** Sends the message that {@code encoder} wrote through {@link #writer}. */
    public void sendMessage(Link link, MessageEncoderFlyweight encoder) {
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
    }
}
