package com.lucerna.exchange.replication.link;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkReplyEncoder;
import com.lucerna.exchange.transport.Link;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes one message at a time and sends it as a frame. */
public final class FrameWriter {
    private final MessageWriter writer = new MessageWriter();
    private final LinkReplyEncoder replyEncoder = new LinkReplyEncoder();

    public static Flag toFlag(boolean isSet) {
        return isSet ? Flag.YES : Flag.NO;
    }

    public <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return writer.begin(encoder);
    }

    /** Sends the message started by {@link #begin}. It may be sent to several links. */
    public void send(Link link, MessageEncoderFlyweight encoder) {
        link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
    }

    /** Answers a query with the first {@code length} bytes of {@code reply}. */
    public void sendReply(Link link, long readId, long position, Watermark watermark, DirectBuffer reply, int length) {
        begin(replyEncoder)
                .readId(readId)
                .position(position)
                .generation(watermark.getGeneration())
                .term(watermark.getTerm())
                .logIndex(watermark.getIndex())
                .hashPrefix(watermark.getHashPrefix())
                .putReply(reply, 0, length);
        send(link, replyEncoder);
    }

    /** Tells a gateway to repeat its query, here or at another operator. */
    public void sendEmptyReply(Link link, long readId) {
        send(link, begin(replyEncoder).readId(readId).putReply(writer.getBuffer(), 0, 0));
    }
}
