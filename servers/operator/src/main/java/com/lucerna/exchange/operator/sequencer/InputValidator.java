package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import org.agrona.DirectBuffer;

/**
 * Checks a gateway's inputs before they share a log entry with others': the list is well formed, names its own shard
 * only, and holds nothing that only the leader may log, such as a deposit.
 */
final class InputValidator {
    static final int MAX_INPUTS_BYTES = 64 << 10;

    private final Frame input = new Frame();
    private final SourceInputDecoder sourceDecoder = new SourceInputDecoder();
    private final ShardLostInputDecoder lostDecoder = new ShardLostInputDecoder();

    /** Returns whether the list has a {@code TimedDisconnectInput}. */
    boolean checkInputs(int shardId, DirectBuffer buffer, int offset, int length) {
        if (length > MAX_INPUTS_BYTES || MessageList.countMessages(buffer, offset, length) < 1) {
            throw new MalformedFrameException(
                    "inputs of length=" + length + " are not a message list of 1 to " + MAX_INPUTS_BYTES + " bytes");
        }
        if (Messages.getTemplateId(buffer, offset + MessageList.LENGTH_BYTES) != SourceInputDecoder.TEMPLATE_ID) {
            throw new MalformedFrameException("inputs do not start with a SourceInput");
        }

        boolean hasTimedDisconnect = false;
        for (int item = offset; item < offset + length; item = MessageList.getNextItemOffset(buffer, item)) {
            input.wrap(buffer, item + MessageList.LENGTH_BYTES, MessageList.getMessageLength(buffer, item));
            hasTimedDisconnect |= input.getTemplateId() == TimedDisconnectInputDecoder.TEMPLATE_ID;
            int namedShardId = switch (input.getTemplateId()) {
                case RequestsInputDecoder.TEMPLATE_ID,
                        LoginInputDecoder.TEMPLATE_ID,
                        SubAccountLoginInputDecoder.TEMPLATE_ID,
                        AbsenceInputDecoder.TEMPLATE_ID,
                        DisconnectInputDecoder.TEMPLATE_ID,
                        TimedDisconnectInputDecoder.TEMPLATE_ID -> shardId;
                case SourceInputDecoder.TEMPLATE_ID ->
                    input.decode(sourceDecoder).shardId();
                case ShardLostInputDecoder.TEMPLATE_ID ->
                    input.decode(lostDecoder).shardId();
                default -> throw input.createUnexpectedError();
            };
            if (namedShardId != shardId) {
                throw new MalformedFrameException("shardId=" + shardId + " sent an input of shardId=" + namedShardId);
            }
        }
        return hasTimedDisconnect;
    }
}
