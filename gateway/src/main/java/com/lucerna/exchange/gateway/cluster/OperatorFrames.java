package com.lucerna.exchange.gateway.cluster;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.CommitNoticeDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorStatusDecoder;
import com.lucerna.exchange.protocol.sbe.OutputsDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamStartDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestDecoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Checks the lengths in a frame from an operator or a relay, so that its handlers can decode it without checks. An
 * unknown message passes, because a later release may add some. The content of the engine's replies is trusted.
 */
final class OperatorFrames {
    private static final int MIN_EVENT_BYTES = Messages.HEADER_BYTES + Long.BYTES;

    private final Frame frame = new Frame();
    private final Frame record = new Frame();
    private final @Nullable MessageDecoderFlyweight[] decodersByTemplateId =
            new MessageDecoderFlyweight[1 << Byte.SIZE];

    OperatorFrames() {
        for (MessageDecoderFlyweight decoder : List.of(
                new OperatorStatusDecoder(),
                new OutputsDecoder(),
                new LinkReplyDecoder(),
                new WitnessRequestDecoder(),
                new CommitNoticeDecoder(),
                new StreamStartDecoder(),
                new StreamRecordsDecoder(),
                new ResultDecoder(),
                new LoginOutputDecoder(),
                new RequestsIgnoredOutputDecoder(),
                new SessionEndedOutputDecoder())) {
            decodersByTemplateId[decoder.sbeTemplateId()] = decoder;
        }
    }

    /** Throws {@link MalformedFrameException} unless every field and record lies within the frame. */
    void checkFrame(DirectBuffer buffer, int offset, int length) {
        checkFixedFields(frame.wrap(buffer, offset, length));
        switch (frame.getTemplateId()) {
            case LinkReplyDecoder.TEMPLATE_ID -> frame.getDataLength(Integer.BYTES);
            case OutputsDecoder.TEMPLATE_ID -> checkRecords(Messages.HEADER_BYTES);
            case StreamRecordsDecoder.TEMPLATE_ID -> checkRecords(MIN_EVENT_BYTES);
            default -> {}
        }
    }

    private void checkFixedFields(Frame message) {
        MessageDecoderFlyweight decoder = decodersByTemplateId[message.getTemplateId()];
        if (decoder != null) {
            message.decode(decoder);
        }
    }

    private void checkRecords(int minMessageBytes) {
        DirectBuffer buffer = frame.getBuffer();
        int offset = frame.getDataOffset(Integer.BYTES);
        int endOffset = offset + frame.getDataLength(Integer.BYTES);
        while (offset < endOffset) {
            int messageOffset = offset + OutputRecord.HEADER_BYTES;
            int messageLength = messageOffset > endOffset ? 0 : OutputRecord.getMessageLength(buffer, offset);
            if (messageLength < minMessageBytes || messageLength > endOffset - messageOffset) {
                throw new MalformedFrameException(
                        "a record has messageLength=" + messageLength + " with remainingBytes=" + (endOffset - offset));
            }
            checkFixedFields(record.wrap(buffer, messageOffset, messageLength));
            offset = messageOffset + messageLength;
        }
    }
}
